# 149. `load` merged distinct ids, split a single column, and refused plain files

**Found by** an independent model tester of the fixes of `load`, before their release.

**How it showed.** The ids `12E3` and `12000` became one document. A column of `red|blue` lost its header as a title. A file with
`id,title` and `1,a|b|c` needed `--delimiter`.

**Cause.** The fix of bug 32 normalized every notation of an integer id. That of bug 27 never weighed one column against a sole
delimiter, and let a wider row contest a header.

**Fix.** Only `.0` or `.00` is dropped from an id. A table without numbers directly below one title needs `--delimiter`. A row
with a number cannot contest the header above it.

**Tests.** `DocumentReaderTest.keepsIdsThatLookLikeOneNumberDistinct` and `takesNoListInACellForColumns`; the script
`clients_load_merges_ids_and_misreads_delimiter`.

**Cost.** A real table of that form now needs the option.

**Lists with numbers** still read as a table below a title. No statistic can decide that: `variant`, `red|XL`, `blue|38` has the
form of `Export`, `color|size`, `blue|38`. `load` now stops unless the file shows that it is a table, as by an id column or a blank line
(`docs/loading.md` has the list). So a semicolon table directly below a title may need `--delimiter`. See
`stopsIfATableBelowTitlesMayBeOneColumnOfLists`, `readsATableBelowATitle` and `clients_load_guesses_ambiguous_table`.

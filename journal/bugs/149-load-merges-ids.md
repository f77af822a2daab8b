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

**What remains.** A single column in which most cells are lists of equal length, some with numbers, still looks like a table below
a title.

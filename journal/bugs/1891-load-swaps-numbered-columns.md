# 1891. `load` swapped columns below a reordered header whose names are numbers

**Found by** an independent model tester of the fix of [1820](1820-load-advice-omits-rows-above-header.md), which caused it. No release had it.

**How it showed.** With `--columns id,2023,2024`, a later line `id,2024,2023` was saved as a document, and the exit code was 0. The same rule refused the valid row `type,keyword,Description` under `name,type,description`.

**Cause.** It demanded that no cell is a number, and ignored the positions of the names.

**Fix.** A row ends the load if it has exactly the header's names. So does one that begins with the header's first name, has mostly its names, and no other number or date. A header that differs only in case is skipped, like a repeated one.

**The limit.** A data row of that form is refused too, and a second header of another form is read as data.

**Tests.** `DocumentReaderTest.stopsAtAReorderedHeaderWhoseNamesAreNumbers`, `readsARowOfColumnNamesThatDoesNotBeginAsTheHeader` and `skipsAHeaderThatIsRepeatedInAnotherCase`.

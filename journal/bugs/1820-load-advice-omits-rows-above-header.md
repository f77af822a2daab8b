# 1820. At a reordered header, `load` advised loading only the later rows

**Found by** an independent model tester of the fix of [1722](1722-load-swaps-columns-after-reordered-header.md), which caused it. No release had it.

**How it showed.** After following the error's advice, the index had 657 of 12,001 documents.

**Cause.** The error ends the sampling or the load at once, but its text assumed that the earlier rows were saved.

**Fix.** It says to split the file, and to load both parts.

The tester also saw that a second header with another name or case was still saved as a document. The first rule for those caused [1891](1891-load-swaps-numbered-columns.md), whose entry has the current one.

**Test.** `DocumentReaderTest.advisesLoadingBothPartsOfAFileWithAnotherHeader`.

# 90. A corrupt `segments_N` ends the node at every start

**Found by** an independent model tester of regions.

**How it showed.** With a string length in that file set to 2^31 - 1, every start ended with an `OutOfMemoryError` that named no file.

**Cause.** Lucene parses `segments_N` and each `.si` file first, and checks their checksums afterwards. The verification of a commit needs them to list its files.

**Fix.** The directory verifies both kinds whenever it opens one, so scrubs and peer copies are covered too.

**Tests.** `BlockChecksumsTest.verifiesTheListOfSegmentsBeforeParsingIt`, and `region_corrupt_segment_info_crash_loop.py`.

**Cost.** Those small files are read twice; not measured.

**Left as it is.** A read error in a mapped file at a start discards the commit, although it may be transient. A replica can be restored, and a lasting bad sector would otherwise never heal.

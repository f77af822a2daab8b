# 970. A bit that changed in a spill file entered a segment

**Found by** an independent model tester of storage, on real processes.

**How it showed.** A bit changed while a rebuild copied its spill file. A `nested` query then omitted a listing, and a get failed the replica at every reopening.

**Cause.** The file was verified once, before its first read, and temporary files have no block checksums.

**Fix.** Each value has a CRC-32C that includes its offset, and each read checks it. `buffered.records` and the `.len` files were also verified once and read afterwards; they now have block checksums.

**Limit.** A segment that 0.4.0 has already written from such a file keeps its fault. `tidemark verify --repair` or a rebuild replaces it.

**Test.** `SpillFileTest`, and `CorruptReadTest.verifiesBufferedRecordsAsItReadsThem`.

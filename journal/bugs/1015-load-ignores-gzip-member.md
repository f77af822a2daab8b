# 1015. `load` exited with 0 after a part of a gzip file

**Found by** an independent model tester of clients, on real processes.

**How it showed.** A file of several members ended inside a later header, or that header was corrupt. Two of four documents were saved.

**Cause.** `GZIPInputStream` takes a malformed later header for the end.

**Fix.** Commons Compress reads the file, and throws there. A file that is cut exactly between two members is valid gzip, and cannot be detected.

**Cost.** One more library. Padding after the last member is an error.

**Test.** `DocumentReaderTest.readsGzipAndReportsTruncation`.

# 972. A truncated or altered export loaded with exit code 0

**Found by** an independent model tester of the recovery leads, on real processes.

**How it showed.** A copy of an export ended at a line boundary. `load` exited with 0 and ended the hold, and the re-seed reverted 90 of 100 sold listings. A flipped bit changed a price.

**Cause.** The file had no end marker and no checksum, and a failed `export` left its `.partial` file.

**Fix.** Format version 2 ends with the row count and the CRC-32C of all earlier lines. `load` verifies both before its first request. A failed `export` deletes its partial file. Files of version 1 load unverified.

**Test.** `ExportChecksumTest`; `BackupIT.holdsWritesUntilEveryExportIsLoaded`.

**Cost.** `load` reads an export twice, so it refuses a pipe, and an edited export loads only without its first line. Release 0.4.0 refuses the new files.

**Rejected.** A checksum in the first line needs a second copy of the rows, or a field of fixed width. The partial file of a killed `export` would also lack a first line, and so load as ordinary rows.

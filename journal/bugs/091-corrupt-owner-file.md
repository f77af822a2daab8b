# 91. One flipped bit in `node.owner` keeps a node down

**Found by** an independent model tester of regions.

**How it showed.** Every start exited with "checksum mismatch", until an operator deleted the file.

**Cause.** Nothing handled that exception.

**Fix.** The node logs the file's name and writes it again, as it does for a missing one.

**Tests.** `DataDirectoryTest`, and `region_corrupt_owner_file_blocks_start.py`.

**Cost.** That one start does not notice if the directory belongs to another node.

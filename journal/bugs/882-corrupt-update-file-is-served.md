# 882. A search returned the bytes of a corrupt update file

**Found by** an independent model tester of storage, on real processes.

**How it showed.** One flipped bit in an `updates-*` file gave a wrong price with status 200. Zeros gave the price from before every update.

**Cause.** A hit is read without block checksums, because a source has its own. That scope also covered the update file, whose entries have none, and the overlay then computed a valid checksum for the patched source.

**Fix.** Only a segment's own files obey the scope. Every other file, also of a later feature, is always verified.

**Cost.** A hit with attribute updates verifies one more block per 10 ms.

**Test.** `CorruptReadTest.unverifiedReadOfASourceVerifiesItsUpdateFile`.

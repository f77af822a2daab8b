# 924. A key file that was empty during a copy revoked every key

**Found by** an independent model tester of access: 2 of 24 copies that took 250 ms caused about 2 s of 401.

**Cause.** A copy truncates its target first, and a reload accepted a file without entries.

**Fix.** A reload treats a file of 0 bytes as malformed, logs that, and keeps the keys. A file with only a comment still revokes all.

**Cost.** Deleting the last line no longer revokes its key, unless a comment replaces it. A copy that pauses exactly at the end of a line still looks like a revocation of the later lines; the manual recommends a rename.

**Test.** `KeyReloadTest.keepsTheKeysWhileACopyHasTruncatedTheirFile`.

**Expected failure.** `KeyReloadTest.keepsTheKeysWhileACopyPausesAtTheEndOfALine` shows the copy that pauses at the end of a line.

# 924. A key file that was empty during a copy revoked every key

**Found by** an independent model tester of access: 2 of 24 copies that took 250 ms caused about 2 s of 401.

**Cause.** A copy truncates its target first, and a reload accepted a file without entries.

**Fix.** A reload treats a file of 0 bytes as malformed, logs that, and keeps the keys. A file with only a comment still revokes all.

A copy that paused at the end of a line still looked like a revocation of the later lines, and no rule on the content of such a file can tell the two apart. So `init` now writes a first and a last comment line, and adds them to an existing file.
A file with the first and without the last is being copied. If it stays so for 30 s it applies, because an edit that removes the last line must not keep a revoked key valid.

A file without those lines, which every upgraded cluster has until `init` runs again, applies once two consecutive reloads agree. The interval is 1 s instead of 2 s, so a revocation still takes at most about 2 s.

**Rejected.** Delaying every revocation, which the manual promises within about 2 s. Asking the kernel whether the file is open for writing: a lease sends a signal that ends the JVM, and does not work on every file system.

**Cost.** Emptying the file no longer revokes its keys, unless a comment remains. A file of 0.4.0 is protected from a pause of over 1 s only once `init` has run on it again.

**Tests.** `KeyReloadTest`.

**Second reading** of the fix, by an independent model. Fixed as reported, for a file of 0 bytes. Open for a copy of a file without the comment lines that pauses for over 1 s. It has the bytes of a revocation of the last keys, which must apply within 2 s. `KeyReloadTest.keepsTheKeysWhileACopyOfAFileWithoutCommentLinesPauses` is the expected failure.

**Second reading,** by an independent model. The argument for what remains could not be refuted.

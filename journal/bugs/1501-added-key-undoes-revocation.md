# 1501. `init --add-key` could undo a concurrent revocation

**Found by** reading. The fix of [924](924-empty-key-file-revokes-keys.md) had caused it, and no release had it.

**How it showed.** Only in a test that deletes a key's line between the read and the write of `init`. The key was in the file again.

**Cause.** To keep the last comment line last, `init` read the file and wrote all of it again.

**Fix.** `KeyFileEditor` writes through the descriptor that it has read, under a file lock, and only from the first changed byte. A file that an editor has renamed into place is untouched, and an added key writes no other key's line. If the file has changed meanwhile, `init` fails and says so.

**Rejected.** Renaming a new file into place, which also replaces a concurrent edit. Appending after the last comment line, which hides an unfinished copy.

**The limit.** The first run on a file of 0.4.0, or on one whose white space was edited, rewrites its lines. Only an edit in place between its check of the length and its write is then lost, as it is between any two editors.

**Test.** `KeyFileEditorTest`.

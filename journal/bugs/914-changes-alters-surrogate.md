# 914. `changes` printed `?` for an unpaired surrogate

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** An attribute update to `"Sale \ud83d"` was printed as `"Sale ?"`.

**Cause.** Only `_source` was kept as raw text. `doc` was decoded, and UTF-8 cannot encode the result.

**Fix.** `doc` stays raw text too. It costs nothing.

**Tests.** `ChangeFeedIT.printsDocumentsAndResumesAtTheCursorFile` and `changes_command_alters_unpaired_surrogate`.

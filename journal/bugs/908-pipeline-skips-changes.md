# 908. The documented `changes` pipeline skipped changes after a stop

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** `tidemark changes --cursor-file F | consumer` got SIGTERM, and the consumer never received 280 of 300 deletes.

**Cause.** The cursor was saved once a page was in the pipe's buffer.

**Fix.** `--exec COMMAND` runs the consumer for each page, and the cursor is saved after its exit code 0. `--cursor-file` without it is refused.
The page is a file, because a killed writer would end a pipe within a line. Each run holds a `flock`, because a consumer can outlive a killed
command, and would apply its old page after a newer one.

| other option | why not |
| --- | --- |
| Save once the pipe is empty | The consumer's own buffer is invisible. |
| Print the cursor as a line | Every consumer would need new code to save it. |
| Allow a regular file as the output, and sync it | A kill leaves half a line, and it is a second rule. |

**Cost.** One process per page, and a changed command line for every user of `--cursor-file`.

**Tests.** `ChangesCommandTest.refusesACursorFileWithoutAConsumerThatConfirmsPages`, `ChangeFeedIT.printsDocumentsAndResumesAtTheCursorFile`,
`changes_pipeline_crash_skips_changes` and `feed_campaign`. Only the scripts cover the lock.

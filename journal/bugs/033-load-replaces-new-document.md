# 33. By default, `load` replaced a document that the API had just created

**Found by** a model reader of the project's documents, and then reproduced on real processes.

**How it showed.** A listing that was created as `sold` had the file's `available` after the load.

**Cause.** Rows had version 1 under `external_gte`, and so has every new document.

**Fix.** Rows have version 0. A second load still replaces the first, and any other write outranks both.

**Tests.** `ToolCommandsIT.loadReplacesOnlyLoadedDocumentsAndContinuesPastADeletedId`; the script
`clients_load_replaces_and_drops_currency`.

**Cost.** Documents that 0.2.0 loaded have version 1, so replacing them needs `--overwrite`.

**Tried or considered in vain.** Sending creates would reject a corrected file, and a repeated bulk.

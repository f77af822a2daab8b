# 1523. Definitions and catalogs of megabytes used the lane of the heartbeats

**Found by** an independent model reviewer of the design, by reading. It was not run on real processes.

**How it showed.** A change of a definition, and home's answer to each request for its catalog, used the lane `CONTROL`. On a slow link, 4 MB there would delay heartbeats and the stream's credits.

**Cause.** The list of large changes in `CatalogChangeSender` lacked the newest one, and `HomeCalls` had one lane for all reads.

**Fix.** Both use the lane `REQUEST`.

**Cost.** They can wait behind forwarded writes.

**Test.** `HomeSenderTest.sendsADefinitionOnAnotherLaneThanTheHeartbeats`. No test covers the lane of the catalog.

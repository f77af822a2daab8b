# 219. A single write waits for another client's expensive document

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** Beside documents with 190,000 malformed dates, empty documents for another index took up to 2.6 s.

**Cause:** A gateway sends concurrent single writes as one request. Home defers a whole request while it checks an expensive document
([36](036-slow-analysis-stops-writes.md)), and answers it as a whole.

**Fix:** A document of over 8 KiB has a request of its own. The slowest write then took 0.19 s, in one run.

**Tests:** `WriteForwarderTest`; the script `stress_request_delays_single_writes document`.

**Cost:** More requests and receipts for such documents; not measured. A smaller document still delays the writes of its request by its own check.

**Rejected:** Estimating a document's steps at the gateway, which would analyze it twice. Answering a request in parts, which changes the receipts.

# 28. A bulk that `load` had given up on replaced a later row

**Found by** an independent model tester of clients and `load`.

**How it showed.** A proxy held one connection for over 30 s. `load` repeated the bulk and exited with 0; then `sold` turned back
to `available`.

**Cause.** Every row had the same version under `external_gte`, or none, so nothing stopped the first transmission.

**Fix.** Each item carries `if_max_seq_no` with the highest position that `load` has seen in a response. Whatever is saved after
the transmission has a higher one, also another client's write. If the condition fails for a transmission that `load` still waits
for, it takes the position from the error, and sends the item again.

**Tests.** `LoadRetryTest.limitsEachTransmissionToTheWritesThatPrecedeIt`, `WriteRulesTest.replacesNoWriteAboveIfMaxSeqNo`; the
script `clients_load_late_bulk_overwrites`.

**Cost.** The first bulks are sent twice if their ids exist, and home reads the stored source of such an id. A document that
others change before each of 100 attempts is rejected. Not measured.

**Tried or considered in vain.** Line numbers as versions would order one file, but not two loads, and would outrank writers with
external versions. Waiting does not help, because nothing bounds the delay before the gateway.

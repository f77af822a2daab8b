# 217. A source with a byte-order mark gets 400

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** A document or an update from such a file got 400, although searches, definitions and the first line of a bulk accepted the mark.

**Cause:** Responses embed a source as it is, so home refuses the mark, and the gateway did not remove it.

**Fix:** The gateway removes it from a single write, and from every line of a bulk.

**Tests:** `GatewayRoleTest.removesTheByteOrderMarkOfASource`; the script `clients_source_with_byte_order_mark`.

**Cost:** None known.

**Rejected:** Accepting comments, or a trailing dot in a name. OpenSearch returns the mark and the comments within `_source`, which is then invalid JSON.
Both get a 400 that names the cause, and `docs/compatibility.md` lists them.

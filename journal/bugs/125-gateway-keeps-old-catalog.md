# 125. A gateway that outlives its region's disks answers from the wrong index

**Found by:** an independent model tester of the operator's procedures.

**How it showed:** After home had started empty and its indexes were created in another order, a gateway that was not
restarted answered a search of `listings` with `sellers`.

**Cause:** It cached catalogs by position, which the new history repeated, and kept offering its old point to the relays.

**Fix:** Each reply of the register names the epoch of its tick. When that changes, the gateway clears its catalogs before it
uses the point, and drops a higher point of the earlier epoch. It no longer offers its last point; a gateway that has just
started never did.

**Tests:** `RegionViewTest.discardsThePointAndTheCatalogOfALostHistory`; the script
`operator_surviving_gateway_keeps_old_catalog`.

**Cost:** One more component in each reply, which a relay of 0.2.0 omits, and one more fetch of the catalog after an
election; not measured.

**Rejected or tried in vain:** Discarding the state after a time without replies: an idle gateway would not notice that time.

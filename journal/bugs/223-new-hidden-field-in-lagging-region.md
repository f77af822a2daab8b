# 223. A region that has not switched returns a new hidden field

**Found by:** an independent model tester. The fix of [103](103-new-field-unwritable.md) caused it.

**How it showed:** One `PUT _mapping` added a field to a strict index, and excluded it from `_source`. A region that was still building returned its values for up to 9.9 s.

**Cause:** Home waived `strict` for the old generation, which does not hide the field.

**Fix:** It is not waived for a generation that would return anything which the newest serving one hides.

**Tests:** `RebuildTest.acceptsANewHiddenFieldOfAStrictMappingOnlyOnceEveryRegionHidesIt`; the script `security_new_hidden_field_leaks_in_lagging_region`.

**Cost:** After such a change, every field that the old generation forbids is unwritable until the last region has switched, as before the fix of 103. That includes
updates of documents that already have such a field, from an earlier addition during the same outage.

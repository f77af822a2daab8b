# 1225. During a rebuild between a string and a number, `load` rewrote the text

**Found by** an independent model tester of clients, on real processes.

**How it showed.** During a rebuild from `keyword` to `double`, the cell `1.10` was saved as 1.1, so a `term` query missed it after an abort. The fix of [1280](1280-load-converts-for-rebuild-target.md) had ended that direction. From `double` to `keyword`, the query still missed it after the cutover.

**Cause.** One generation's type chose the conversion, but either generation may be the one that remains.

**Fix.** A field that any generation maps as `keyword` or `text` keeps its text. The other generation checks it like a `copy_to` target.

**Cost.** During such a rebuild, a row is rejected if the numeric field cannot parse the text, such as `1,250.50` or `N/A`.

**Test.** `LoadRetryTest.keepsTheTextOfAFieldThatEitherGenerationMapsAsAString`.

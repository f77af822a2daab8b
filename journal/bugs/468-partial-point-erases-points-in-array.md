# 468. An update of a part of a geo point erased that part of every point in an array

**Found by** an independent model tester, on real processes, in the fix of [340](340-partial-point-erases-location.md).

**How it showed.** `shops.point` had `ignore_malformed`. `{"shops":[{"point":{"lat":1,"lon":2}}]}`, updated with `{"shops.point":{"lat":3}}`, got 200.
The result was `{"shops":[{"point":{"lon":2}}],"shops.point":{"lat":3}}`, which no geo query found. Without the array, the parts merge.

**Cause.** The check accepted any key that the stored point has, but no value moves into an array.

**Fix.** Such an update gets 400, as one of an array of points does.

**Test.** `DottedPathResolverTest.refusesAPartOfAPointThatIsStoredInAnArrayOfObjects`.

**Cost.** Not measured: one more pass over the stored values of a path with two spellings.

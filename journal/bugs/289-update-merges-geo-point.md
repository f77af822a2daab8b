# 289. An update merged a geo point like an object

**Found by** an independent model tester.

**How it showed.** An update from `{"lat":10,"lon":20}` to GeoJSON got 400. With `ignore_malformed` it got 200, and no geo query found the listing.

**Cause.** The merge ignored the mapping, and produced an object with the keys of both notations.

**Fix.** A complete point replaces the stored value if any generation in use maps its path as a geo point (`MappedPath`), under every spelling of that path ([288](288-update-keeps-other-spelling.md)).

**Tests.** `PartialUpdateTest`, `DottedPathResolverTest`. `RebuildTest` had asserted the 400; it now sends an incomplete point.

**Cost.** One lookup in each generation's mapping where an object meets an object.

**Wrong guess.** The first fix replaced the value of every mapped field whole, so `lat` alone erased the stored `lon` ([340](340-partial-point-erases-location.md)).

**What remains.** The content of a `nested` object is not indexed and has no fields, so a point in it merges as an object. Arrays, the usual form of `nested`, are replaced whole.

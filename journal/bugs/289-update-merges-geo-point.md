# 289. An update merged a geo point like an object

**Found by** an independent model tester.

**How it showed.** An update from `{"lat":10,"lon":20}` to GeoJSON got 400. With `ignore_malformed` it got 200, and no geo query found the listing.

**Cause.** The merge ignored the mapping, and produced an object with the keys of both notations.

**Fix.** A value is replaced whole if any generation in use maps its path as a field (`MappedPath`), under every spelling of that path ([288](288-update-keeps-other-spelling.md)).

**Tests.** `PartialUpdateTest`, `DottedPathResolverTest`. `RebuildTest` had asserted the 400; it now sends an incomplete point.

**Cost.** One lookup in each generation's mapping where an object meets an object. An update with `lat` alone no longer keeps the stored `lon`: it is a malformed point.

**Rejected.** Merging if the result is a valid point. An update would then mean different things by the stored notation, which its sender may not know.

**What remains.** The content of a `nested` object is not indexed and has no fields, so a point in it merges as an object. Arrays, the usual form of `nested`, are replaced whole.

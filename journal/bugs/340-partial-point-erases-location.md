# 340. An update of a part of a geo point erased the location

**Found by** a test of the fix of [289](289-update-merges-geo-point.md). No release had it.

**How it showed.** `{"lat":10,"lon":20}`, updated with `{"lat":11}`, got 400, although 0.3.0 merged them. With `ignore_malformed` it got 200, and the longitude was gone.
So it was with `coordinates` alone, and with `{}`. An object in a number field with `ignore_malformed`, or in a field below a disabled object, also lost the members that the update omitted.

**Cause.** The value of every mapped field was replaced whole.

**Fix.** Objects merge, unless the new one has all keys of one notation of a point (`GeoPointPatch`). A part of another notation than the stored one gets 400, also with
`ignore_malformed`; 0.3.0 lost the location there too. Mappings below a disabled object do not count. The key `point.lat` now updates a stored `lat`.

**Tests.** `PartialUpdateTest`. The reference rule of `DottedPathResolverTest` changed likewise, and its documents now include complete points.

**Rejected.**

- Refusing every partial point: it breaks clients of 0.3.0.
- Completing `lat` from a stored geohash or text. That invents digits, has no meaning for several points, and can move a value out of a hidden key.
- Refusing every update that makes a valid point malformed. `ignore_malformed` exists so that a latitude of 999 does not stop the update that marks a listing as sold.

**Cost.** Not measured: an update of a point lists its keys up to twice more. The result of a partial point depends on the stored notation, but the other result is an error.

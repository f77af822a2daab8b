# 1281. `load` rejected every CSV row with columns of a point or a nested object

**Found by** an independent model tester of clients, as a lead.

**How it showed.** The columns `loc.lat` and `loc.lon` of a `geo_point`, or `variants.size` of a `nested` field, rejected every row.

**Cause.** A column was sent as a dotted key, which the server accepts only for a plain object.

**Fix.** Such columns are sent as one object, and coordinates are converted like other numbers. It costs nothing.

**Test.** `SourceConverterTest.groupsTheColumnsOfAPointOrANestedObject`.

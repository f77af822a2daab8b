# 127. Valid scrolls and composed searches get 400, and nested patterns get 500

**Found by:** independent model testers, as leads. All six were then reproduced on 0.2.0.

**How it showed:**
- The id of a scroll with 3,000 terms exceeded the request line.
- Clearing two scrolls in one path got 400.
- So did `top_hits` under keyed buckets with equal names, and `collapse` with its field twice in `docvalue_fields`.
- 1,000 `(` in a regular expression, and 7,000 `[` in a date format, got 500.

**Cause:** The id held the whole search. The list was not split. The gateway parsed its own response with duplicate
detection, and took a repeated value for several. Two library parsers recurse without a limit.

**Fix:** The index nodes store a search of over 2 kB with its point in time, and the id holds only the cursor. The other
three are accepted. The two patterns are limited to 128 and 256 brackets.

**Tests:** `ScrollTest.keepsTheIdOfALargeSearchShortAndClosesAListOfIds`, `SearchParametersTest`; the script
`search_valid_requests_refused`.

**Cost:** Up to 1 MB of heap per scroll and node. A gateway of 0.2.0 refuses such an id with 400. The id still holds the last
sort values, so a keyword of over 10 kB can make it too long for a path.

**Rejected or tried in vain:** Compressing the id only moves the limit, and so does a longer request line.

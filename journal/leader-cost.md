# Updates without the source

2027-01-09. **Decision:** the leader resolves an update from the metadata row alone once the row's patch has all of its fields.

## The problem

Profiles of an 8-core leader with 20 million listings, before this change, in percent of its CPU time:

| | 30,000 standard writes/s, 2.1 cores | with 100,000 increments/s, 5.6 cores |
| --- | --- | --- |
| Reading sources | 20 | 22 |
| Merging them, and deriving patches | 5 | 11 |
| Parsing bodies | 3 | 5 |
| The sequencer's thread | 8 | 9 |
| The store's writer and encoders | 16 | 13 |
| Compactions | 0 | 11 |

No single thread was saturated: the sequencer took 0.5 cores, and the store's writer 0.36.

## The design

`AttributeEdit` applies a script or a partial document to the patch. It covers top-level fields without a dot, and ASCII scalars of up to 32 bytes.
Anything else, and a field's first update after a put, merges the source as before. Consecutive equal bodies are parsed once.

| what the source was needed for | now |
| --- | --- |
| The limit on a document's length | A document gets a patch only if each of its literals has room to grow. |
| Removing a key such as `views.x` | An index operation with such a key is a put. |
| The next write of a recently written document | The patch is applied to any earlier source of the same put, from `RecentWrites` or the store. |

`AttributeUpdateTest` compares random writes with a leader under the previous cluster version, which always merges.

## Measured

One run each, with all roles of one region on eight shared cores, without the compiler's threads:

| µs on the leader | before | after |
| --- | --- | --- |
| A standard write, at 15,000/s and 500,000 listings | 101 | 88 |
| ... in the workers | 34 | 31 |
| An increment, at 25,900/s beside 10,000 standard writes and 300,000 listings, by subtracting 88 for each of those | Not reached: bug [410](bugs/410-new-paced-feed-is-throttled.md) | 27 |

Unchanged threads also fell by about a tenth, so **the gain per standard write is within the noise.** A larger index has more first updates.

**A mistake.** The serial step prepared a write again until its source was available. A follower's warm-up reads a store that follows another log, so that loop took a core. It now tries twice.

## Not built

| option | estimated gain per standard write | why not |
| --- | --- | --- |
| An index operation skips reading the source while none of the recent ones was an attribute update | 4 µs | Whether a write is an attribute update would depend on other writes. |
| Batches of 10 ms under load | 4 µs | A follower learns of a commit with the next entry, so lag rises. |
| zstd level 1 for all batches | 2 µs | 4% more WAN bytes |
| Ticks every 25 ms | 12 ms of median lag | Held readers, the read point's wait and health count ticks, and assume at least 50 ms each. Cached responses last for one tick. |

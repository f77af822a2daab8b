# Text operators, combined postings and facets in one pass

In a segment of 20 million listings, a third of the marketplace mix's CPU went to `facets`, and most of the rest to the postings of
frequent words. With combined postings and facets in one pass, the mix takes 210 µs there instead of 289, and `facets` 370 instead of 828.
In a segment of 2 million, combined postings gained nothing, so only segments from 4 million documents get them.

import java.util.Arrays;
import java.util.SortedMap;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.LongHeap;

/**
 * The executor that all designs share. A design calls {@link #selectRows} on a batch, fills {@link #docIds} and
 * {@link #views} for the selection, and calls {@link #collectSelection}.
 */
final class Search {
    static final int BATCH_SIZE = 512;
    static final int PRICE_FACET_OFFSET = 5000;
    static final int FACET_COUNT = PRICE_FACET_OFFSET + Long.SIZE + 1;
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    final int[] docIds = new int[BATCH_SIZE];
    final long[] rows = new long[BATCH_SIZE];
    final long[] views = new long[BATCH_SIZE];
    final int[] selection = new int[BATCH_SIZE];
    final long[] longBuffer = new long[BATCH_SIZE];
    final int[] intBuffer = new int[BATCH_SIZE];

    private final int[] facetCounts = new int[FACET_COUNT];
    private Query query;
    private LongHeap hits;
    private long threshold;
    private int matchCount;

    /** Null in the first pass, which excludes the documents with an escaped price. */
    private SortedMap<Integer, long[]> escapedPrices;

    Query.Answer executeQuery(Query newQuery, Design.Snapshot snapshot, SortedMap<Integer, long[]> newEscapedPrices) {
        query = newQuery;
        hits = new LongHeap(query.hitCount());
        threshold = Long.MIN_VALUE;
        matchCount = 0;
        escapedPrices = null;
        boolean hasFacets = query.kind() == Query.Kind.FACETS;
        Arrays.fill(facetCounts, 0, hasFacets ? FACET_COUNT : 0, 0);
        int[] matches = query.textMatches();
        if (matches == null) {
            boolean descending = query.kind() == Query.Kind.VIEWS_ORDER;
            snapshot.scanCopy(query.order(), query.minCode(), query.maxCode(), descending, this);
        }
        for (int start = 0; matches != null && start < matches.length; start += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, matches.length - start);
            System.arraycopy(matches, start, docIds, 0, count);
            snapshot.readDocuments(count, this);
        }
        escapedPrices = newEscapedPrices;
        int count = 0;
        for (int docId : escapedPrices.keySet()) {
            if (matches == null || Arrays.binarySearch(matches, docId) >= 0) {
                docIds[count++] = docId;
            }
        }
        if (count > 0) {
            snapshot.readDocuments(count, this);
        }
        long[] keys = new long[hits.size()];
        Arrays.setAll(keys, _ -> hits.pop());
        return new Query.Answer(
                keys, Math.min(matchCount, query.kind().getCountLimit()), hasFacets ? Arrays.hashCode(facetCounts) : 0);
    }

    boolean readsViews() {
        return query.kind().readsViews();
    }

    /** Returns whether a scan can end before a row with {@code code} and {@code docId}. */
    boolean isComplete(long code, int docId) {
        return switch (query.kind()) {
            case PRICE_ORDER -> query.computeKey(docId, code, 0) < threshold;
            case VIEWS_ORDER -> query.computeKey(0, 0, code) < threshold;
            case BROWSE -> matchCount >= query.kind().getCountLimit() && query.computeKey(docId, 0, 0) < threshold;
            default -> false;
        };
    }

    /** Writes the indexes of the live {@link #rows} that pass the filters to {@link #selection}; returns their number. */
    int selectRows(int count) {
        long minPrice = escapedPrices == null ? query.minPrice() : Listings.ESCAPED_PRICE;
        long maxPrice = escapedPrices == null ? Math.min(query.maxPrice(), Listings.ESCAPED_PRICE - 1) : minPrice;
        int brand = query.getBrand();
        long equalityMask = brand < 0 ? 1 : Listings.BRAND.replaceCode(1, Listings.BRAND.getMaxCode());
        long expectedBits = brand < 0 ? 1 : Listings.BRAND.replaceCode(1, brand);
        int selectedCount = 0;
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = testRows(rows, start, minPrice, maxPrice, equalityMask, expectedBits, query.conditionMask());
            for (bits &= -1L >>> Math.max(0, start + Long.SIZE - count); bits != 0; bits &= bits - 1) {
                selection[selectedCount++] = start + Long.numberOfTrailingZeros(bits);
            }
        }
        return selectedCount;
    }

    private static long testRows(
            long[] rows,
            int start,
            long minPrice,
            long maxPrice,
            long equalityMask,
            long expectedBits,
            long conditions) {
        long bits = 0;
        for (int i = 0; i < Long.SIZE; i += SPECIES.length()) {
            LongVector row = LongVector.fromArray(SPECIES, rows, start + i);
            LongVector price = row.lanewise(VectorOperators.LSHR, 1).and((long) Listings.ESCAPED_PRICE);
            LongVector condition = row.lanewise(VectorOperators.LSHR, 32).and(7L);
            // Each operand is negative if its test fails.
            LongVector failures = price.sub(minPrice)
                    .or(price.neg().add(maxPrice))
                    .or(row.and(equalityMask)
                            .lanewise(VectorOperators.XOR, expectedBits)
                            .neg())
                    .or(LongVector.broadcast(SPECIES, conditions)
                            .lanewise(VectorOperators.LSHR, condition)
                            .and(1L)
                            .sub(1L));
            bits |= failures.compare(VectorOperators.GE, 0L).toLong() << i;
        }
        return bits;
    }

    void collectSelection(int selectedCount) {
        if (escapedPrices != null) {
            collectEscapedRows(selectedCount);
            return;
        }
        for (int i = 0; i < selectedCount; i++) {
            collectRow(selection[i], Listings.PRICE.extractCode(rows[selection[i]]));
        }
        matchCount += selectedCount;
    }

    private void collectEscapedRows(int selectedCount) {
        for (int i = 0; i < selectedCount; i++) {
            int index = selection[i];
            long[] prices = escapedPrices.get(docIds[index]);
            long code = query.order() == null || query.kind().followsOrder()
                    ? query.minCode()
                    : query.order().field.extractCode(rows[index]);
            if (code >= query.minCode()
                    && code <= query.maxCode()
                    && Arrays.stream(prices)
                            .anyMatch(price -> price >= query.minPrice() && price <= query.maxPrice())) {
                collectRow(index, prices[0]);
                matchCount++;
            }
        }
    }

    private void collectRow(int index, long price) {
        if (query.kind() == Query.Kind.FACETS) {
            facetCounts[(int) Listings.BRAND.extractCode(rows[index])]++;
            facetCounts[PRICE_FACET_OFFSET + Long.numberOfLeadingZeros(price)]++;
        }
        long key = query.computeKey(docIds[index], price, views[index]);
        if (key > threshold) {
            hits.insertWithOverflow(key);
            threshold = hits.size() == query.hitCount() ? hits.top() : Long.MIN_VALUE;
        }
    }
}

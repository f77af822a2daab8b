import java.util.Arrays;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * The part of a marketplace search that reads rows. Its candidates are either {@code textMatches}, which stand for
 * postings, or the rows with a code of {@code order} from {@code minCode} to {@code maxCode}.
 */
record Query(
        Kind kind,
        int[] textMatches,
        Listings.Order order,
        long minCode,
        long maxCode,
        long minPrice,
        long maxPrice,
        int conditionMask,
        int hitCount) {
    enum Sort {
        SCORE,
        SCORE_AND_VIEWS,
        DOC_ID,
        PRICE,
        VIEWS
    }

    enum Kind {
        TEXT(45, Sort.SCORE),
        BROWSE(10, Sort.DOC_ID),
        FACETS(10, Sort.DOC_ID),
        CELLS(5, Sort.PRICE),
        PRICE_ORDER(10, Sort.PRICE),
        TEXT_VIEWS(8, Sort.SCORE_AND_VIEWS),
        CATEGORY_VIEWS(6, Sort.VIEWS),
        VIEWS_ORDER(6, Sort.VIEWS);

        final int percent;
        final Sort sort;

        Kind(int percent, Sort sort) {
            this.percent = percent;
            this.sort = sort;
        }

        boolean readsViews() {
            return sort == Sort.VIEWS || sort == Sort.SCORE_AND_VIEWS;
        }

        /** A scan in the order of the sort counts nothing, and has a filter on the brand. */
        boolean followsOrder() {
            return this == PRICE_ORDER || this == VIEWS_ORDER;
        }

        int getCountLimit() {
            return followsOrder() ? 0 : this == BROWSE ? 10_000 : Integer.MAX_VALUE;
        }
    }

    /** {@code hits} are ascending keys. */
    record Answer(long[] hits, int count, int facetHash) {
        boolean matchesAnswer(Answer other) {
            return Arrays.equals(hits, other.hits) && count == other.count && facetHash == other.facetHash;
        }
    }

    static Query generateQuery(SplittableRandom random, int rowCount) {
        int kindIndex = 0;
        for (int percent = random.nextInt(100); percent >= Kind.values()[kindIndex].percent; kindIndex++) {
            percent -= Kind.values()[kindIndex].percent;
        }
        Kind kind = Kind.values()[kindIndex];
        boolean filtersPrice = random.nextBoolean();
        long minPrice = filtersPrice ? Workload.samplePrice(random) / 2 : kind.sort == Sort.PRICE ? 1 : 0;
        long maxPrice = filtersPrice ? 8 * minPrice : Integer.MAX_VALUE;
        Listings.Order order = switch (kind) {
            case TEXT, TEXT_VIEWS -> null;
            case BROWSE -> Listings.Order.BY_BRAND;
            case FACETS, CATEGORY_VIEWS -> Listings.Order.BY_CATEGORY;
            case CELLS -> Listings.Order.BY_CELL;
            case PRICE_ORDER -> Listings.Order.BY_PRICE;
            case VIEWS_ORDER -> Listings.Order.BY_VIEWS;
        };
        long minCode = switch (kind) {
            case BROWSE -> Workload.sampleZipf(random, 5000, 0.999);
            case FACETS, CATEGORY_VIEWS -> Workload.sampleZipf(random, 1500, 0.8);
            case CELLS -> random.nextInt(16_000);
            case PRICE_ORDER -> minPrice;
            default -> 0;
        };
        long maxCode = switch (kind) {
            case CELLS -> minCode + random.nextInt(32);
            case PRICE_ORDER -> maxPrice;
            case VIEWS_ORDER -> Integer.MAX_VALUE;
            default -> minCode;
        };
        int conditionMask = random.nextBoolean() ? 31 : random.nextInt(1, 32);
        int[] textMatches = order == null ? generateMatches(random, rowCount) : null;
        return new Query(
                kind,
                textMatches,
                order,
                minCode,
                maxCode,
                minPrice,
                maxPrice,
                conditionMask,
                24 * random.nextInt(1, 6));
    }

    private static int[] generateMatches(SplittableRandom random, int rowCount) {
        int spacing = random.nextInt(1000, 5000);
        int[] docIds = new int[rowCount / spacing];
        Arrays.setAll(docIds, i -> i * spacing + random.nextInt(spacing));
        return docIds;
    }

    /** Returns the required brand, one of 32 that each have between 0.3% and 12% of the rows; or -1. */
    int getBrand() {
        return kind.followsOrder() ? (conditionMask + hitCount / 24 * 7 + (int) minPrice) % 32 : -1;
    }

    /** Returns a hit's sort value above its inverted doc id. Higher is better. */
    long computeKey(int docId, long price, long viewCount) {
        long value = switch (kind.sort) {
            case SCORE -> (docId * 0x9E3779B9) >>> 20;
            case SCORE_AND_VIEWS -> ((docId * 0x9E3779B9) >>> 26) + viewCount;
            case DOC_ID -> 0;
            case PRICE -> -price;
            case VIEWS -> viewCount;
        };
        return (value << 31) | (Integer.MAX_VALUE - docId);
    }

    /** Tests every candidate in plain arrays, with none of the code of {@link Search}. */
    Answer computeByBruteForce(Listings listings, Map<Integer, long[]> escapedPrices) {
        PriorityQueue<Long> hits = new PriorityQueue<>();
        int[] facetCounts = new int[Search.FACET_COUNT];
        int count = 0;
        int brand = getBrand();
        int candidateCount = order == null ? textMatches.length : listings.rows().length;
        for (int i = 0; i < candidateCount; i++) {
            int docId = order == null ? textMatches[i] : i;
            long row = listings.rows()[docId];
            long code = order == null || kind.followsOrder() ? minCode : order.field.extractCode(row);
            if (Long.compareUnsigned(code - minCode, maxCode - minCode) > 0
                    || (brand >= 0 && Listings.BRAND.extractCode(row) != brand)
                    || !listings.isLive(docId)
                    || ((conditionMask >> Listings.CONDITION.extractCode(row)) & 1) == 0) {
                continue;
            }
            long priceCode = Listings.PRICE.extractCode(row);
            long[] prices = priceCode == Listings.ESCAPED_PRICE ? escapedPrices.get(docId) : new long[] {priceCode};
            boolean matches = false;
            for (long price : prices) {
                matches |= price >= minPrice && price <= maxPrice;
            }
            if (matches) {
                count++;
                facetCounts[(int) Listings.BRAND.extractCode(row)]++;
                facetCounts[Search.PRICE_FACET_OFFSET + Long.numberOfLeadingZeros(prices[0])]++;
                long key = computeKey(docId, prices[0], listings.views()[docId]);
                if (hits.size() < hitCount || key > hits.peek()) {
                    hits.add(key);
                }
                if (hits.size() > hitCount) {
                    hits.poll();
                }
            }
        }
        return new Answer(
                hits.stream().mapToLong(Long::longValue).sorted().toArray(),
                Math.min(count, kind.getCountLimit()),
                kind == Kind.FACETS ? Arrays.hashCode(facetCounts) : 0);
    }
}

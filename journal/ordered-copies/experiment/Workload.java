import dev.tidemark.index.rows.PackedField;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Generates the listings and their writes. A create reuses the doc id of a deleted row, so the population is constant. */
final class Workload {
    static final int TICKS_PER_SECOND = 20;

    /** The standard workload's deletes and edits remove this many rows a second; its creates and edits add as many. */
    private static final int REPLACEMENT_RATE = 10_500;

    private static final int ESCAPED_DOC_COUNT = 16;

    /** The initial counters are the result of this many increments. */
    private static final double PRIOR_INCREMENT_COUNT = 60e6;

    /** The writes of one tick, and all escaped prices after it. */
    record Tick(int[] docIds, PackedField[] fields, long[] codes, SortedMap<Integer, long[]> escapedPrices) {}

    final Listings initialListings;
    final int updatesPerTick;

    private final SplittableRandom random;
    private final Listings listings;
    private final int rowCount;
    private final int pricesPerTick;
    private final boolean zipf;
    private final LinkedHashMap<Integer, long[]> escapedPrices = new LinkedHashMap<>();
    private final int[] deletedDocIds;
    private int deletedCount;

    Workload(int rowCount, int priceRate, int incrementRate, boolean zipf, long seed) {
        this.rowCount = rowCount;
        this.zipf = zipf;
        pricesPerTick = priceRate / TICKS_PER_SECOND;
        updatesPerTick = pricesPerTick + incrementRate / TICKS_PER_SECOND;
        random = new SplittableRandom(seed);
        deletedDocIds = new int[REPLACEMENT_RATE];
        listings = new Listings(new long[rowCount], new int[rowCount]);
        int[] categories = new int[1 << 18];
        int[] brands = new int[categories.length];
        Arrays.setAll(categories, _ -> sampleZipf(random, 1500, 0.8));
        Arrays.setAll(brands, _ -> sampleZipf(random, 5000, 0.999));
        double zipfScale = 0.1 / (Math.pow(rowCount + 0.5, 0.1) - Math.pow(0.5, 0.1));
        for (int rank = 0; rank < rowCount; rank++) {
            long row = Listings.PRICE.replaceCode(1, sampleOptionalPrice());
            row = Listings.BRAND.replaceCode(row, brands[random.nextInt(brands.length)]);
            row = Listings.CATEGORY.replaceCode(row, categories[random.nextInt(categories.length)]);
            row = Listings.CONDITION.replaceCode(row, random.nextInt(5));
            listings.rows()[rank] = Listings.CELL.replaceCode(row, random.nextInt(1 << 14));
            double share = zipf ? zipfScale * Math.pow(rank + 1, -0.9) : 1.0 / rowCount;
            listings.views()[mapRank(rank)] = samplePoisson(PRIOR_INCREMENT_COUNT * share);
        }
        initialListings = listings.copyListings();
    }

    /** Returns a rank from 0, by inverting the continuous power law. */
    static int sampleZipf(SplittableRandom random, int count, double exponent) {
        double low = Math.pow(0.5, 1 - exponent);
        double high = Math.pow(count + 0.5, 1 - exponent);
        return Math.clamp(Math.round(Math.pow(random.nextDouble(low, high), 1 / (1 - exponent))) - 1, 0, count - 1);
    }

    static int samplePrice(SplittableRandom random) {
        return (int) (100 * Math.exp(random.nextDouble() * Math.log(2000)));
    }

    Tick generateTick() {
        int replacementCount = REPLACEMENT_RATE / TICKS_PER_SECOND;
        int createCount = deletedCount == deletedDocIds.length ? replacementCount : 0;
        int count = createCount + replacementCount + updatesPerTick;
        Tick tick = new Tick(new int[count], new PackedField[count], new long[count], new TreeMap<>());
        int index = 0;
        for (int i = 0; i < createCount; i++) {
            int position = random.nextInt(deletedCount);
            int docId = deletedDocIds[position];
            deletedDocIds[position] = deletedDocIds[--deletedCount];
            long row = Listings.PRICE.replaceCode(listings.rows()[docId] | 1, sampleOptionalPrice());
            addWrite(tick, index++, docId, Listings.ROW, row);
        }
        for (int i = 0; i < replacementCount; i++) {
            int docId = sampleLiveDocId(false);
            deletedDocIds[deletedCount++] = docId;
            addWrite(tick, index++, docId, PackedField.LIVENESS, 0);
        }
        for (int i = 1; i < updatesPerTick; i++) {
            boolean unescapes = i == 1 && escapedPrices.size() == ESCAPED_DOC_COUNT;
            int docId = unescapes ? escapedPrices.firstEntry().getKey() : sampleLiveDocId(zipf);
            if (i < pricesPerTick) {
                addWrite(tick, index++, docId, Listings.PRICE, sampleOptionalPrice());
            } else {
                addWrite(tick, index++, docId, Listings.VIEWS, listings.views()[docId] + 1);
            }
        }
        int docId = sampleLiveDocId(zipf);
        addWrite(tick, index, docId, Listings.PRICE, Listings.ESCAPED_PRICE);
        escapedPrices.put(
                docId,
                random.nextBoolean()
                        ? new long[] {random.nextLong(1 << 18, 1 << 30)}
                        : new long[] {random.nextInt(1, 100), samplePrice(random)});
        tick.escapedPrices().putAll(escapedPrices);
        return tick;
    }

    private void addWrite(Tick tick, int index, int docId, PackedField field, long code) {
        tick.docIds()[index] = docId;
        tick.fields()[index] = field;
        tick.codes()[index] = code;
        listings.setCode(docId, field, code);
        if (field != Listings.VIEWS) {
            escapedPrices.remove(docId);
        }
    }

    private int sampleOptionalPrice() {
        return random.nextInt(100) == 0 ? Listings.MISSING_PRICE : samplePrice(random);
    }

    private int samplePoisson(double mean) {
        if (mean > 8) {
            return (int) Math.max(0, Math.round(random.nextGaussian(mean, Math.sqrt(mean))));
        }
        int count = 0;
        for (double sum = random.nextExponential(); sum < mean; sum += random.nextExponential()) {
            count++;
        }
        return count;
    }

    private int sampleLiveDocId(boolean skewed) {
        while (true) {
            int docId = skewed ? mapRank(sampleZipf(random, rowCount, 0.9)) : random.nextInt(rowCount);
            if (listings.isLive(docId)) {
                return docId;
            }
        }
    }

    /** A permutation, because the factor is a prime above any row count. */
    private int mapRank(int rank) {
        return (int) ((rank + 1) * 2_654_435_761L % rowCount);
    }
}

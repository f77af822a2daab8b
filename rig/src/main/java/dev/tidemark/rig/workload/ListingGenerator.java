package dev.tidemark.rig.workload;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Computes a listing from the seed, its id and a revision, so that no source has to be stored. Revision 0 is the
 * initial load. Category, seller, creation date and location depend on the id alone. Immutable.
 */
public final class ListingGenerator {
    /** Loaded listings were created in the year before this instant, and later ones after it. */
    static final long LOAD_EPOCH_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

    static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();
    static final int MIN_PRICE = 100;
    static final int MAX_PRICE = 200_000;

    private static final int WORD_COUNT = 200_000;
    private static final int WORD_SLOT_BYTES = 16;
    private static final int CATEGORY_COUNT = 1_500;
    private static final int BRAND_COUNT = 5_000;
    private static final int SELLER_COUNT = 2_000_000;
    private static final int CATEGORY_WORD_PERCENT = 30;
    private static final int CATEGORY_WORD_OFFSET = 131;
    /** Coprime with WORD_COUNT, so each category ranks a permutation of the vocabulary. */
    private static final long CATEGORY_WORD_STRIDE = 7_919;

    private static final List<String> CONDITIONS = List.of("new", "like_new", "very_good", "good", "fair");
    private static final long IDENTITY_STREAM = 1;
    private static final long TEXT_STREAM = 2;
    private static final long PRICE_STREAM = 3;

    private final long seed;
    private final long loadedCount;
    private final boolean hasViews;
    /** One slot for each word: its length with a trailing space, then its letters and that space. */
    private final byte[] vocabulary;

    private final ZipfSampler wordSampler = new ZipfSampler(WORD_COUNT, 1.0);
    private final ZipfSampler categorySampler = new ZipfSampler(CATEGORY_COUNT, 0.8);
    private final ZipfSampler brandSampler = new ZipfSampler(BRAND_COUNT, 1.0);

    /** The initial load has the ids from 0 to {@code loadedCount - 1}. */
    public ListingGenerator(long seed, long loadedCount) {
        this(seed, loadedCount, false);
    }

    /** With {@code hasViews}, each listing has the field {@code views}, at 0. */
    public ListingGenerator(long seed, long loadedCount, boolean hasViews) {
        this.hasViews = hasViews;
        this.seed = seed;
        this.loadedCount = loadedCount;
        this.vocabulary = createVocabulary(Seeds.createRandom(seed));
    }

    /** Returns distinct pronounceable words, the frequent ones shorter. */
    private static byte[] createVocabulary(SplittableRandom random) {
        Set<String> vocabulary = new LinkedHashSet<>();
        while (vocabulary.size() < WORD_COUNT) {
            int length = 3 + ((int) StrictMath.log10(vocabulary.size() + 1)) * 2 / 3 + random.nextInt(5);
            StringBuilder word = new StringBuilder();
            for (int index = 0; index < length; index++) {
                String letters = index % 2 == 0 ? "bcdfghjklmnprstvwz" : "aeiou";
                word.append(letters.charAt(random.nextInt(letters.length())));
            }
            vocabulary.add(word.toString());
        }
        ByteBuffer slots = ByteBuffer.allocate((WORD_COUNT + 1) * WORD_SLOT_BYTES);
        int rank = 0;
        for (String word : vocabulary) {
            slots.position(rank++ * WORD_SLOT_BYTES)
                    .put((byte) (word.length() + 1))
                    .put((word + " ").getBytes(StandardCharsets.ISO_8859_1));
        }
        return slots.array();
    }

    public long getSeed() {
        return seed;
    }

    public boolean hasViews() {
        return hasViews;
    }

    public long getLoadedCount() {
        return loadedCount;
    }

    public Listing createListing(long id, int revision) {
        SplittableRandom identity = Seeds.createRandom(seed, IDENTITY_STREAM, id);
        int category = categorySampler.sampleRank(identity);
        long createdMillis = id < loadedCount
                ? LOAD_EPOCH_MILLIS - 1 - identity.nextLong(YEAR_MILLIS)
                : LOAD_EPOCH_MILLIS + (id - loadedCount);
        SplittableRandom text = Seeds.createRandom(seed, TEXT_STREAM, id, revision);
        return new Listing(
                createTitle(text, category),
                createText(text, category, text.nextInt(60, 111)),
                formatCategory(category),
                sampleBrand(text),
                sampleCondition(text),
                sampleSeller(identity),
                createPrice(id, revision),
                Instant.ofEpochMilli(createdMillis).toString(),
                new Listing.Location(
                        identity.nextInt(250_000, 600_000) / 1e4, identity.nextInt(-1_250_000, 300_000) / 1e4),
                hasViews ? 0 : null);
    }

    String sampleBrand(SplittableRandom random) {
        return "brand-" + brandSampler.sampleRank(random);
    }

    static String sampleCondition(SplittableRandom random) {
        return CONDITIONS.get(random.nextInt(CONDITIONS.size()));
    }

    static String sampleSeller(SplittableRandom random) {
        return "seller-" + random.nextInt(SELLER_COUNT);
    }

    /** Returns a log-uniform price. */
    public int createPrice(long id, int revision) {
        double exponent = Seeds.createRandom(seed, PRICE_STREAM, id, revision).nextDouble();
        return (int) (MIN_PRICE * StrictMath.pow((double) MAX_PRICE / MIN_PRICE, exponent));
    }

    /** Returns the title at revision 0 without the cost of the description. */
    String createLoadedTitle(long id) {
        return createTitle(Seeds.createRandom(seed, TEXT_STREAM, id, 0), sampleCategory(id));
    }

    String getCategory(long id) {
        return formatCategory(sampleCategory(id));
    }

    private int sampleCategory(long id) {
        return categorySampler.sampleRank(Seeds.createRandom(seed, IDENTITY_STREAM, id));
    }

    private static String formatCategory(int category) {
        return "category-" + category;
    }

    private String createTitle(SplittableRandom random, int category) {
        return createText(random, category, random.nextInt(5, 11));
    }

    /** Draws all ranks first and then copies whole slots, so that the cache misses of different words overlap. */
    private String createText(SplittableRandom random, int category, int wordCount) {
        int[] ranks = new int[wordCount];
        for (int index = 0; index < wordCount; index++) {
            int rank = wordSampler.sampleRank(random);
            int categoryRank =
                    (int) (((category + 1L) * CATEGORY_WORD_OFFSET + rank * CATEGORY_WORD_STRIDE) % WORD_COUNT);
            ranks[index] = random.nextInt(100) < CATEGORY_WORD_PERCENT ? categoryRank : rank;
        }
        byte[] text = new byte[wordCount * WORD_SLOT_BYTES];
        int length = 0;
        for (int rank : ranks) {
            System.arraycopy(vocabulary, rank * WORD_SLOT_BYTES + 1, text, length, WORD_SLOT_BYTES);
            length += vocabulary[rank * WORD_SLOT_BYTES];
        }
        return new String(text, 0, length - 1, StandardCharsets.ISO_8859_1);
    }
}

package dev.tidemark.rig.workload;

import static dev.tidemark.rig.workload.ListingGenerator.LOAD_EPOCH_MILLIS;
import static dev.tidemark.rig.workload.ListingGenerator.YEAR_MILLIS;

import dev.tidemark.rig.workload.SearchQuery.Kind;
import dev.tidemark.rig.workload.SearchQuery.Range;
import dev.tidemark.rig.workload.SearchQuery.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * The search mixes. Half of all searches come by Zipf(1.0) rank from a pool of a million; the others carry a random
 * price or date range and never repeat. Words come from loaded titles, less the 100 most frequent. Immutable.
 */
public final class SearchGenerator {
    private static final int POOL_SIZE = 1_000_000;
    private static final int EXCLUDED_WORD_COUNT = 100;
    private static final int TITLE_SAMPLE_SIZE = 100_000;
    private static final long POOL_STREAM = 4;
    private static final List<ViewUsage> VIEW_USAGES = List.of(ViewUsage.values());
    private static final int[] ROUND_PRICES = {0, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 200_000};

    private final ListingGenerator listings;
    private final Set<String> excludedWords;
    /** Each class has its own part of the pool; otherwise the classes of a few top ranks would skew the mix. */
    private final Map<Kind, ZipfSampler> poolSamplers = new EnumMap<>(Kind.class);

    private final Map<Workload, List<Kind>> kindsByPercentile = new EnumMap<>(Workload.class);

    public SearchGenerator(ListingGenerator listings) {
        this.listings = listings;
        for (Kind kind : Kind.values()) {
            poolSamplers.put(kind, new ZipfSampler(POOL_SIZE / 100 * kind.percent, 1.0));
            kindsByPercentile
                    .computeIfAbsent(kind.workload, _ -> new ArrayList<>())
                    .addAll(Collections.nCopies(kind.percent, kind));
        }
        Map<String, Integer> wordCounts = new HashMap<>();
        for (int id = 0; id < TITLE_SAMPLE_SIZE; id++) {
            splitTitle(id).forEach(word -> wordCounts.merge(word, 1, Integer::sum));
        }
        excludedWords = wordCounts.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed().thenComparing(Map.Entry::getKey))
                .limit(EXCLUDED_WORD_COUNT)
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the share of all searches that a region gets when every one of {@code regionCount} is searched. */
    public static double getRegionShare(boolean home, int regionCount) {
        if (regionCount == 1) {
            return 1;
        }
        return home ? 0.1 : 0.9 / (regionCount - 1);
    }

    public SearchQuery createQuery(SplittableRandom random) {
        return createQuery(SearchMix.STANDARD, random);
    }

    /** If the listings have {@code views}, a fifth of the searches sort, filter or score by it. */
    public SearchQuery createQuery(SearchMix mix, SplittableRandom random) {
        SearchQuery query = createQueryWithoutViews(mix, random);
        return listings.hasViews() && random.nextInt(5) == 0
                ? VIEW_USAGES.get(random.nextInt(VIEW_USAGES.size())).rewriteSearch(query)
                : query;
    }

    private SearchQuery createQueryWithoutViews(SearchMix mix, SplittableRandom random) {
        Kind kind = mix.kind() != null
                ? mix.kind()
                : Objects.requireNonNull(kindsByPercentile.get(mix.workload())).get(random.nextInt(100));
        if (mix.uniqueOnly() || random.nextBoolean()) {
            return createQuery(kind, false, random);
        }
        int rank = Objects.requireNonNull(poolSamplers.get(kind)).sampleRank(random);
        return createQuery(
                kind,
                true,
                Seeds.createRandom(listings.getSeed(), POOL_STREAM, kind.name().hashCode(), rank));
    }

    private SearchQuery createQuery(Kind kind, boolean repeated, SplittableRandom random) {
        int wordCount = switch (kind) {
            case TWO_WORDS_BY_SCORE -> 2;
            case CATEGORY_BY_DATE -> 0;
            default -> kind.workload == Workload.STANDARD ? 1 : MarketplaceQueries.sampleWordCount(random);
        };
        long id;
        List<String> words;
        do {
            id = random.nextLong(listings.getLoadedCount());
            words = new ArrayList<>(splitTitle(id).stream()
                    .filter(word -> !excludedWords.contains(word))
                    .distinct()
                    .toList());
        } while (words.size() < wordCount);
        Collections.shuffle(words, random);
        List<String> chosenWords = words.subList(0, wordCount);
        return kind.workload == Workload.STANDARD
                ? createStandardQuery(kind, repeated, id, chosenWords, random)
                : new MarketplaceQueries(listings, listings.createListing(id, 0), chosenWords, repeated, random)
                        .createQuery(kind);
    }

    private SearchQuery createStandardQuery(
            Kind kind, boolean repeated, long id, List<String> words, SplittableRandom random) {
        boolean byPrice = kind == Kind.WORD_BY_PRICE || (kind == Kind.TWO_WORDS_BY_SCORE && random.nextBoolean());
        boolean byCategory = kind == Kind.CATEGORY_BY_DATE || (kind == Kind.TWO_WORDS_BY_SCORE && !byPrice);
        List<Clause> filters = new ArrayList<>();
        if (byCategory) {
            filters.add(Clause.createCategory(listings.getCategory(id)));
        }
        if (byPrice) {
            filters.add(Clause.createPriceRange(createPriceRange(listings.createPrice(id, 0), repeated, random)));
        } else if (!repeated) {
            filters.add(Clause.createDateRange(createDateRange(random)));
        }
        Clause query = Clause.createBool(
                words.isEmpty() ? List.of() : List.of(Clause.createTitleMatch(words)), filters, List.of());
        HitSort sort = switch (kind) {
            case WORD_BY_DATE, CATEGORY_BY_DATE -> HitSort.DATE;
            case WORD_BY_PRICE -> HitSort.PRICE;
            default -> HitSort.SCORE;
        };
        boolean faceted = kind == Kind.BRAND_FACET;
        return new SearchQuery(
                kind,
                repeated,
                query.json(),
                query.predicate(),
                sort,
                0,
                faceted ? ",\"aggs\":{" + MarketplaceQueries.BRAND_FACET + "}" : "",
                faceted);
    }

    private List<String> splitTitle(long id) {
        return Arrays.asList(listings.createLoadedTitle(id).split(" ", -1));
    }

    /** Returns a range that contains {@code price}. */
    static Range createPriceRange(int price, boolean round, SplittableRandom random) {
        int upperIndex = 1;
        while (ROUND_PRICES[upperIndex] < price) {
            upperIndex++;
        }
        int min = ROUND_PRICES[Math.max(0, upperIndex - 1 - random.nextInt(2))];
        int max = ROUND_PRICES[Math.min(ROUND_PRICES.length - 1, upperIndex + random.nextInt(2))];
        return round
                ? new Range(min, max)
                : new Range(random.nextInt(min / 2, price + 1), random.nextInt(max, 2 * max));
    }

    /** Returns a range with the last 7, 30 or 90 days of the loaded listings, and every new one. */
    static Range createRecentDateRange(SplittableRandom random) {
        Duration age = Duration.ofDays(List.of(7, 30, 90).get(random.nextInt(3)));
        return new Range(LOAD_EPOCH_MILLIS - age.toMillis(), LOAD_EPOCH_MILLIS + YEAR_MILLIS);
    }

    /** Returns a range that starts in the older half of the loaded listings and includes every new one. */
    static Range createDateRange(SplittableRandom random) {
        return new Range(
                LOAD_EPOCH_MILLIS - random.nextLong(YEAR_MILLIS / 2, YEAR_MILLIS), LOAD_EPOCH_MILLIS + YEAR_MILLIS);
    }
}

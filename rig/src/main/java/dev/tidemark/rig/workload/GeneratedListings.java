package dev.tidemark.rig.workload;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.store.GeneratedRows;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The listings that {@link ListingLoader} would load, as the generated rows of a log node's store. Thread-safe. */
public final class GeneratedListings implements GeneratedRows {
    private static final Pattern SPECIFICATION = Pattern.compile(
            "listings:(?<count>[1-9]\\d{0,8})(,seed:(?<seed>-?\\d{1,18}))?(,index:(?<index>[^,]+))?(?<views>,views)?");
    private static final Pattern CANONICAL_ID = Pattern.compile("0|[1-9]\\d{0,8}");
    private static final int HASH_ORDER_TIMEOUT_SECONDS = 2;

    /** Parses the value of {@code store.generated_rows}. Its defaults are those of {@code bench}. */
    public static final class ListingProvider implements GeneratedRows.Provider {
        @Override
        public GeneratedRows createRows(String specification) {
            Matcher matcher = SPECIFICATION.matcher(specification);
            if (!matcher.matches()) {
                throw new IllegalArgumentException("setting [" + HomeSettings.GENERATED_ROWS.key()
                        + "]: expected listings:COUNT[,seed:SEED][,index:NAME][,views] with a COUNT below a billion, got ["
                        + specification + "]");
            }
            return new GeneratedListings(
                    Objects.requireNonNullElse(matcher.group("index"), "listings"),
                    new ListingGenerator(
                            Long.parseLong(Objects.requireNonNullElse(matcher.group("seed"), "1")),
                            Long.parseLong(matcher.group("count")),
                            matcher.group("views") != null));
        }
    }

    private final String indexName;
    private final ListingGenerator listings;

    /** Only a scan needs it, so a restart of a log node does not build it. */
    private @Nullable CompletableFuture<IdHashOrder> hashOrder;

    private GeneratedListings(String indexName, ListingGenerator listings) {
        this.indexName = indexName;
        this.listings = listings;
    }

    /** Returns the value of {@code store.generated_rows} that gives {@code indexName} the loaded {@code listings}. */
    public static String formatSpecification(String indexName, ListingGenerator listings) {
        return "listings:" + listings.getLoadedCount() + ",seed:" + listings.getSeed() + ",index:" + indexName
                + (listings.hasViews() ? ",views" : "");
    }

    @Override
    public String getIndexName() {
        return indexName;
    }

    @Override
    public int getRowCount() {
        return (int) listings.getLoadedCount();
    }

    @Override
    public int findRowNumber(String id) {
        int rowNumber = CANONICAL_ID.matcher(id).matches() ? Integer.parseInt(id) : -1;
        return rowNumber < getRowCount() ? rowNumber : -1;
    }

    @Override
    public byte[] createSource(int rowNumber) {
        return Json.MAPPER.writeValueAsBytes(listings.createListing(rowNumber, 0));
    }

    @Override
    public Iterator<String> iterateIds(HashRange range) {
        IdHashOrder order = startSorting()
                .copy()
                .completeOnTimeout(null, HASH_ORDER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        if (order == null) {
            throw ApiException.unavailable("this log node is still sorting " + getRowCount() + " generated ids");
        }
        return order.iterateIds(range);
    }

    private synchronized CompletableFuture<IdHashOrder> startSorting() {
        if (hashOrder == null) {
            hashOrder = CompletableFuture.supplyAsync(() -> new IdHashOrder(getRowCount()));
        }
        return hashOrder;
    }
}

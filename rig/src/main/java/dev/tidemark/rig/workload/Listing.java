package dev.tidemark.rig.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;

/**
 * The {@code _source} of a listing.
 *
 * @param price in cents
 * @param created an ISO 8601 instant
 * @param views null in a workload without increments
 */
public record Listing(
        String title,
        String description,
        String category,
        String brand,
        String condition,
        String seller,
        int price,
        String created,
        Location location,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer views) {
    public record Location(double lat, double lon) {
        double computeDistanceMeters(Location other) {
            return SloppyMath.haversinMeters(lat, lon, other.lat, other.lon);
        }

        String toJson() {
            return "{\"lat\":" + lat + ",\"lon\":" + lon + "}";
        }
    }

    long parseCreatedMillis() {
        return Instant.parse(created).toEpochMilli();
    }

    public Listing withPrice(int newPrice) {
        return new Listing(title, description, category, brand, condition, seller, newPrice, created, location, views);
    }

    /** Returns {@code views}, or 0 without that field. */
    public int countViews() {
        return views == null ? 0 : views;
    }

    /** A listing without {@code views} stays without it. */
    public Listing withViews(int viewCount) {
        return views == null
                ? this
                : new Listing(
                        title, description, category, brand, condition, seller, price, created, location, viewCount);
    }
}

package dev.tidemark.rig.workload;

import java.time.Instant;
import org.apache.lucene.util.SloppyMath;

/**
 * The {@code _source} of a listing.
 *
 * @param price in cents
 * @param created an ISO 8601 instant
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
        Location location) {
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
        return new Listing(title, description, category, brand, condition, seller, newPrice, created, location);
    }
}

package dev.tidemark.rig.workload;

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
    public record Location(double lat, double lon) {}

    public Listing withPrice(int newPrice) {
        return new Listing(title, description, category, brand, condition, seller, newPrice, created, location);
    }
}

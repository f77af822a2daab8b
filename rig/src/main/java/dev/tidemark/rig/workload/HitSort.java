package dev.tidemark.rig.workload;

import java.util.function.ToDoubleBiFunction;

/**
 * The order of a search's hits.
 *
 * @param json the request's {@code sort} member with a leading comma, or nothing
 * @param key of a listing and its score. It must not decrease by more than {@code tolerance} from one hit to the next.
 */
public record HitSort(String json, ToDoubleBiFunction<Listing, Double> key, double tolerance) {
    static final HitSort SCORE = new HitSort("", (_, score) -> -score, 0);
    static final HitSort DATE = new HitSort(
            ",\"sort\":[{\"created\":\"desc\"}]", (listing, _) -> (double) -listing.parseCreatedMillis(), 0);
    static final HitSort VIEWS =
            new HitSort(",\"sort\":[{\"views\":\"desc\"}]", (listing, _) -> -listing.countViews(), 0);
    static final HitSort PRICE = new HitSort(",\"sort\":[{\"price\":\"asc\"}]", (listing, _) -> listing.price(), 0);
    static final HitSort PRICE_DESCENDING =
            new HitSort(",\"sort\":[{\"price\":\"desc\"}]", (listing, _) -> -listing.price(), 0);

    static HitSort createForDistance(Listing.Location center) {
        return new HitSort(
                ",\"sort\":[{\"_geo_distance\":{\"location\":" + center.toJson() + ",\"order\":\"asc\"}}]",
                (listing, _) -> center.computeDistanceMeters(listing.location()),
                Clause.DISTANCE_TOLERANCE_METERS);
    }
}

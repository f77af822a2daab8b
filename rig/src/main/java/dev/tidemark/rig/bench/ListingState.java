package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.Listing;
import dev.tidemark.rig.workload.ListingGenerator;

/**
 * A listing as the revisions that wrote its content and its price.
 *
 * @param version its {@code _version} less {@code viewCount}, since each increment raises both; 0 if it does not exist
 */
record ListingState(int contentRevision, int priceRevision, int version, int viewCount) {
    static final ListingState ABSENT = new ListingState(0, 0, 0);

    ListingState(int contentRevision, int priceRevision, int version) {
        this(contentRevision, priceRevision, version, 0);
    }

    ListingState withCounts(int newVersion, int newViewCount) {
        return new ListingState(contentRevision, priceRevision, newVersion, newViewCount);
    }

    boolean exists() {
        return version > 0;
    }

    boolean isNewerThan(ListingState other) {
        return viewCount >= other.viewCount
                && (version > other.version
                        || (viewCount > other.viewCount
                                && withCounts(version, other.viewCount).equals(other)));
    }

    boolean hasSameSource(ListingState other) {
        return exists() == other.exists()
                && contentRevision == other.contentRevision
                && priceRevision == other.priceRevision
                && viewCount == other.viewCount;
    }

    Listing createSource(ListingGenerator listings, long id) {
        return listings.createListing(id, contentRevision)
                .withPrice(listings.createPrice(id, priceRevision))
                .withViews(viewCount);
    }
}

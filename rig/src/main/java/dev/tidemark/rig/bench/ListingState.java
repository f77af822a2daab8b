package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.Listing;
import dev.tidemark.rig.workload.ListingGenerator;

/** A listing as the revisions that wrote its content and its price. Version 0 means that it does not exist. */
record ListingState(int contentRevision, int priceRevision, int version) {
    static final ListingState ABSENT = new ListingState(0, 0, 0);

    boolean exists() {
        return version > 0;
    }

    boolean hasSameSource(ListingState other) {
        return exists() == other.exists()
                && contentRevision == other.contentRevision
                && priceRevision == other.priceRevision;
    }

    Listing createSource(ListingGenerator listings, long id) {
        return listings.createListing(id, contentRevision).withPrice(listings.createPrice(id, priceRevision));
    }
}

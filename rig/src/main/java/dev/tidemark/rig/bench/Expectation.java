package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.Listing;
import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.Write;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The states that a listing may have at a watermark.
 *
 * @param saved the state that the saved writes give
 * @param unknownWrites writes of unknown outcome, any of which may have taken effect as well
 * @param unknownIncrementCount how far {@code views} may exceed that of {@code saved}
 */
record Expectation(ListingState saved, List<Write> unknownWrites, int unknownIncrementCount) {
    Expectation(ListingState saved, List<Write> unknownWrites) {
        this(saved, unknownWrites, 0);
    }

    /** Returns the state that explains {@code hit}, if one is allowed. */
    Optional<ListingState> findState(ListingGenerator listings, Hit hit) {
        Listing source = hit.source();
        if (source == null) {
            boolean allowed =
                    !saved.exists() || unknownWrites.stream().anyMatch(write -> write.kind() == Write.Kind.DELETE);
            return allowed ? Optional.of(ListingState.ABSENT) : Optional.empty();
        }
        int viewCount = source.countViews();
        if (viewCount < saved.viewCount() || viewCount > saved.viewCount() + unknownIncrementCount) {
            return Optional.empty();
        }
        int version = hit.version() == null ? saved.version() + unknownWrites.size() : hit.version() - viewCount;
        // At the saved version, the last write to take effect is the saved one, and every write sets the price.
        IntStream priceRevisions = version == saved.version() ? IntStream.empty() : streamUnknownRevisions(false);
        OptionalInt priceRevision = prependSaved(saved.priceRevision(), priceRevisions)
                .filter(revision -> listings.createPrice(hit.id(), revision) == source.price())
                .findFirst();
        OptionalInt contentRevision = prependSaved(saved.contentRevision(), streamUnknownRevisions(true))
                .filter(revision -> listings.createListing(hit.id(), revision)
                        .withPrice(source.price())
                        .withViews(viewCount)
                        .equals(source))
                .findFirst();
        boolean versionAllowed = version >= saved.version() && version <= saved.version() + unknownWrites.size();
        return versionAllowed && priceRevision.isPresent() && contentRevision.isPresent()
                ? Optional.of(
                        new ListingState(contentRevision.getAsInt(), priceRevision.getAsInt(), version, viewCount))
                : Optional.empty();
    }

    private IntStream prependSaved(int savedRevision, IntStream others) {
        return saved.exists() ? IntStream.concat(IntStream.of(savedRevision), others) : others;
    }

    private IntStream streamUnknownRevisions(boolean fullSourceOnly) {
        return unknownWrites.stream()
                .filter(write -> fullSourceOnly ? write.kind().hasFullSource() : write.kind() != Write.Kind.DELETE)
                .mapToInt(Write::revision);
    }

    String describeMismatch(ListingGenerator listings, Hit hit) {
        Listing expected = saved.exists() ? saved.createSource(listings, hit.id()) : null;
        return "listing " + hit.id() + " is {" + Hit.describeListing(hit.source(), hit.version()) + "}, expected {"
                + Hit.describeListing(expected, saved.version() + saved.viewCount()) + "} with "
                + (unknownWrites.size() + unknownIncrementCount)
                + " writes of unknown outcome";
    }
}

package dev.tidemark.gateway.verify;

import dev.tidemark.protocol.verify.DocumentDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What one pass has found in one replica. Thread-safe. */
final class ReplicaFindings {
    /** Once this many documents are named, further differing ranges are not examined. */
    private static final int MAX_DIFFERENCE_COUNT = 1_000;

    private final ReplicaTarget target;
    private final List<Difference> differences = new ArrayList<>();
    private boolean truncated;
    private long comparedWidth;
    private @Nullable String abortReason;
    private boolean retired;

    ReplicaFindings(ReplicaTarget target) {
        this.target = target;
    }

    ReplicaTarget getTarget() {
        return target;
    }

    synchronized int getRemainingCapacity() {
        return MAX_DIFFERENCE_COUNT - differences.size();
    }

    /** Records a compared range. {@code incomplete} means that it has differences beyond {@code found}. */
    synchronized void addRange(long width, List<Difference> found, boolean incomplete) {
        comparedWidth += width;
        truncated |= incomplete || found.size() > getRemainingCapacity();
        differences.addAll(found.subList(0, Math.min(found.size(), getRemainingCapacity())));
    }

    /** Excludes the replica from the rest of the pass. */
    synchronized void abortComparison(String reason) {
        abortReason = reason;
    }

    /** Excludes a replica that the catalog no longer lists. Its successors are verified instead. */
    synchronized void markRetired() {
        retired = true;
        abortReason = "a cutover or a move has replaced it";
    }

    synchronized boolean isRetired() {
        return retired;
    }

    synchronized @Nullable String getAbandonReason() {
        return abortReason;
    }

    synchronized boolean isInconsistent() {
        return truncated || !differences.isEmpty();
    }

    /** Returns whether the whole shard has been compared, without a difference. */
    synchronized boolean isConsistent() {
        return !isInconsistent() && comparedWidth == target.range().getWidth();
    }

    /** Describes the replica; {@code recheck} is its pass after a repair, if it has had one. */
    synchronized void writeFindings(ObjectNode json, @Nullable ReplicaFindings recheck) {
        String state = isConsistent() ? "consistent" : "unverified";
        if (isInconsistent()) {
            state = recheck != null && recheck.isConsistent() ? "repaired" : "inconsistent";
        }
        json.put("region", target.region())
                .put("node", target.node())
                .put("generation", target.shard().generation())
                .put("shard", target.shard().shardNumber())
                .put("state", state);
        String reason = recheck == null ? abortReason : recheck.getAbandonReason();
        if (recheck != null && recheck.isInconsistent()) {
            reason = "the restored replica also differs from the home store";
        }
        if (reason != null) {
            json.put("reason", reason);
        }
        ArrayNode list = json.put("differences_truncated", truncated).putArray("differences");
        for (Difference difference : differences) {
            ObjectNode entry = list.addObject()
                    .put("id", difference.id())
                    .put("kind", difference.kind().name().toLowerCase(Locale.ROOT));
            putSide(entry, "home", difference.home());
            putSide(entry, "replica", difference.replica());
        }
    }

    private static void putSide(ObjectNode entry, String side, @Nullable DocumentDigest document) {
        if (document != null) {
            entry.putObject(side)
                    .put("version", document.version())
                    .put("seq_no", document.seqNo())
                    .put("deleted", document.deleted());
        }
    }
}

package dev.tidemark.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The relays that hold one region's read point. Two successive versions differ in at most one voter.
 *
 * @param version the {@code seqNo} of the catalog that last changed the set; 0 for that of the first catalog
 * @param joiningRelay the voter that has replaced another, until it holds the read point
 * @param leavingRelay the voter that {@code joiningRelay} replaces, unless that was itself still joining
 */
public record VotingSet(
        long version,
        List<Voter> voters,
        @Nullable String joiningRelay,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String leavingRelay) {
    /** Precedes every set of a catalog. */
    public static final VotingSet UNKNOWN = new VotingSet(-1, List.of(), null);

    /** {@code joinVersion} distinguishes two periods in which the same relay votes. */
    public record Voter(String relay, long joinVersion) {}

    public VotingSet(long version, List<Voter> voters, @Nullable String joiningRelay) {
        this(version, voters, joiningRelay, null);
    }

    /** Returns the first set of a region with {@code relays}. */
    public static VotingSet createInitial(long version, List<String> relays) {
        return new VotingSet(
                version,
                relays.stream()
                        .limit(Topology.VOTING_RELAY_COUNT)
                        .map(relay -> new Voter(relay, version))
                        .toList(),
                null);
    }

    public static VotingSet selectNewer(VotingSet first, VotingSet second) {
        return second.version > first.version ? second : first;
    }

    public List<String> listRelays() {
        return voters.stream().map(Voter::relay).toList();
    }

    public Optional<Voter> findVoter(String relay) {
        for (Voter voter : voters) {
            if (voter.relay().equals(relay)) {
                return Optional.of(voter);
            }
        }
        return Optional.empty();
    }

    public VotingSet replaceRelay(String oldRelay, String newRelay, long newVersion) {
        return new VotingSet(
                newVersion,
                voters.stream()
                        .map(voter -> voter.relay().equals(oldRelay) ? new Voter(newRelay, newVersion) : voter)
                        .toList(),
                newRelay,
                joiningRelay == null ? oldRelay : null);
    }
}

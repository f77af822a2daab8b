package dev.tidemark.home.consensus.member;

import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.StatusRound;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Tells a leader whether its followers would have to copy a backlog before they could commit without it. Not thread-safe. */
final class FollowerLagTracker {
    /** A follower lags if it lacks an entry that the leader had this many status rounds ago, which is about a second. */
    private static final int MAX_LAG_ROUND_COUNT = 4;

    private final Deque<Long> leaderIndexes = new ArrayDeque<>();

    /** Returns whether the followers that answered {@code round} are a majority of {@code nodeCount}, and the current ones are not. */
    boolean pollFailoverDelayed(String leaderNode, int nodeCount, StatusRound round) {
        round.findAnswer(leaderNode)
                .ifPresent(leader -> leaderIndexes.addLast(leader.lastPosition().index()));
        if (leaderIndexes.isEmpty()) {
            return false;
        }
        long minimumIndex =
                leaderIndexes.size() > MAX_LAG_ROUND_COUNT ? leaderIndexes.removeFirst() : leaderIndexes.getFirst();
        List<MemberStatus> followers = round.answers().stream()
                .filter(answer -> !answer.identity().id().node().equals(leaderNode))
                .toList();
        long currentCount = followers.stream()
                .filter(follower -> follower.activity() == Activity.FOLLOWING
                        && follower.lastPosition().index() >= minimumIndex)
                .count();
        return 2 * followers.size() > nodeCount && 2 * currentCount <= nodeCount;
    }
}

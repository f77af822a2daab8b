package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.transport.RoleContext;
import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a follower to campaign as soon as its leader has sent nothing for the election timeout. Ratis checks that only
 * once per timeout, and waits as long again after a refused campaign. The leader must also have stopped answering the
 * transport's heartbeats, which a slow disk or a busy Raft thread does not delay. Confined to the loop.
 */
final class LeaderWatchdog {
    private static final int MAX_CAMPAIGN_COUNT = 3;

    private final RoleContext context;
    private final RaftTimeouts timeouts;
    private @Nullable String lastLeader;
    private long contactNanos;
    private int campaignCount;

    LeaderWatchdog(RoleContext context, RaftTimeouts timeouts) {
        this.context = context;
        this.timeouts = timeouts;
    }

    /**
     * Returns whether to campaign now.
     *
     * @param leader null while none is known, as after a refused campaign
     * @param lastContactNanos when this member last received from a leader or granted a vote
     */
    boolean pollCampaign(@Nullable String leader, long lastContactNanos) {
        lastLeader = leader != null ? leader : lastLeader;
        if (lastContactNanos != contactNanos) {
            contactNanos = lastContactNanos;
            campaignCount = 0;
        }
        String failedLeader = lastLeader;
        if (failedLeader == null
                || context.endpoint().isResponsive(failedLeader)
                || campaignCount == MAX_CAMPAIGN_COUNT) {
            return false;
        }
        // The nodes of a lost region get no slot, and those of home get the first.
        List<String> homeNodes = context.getTopology().listHomeLogNodes();
        List<String> followers = context.getTopology().listLogNodes().stream()
                .filter(node -> !node.equals(failedLeader)
                        && (context.isInRegion(node) || context.endpoint().isResponsive(node)))
                .sorted(Comparator.comparing(node -> !homeNodes.contains(node)))
                .toList();
        long timeoutNanos = timeouts.getElectionTimeout().toNanos();
        // The followers campaign in order, a quarter of the timeout apart, so that they do not split the vote.
        int slot = campaignCount * followers.size()
                + Math.max(0, followers.indexOf(context.node().name()));
        if (context.loop().getNanoTime() - contactNanos < timeoutNanos + slot * timeoutNanos / 4) {
            return false;
        }
        campaignCount++;
        return true;
    }

    /**
     * Makes a follower forget its silent leader. Ratis counts a granted pre-vote as contact with that leader, and would refuse the next one.
     * Two voters that a candidate both needs then take turns at refusing it.
     */
    static void forgetLeader(RaftServer.Division division) {
        Object state = RatisShutdown.readField(division, "state");
        try {
            Method method = state.getClass().getDeclaredMethod("setLeader", RaftPeerId.class, Object.class);
            method.setAccessible(true);
            synchronized (division) {
                if (division.getInfo().isFollower()) {
                    method.invoke(state, null, "election timeout");
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call ServerState.setLeader in this version of Ratis", e);
        }
    }

    /** Does what Ratis's own timeout does. Its public call would skip the pre-vote, and could depose a healthy leader. */
    static void startPreVote(RaftServer.Division division) {
        // A candidate holds the monitor while it syncs its term, which must not block the loop.
        if (!division.getInfo().isFollower()) {
            return;
        }
        try {
            Method method = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
            method.setAccessible(true);
            synchronized (division) {
                if (division.getInfo().isFollower()
                        && division.getInfo().getLifeCycleState().isRunning()
                        && division.getRaftConf().getPeer(division.getId()) != null) {
                    method.invoke(division, false);
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call RaftServerImpl.changeToCandidate in this version of Ratis", e);
        }
    }
}

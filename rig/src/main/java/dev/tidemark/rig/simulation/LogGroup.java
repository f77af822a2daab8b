package dev.tidemark.rig.simulation;

import dev.tidemark.core.config.Topology;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.rig.simulation.LogNode.Append;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The contract of the replicated log, in place of Raft: a leader commits while it reaches a majority, a successor
 * commits any prefix of its predecessor's appends, and a deposed leader learns of it late. A drained node
 * stays a member for some time, and the leadership returns to the home region.
 */
final class LogGroup {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_MISSED_HEARTBEAT_COUNT = 3;
    private static final int MEAN_REMOVAL_HEARTBEAT_COUNT = 5;
    private static final int RETURN_HEARTBEAT_COUNT = 20;

    private final Simulation simulation;
    private final Consumer<LogEntry> commitListener;
    private final Supplier<Topology> committedTopology;
    private final Map<String, LogNode> members = new TreeMap<>();
    private final Map<String, LogNode> formerMembers = new TreeMap<>();
    private @Nullable LogNode leader;
    private long term;
    private int missedHeartbeatCount;
    private int returnHeartbeatCount;
    private boolean removalsSuspended;

    LogGroup(Simulation simulation, Consumer<LogEntry> commitListener, Supplier<Topology> committedTopology) {
        this.committedTopology = committedTopology;
        this.simulation = simulation;
        this.commitListener = commitListener;
        simulation.schedule(0, this::sendHeartbeats);
    }

    /** Adds the process of a log node, in place of its previous one. */
    void addMember(LogNode member) {
        (hasLeftGroup(member.getName()) ? formerMembers : members).put(member.getName(), member);
    }

    boolean hasLeftGroup(String node) {
        return formerMembers.containsKey(node);
    }

    /** Keeps drained nodes in the group, as Raft does while a new member catches up. */
    void suspendRemovals() {
        removalsSuspended = true;
    }

    long getTerm() {
        return term;
    }

    Optional<String> findLeader() {
        return Optional.ofNullable(leader).map(LogNode::getName);
    }

    /** Ends the term. The next heartbeat that finds a majority starts another. */
    void deposeLeader() {
        LogNode deposed = leader;
        leader = null;
        if (deposed != null) {
            List<Append> appends = deposed.listAppends(term);
            appends.subList(0, simulation.getRandom().nextInt(appends.size() + 1))
                    .forEach(this::commitAppend);
            term++;
            deposed.scheduleStepDown();
        }
    }

    /** Commits the appends of {@code member}, if it leads and reaches a majority. */
    void commitAppends(LogNode member) {
        if (member.equals(leader) && reachesMajority(member)) {
            List<Append> appends = member.listAppends(term);
            appends.forEach(this::commitAppend);
            member.completeAppends(appends);
            members.values().stream().filter(member::reachesMember).forEach(LogNode::scheduleCatchUp);
        }
    }

    private void commitAppend(Append append) {
        if (append.payload().length > 0) {
            commitListener.accept(LogEntry.decodeEntry(append.payload()));
        }
    }

    private void sendHeartbeats() {
        simulation.schedule(HEARTBEAT_INTERVAL.toNanos(), this::sendHeartbeats);
        if (leader == null) {
            List<LogNode> candidates =
                    members.values().stream().filter(this::reachesMajority).toList();
            if (!candidates.isEmpty()) {
                leader = Scenario.selectElement(simulation.getRandom(), candidates);
                leader.startTerm(++term);
                missedHeartbeatCount = 0;
            }
        } else if (reachesMajority(leader)) {
            missedHeartbeatCount = 0;
            commitAppends(leader);
            readmitMembers();
            maybeRemoveMember();
            maybeReturnHome();
        } else if (++missedHeartbeatCount > MAX_MISSED_HEARTBEAT_COUNT) {
            deposeLeader();
        }
    }

    private void maybeReturnHome() {
        List<String> homeNodes = committedTopology.get().listHomeLogNodes();
        LogNode current = leader;
        Optional<LogNode> successor = members.values().stream()
                .filter(member -> current != null
                        && !homeNodes.contains(current.getName())
                        && committedTopology.get().listLogNodes().contains(current.getName())
                        && homeNodes.contains(member.getName())
                        && current.reachesMember(member)
                        && reachesMajority(member))
                .findFirst();
        returnHeartbeatCount = successor.isPresent() ? returnHeartbeatCount + 1 : 0;
        if (returnHeartbeatCount > RETURN_HEARTBEAT_COUNT) {
            deposeLeader();
            leader = successor.orElseThrow();
            leader.startTerm(++term);
        }
    }

    private void readmitMembers() {
        Optional<String> replacedNode = committedTopology.get().findReplacedLogNode();
        for (String node : committedTopology.get().listLogNodes()) {
            LogNode former = formerMembers.get(node);
            if (former != null
                    && !replacedNode.equals(Optional.of(node))
                    && reachesMajority(former)
                    && replacedNode
                            .filter(members::containsKey)
                            .map(this::tryRemoveMember)
                            .orElse(true)) {
                members.put(node, formerMembers.remove(node));
            }
        }
    }

    private void maybeRemoveMember() {
        List<String> logNodes = committedTopology.get().listLogNodes();
        Optional<String> replacedNode = committedTopology
                .get()
                .findReplacedLogNode()
                .filter(_ -> members.keySet().containsAll(logNodes));
        members.keySet().stream()
                .filter(node -> !removalsSuspended
                        && (!logNodes.contains(node) || replacedNode.equals(Optional.of(node)))
                        && simulation.getRandom().nextInt(MEAN_REMOVAL_HEARTBEAT_COUNT) == 0)
                .findFirst()
                .ifPresent(this::tryRemoveMember);
    }

    /** Returns false if {@code node} is the leader, which only steps down. */
    private boolean tryRemoveMember(String node) {
        if (findLeader().equals(Optional.of(node))) {
            deposeLeader();
            return false;
        }
        formerMembers.put(node, members.remove(node));
        return true;
    }

    private boolean reachesMajority(LogNode member) {
        return 2 * members.values().stream().filter(member::reachesMember).count() > members.size();
    }
}

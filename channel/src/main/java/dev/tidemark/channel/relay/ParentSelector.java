package dev.tidemark.channel.relay;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.readpoint.RelayObserver;
import dev.tidemark.channel.stream.PeerMonitor;
import dev.tidemark.channel.stream.ProgressTracker;
import dev.tidemark.channel.stream.Subscriber;
import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.channel.stream.Upstream;
import dev.tidemark.channel.stream.Upstream.Access;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.settings.ChannelSettings;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a relay's parent from the statuses that it polls. There is no election: every relay applies the same rule,
 * and a disagreement costs only a second WAN copy or a short delay. Confined to the event loop.
 */
final class ParentSelector {

    /** Whether this relay may pull its region's WAN copy. A pause leads from any state to the first. */
    private enum State {
        /** The relay has just started or resumed, and may not know yet that it is behind its peers. It selects no parent. */
        WARMING_UP,
        /** The relay's access is {@link Access#NONE}. Any better access leads to the next state. */
        INELIGIBLE,
        /** The relay's access has just improved. A link heals for all relays at once, so it waits for its peers' statuses. */
        AWAITING_PEERS,
        /** The relay pulls the WAN copy unless a peer has priority. Better access leads to AWAITING_PEERS, and none to INELIGIBLE. */
        ELIGIBLE
    }

    /** The source to use; if {@code gap}, it does not hold the next record, and no other reachable source does. */
    record Selection(Source source, boolean gap) {}

    private final RoleContext context;
    private final SegmentLog log;
    private final Subscriber subscriber;
    private final EpochGuard epochGuard;
    private final SlowPeerDetector slowPeerDetector;
    private final PeerMonitor logNodeMonitor;
    private final String self;
    private final boolean prefersFollowers;

    private final ProgressTracker peerProgress;
    private final ProgressTracker logNodeProgress;
    private final ProgressTracker upstreamProgress;

    /** Compares this relay's upstreams with those of its peers, since a partition may leave it only a stalled one. */
    private final ProgressTracker reachableProgress;

    private List<Source> peers = List.of();
    private List<Source> currentPeers = List.of();

    /** The voting relays that count as slow, which may include this one. */
    private List<String> slowRelays = List.of();

    /** The sources outside the region's relays: the log nodes, then the WAN relays of other regions. */
    private List<Source> upstreams = List.of();

    private Access access = Access.NONE;
    private State state = State.WARMING_UP;
    private long stateStartNanos;
    private long selectionNanos;
    private long leaderSeenNanos;
    private boolean historyMismatch;
    private @Nullable Address previousParent;

    /** When this relay last had what the log nodes had, or changed its parent. */
    private long parentCurrentNanos;

    ParentSelector(
            RoleContext context,
            SegmentLog log,
            Subscriber subscriber,
            RelayObserver observer,
            SlowPeerDetector slowPeerDetector) {
        this.slowPeerDetector = slowPeerDetector;
        this.epochGuard = new EpochGuard(context, log, subscriber, observer);
        this.logNodeMonitor = new PeerMonitor(context);
        this.context = context;
        this.log = log;
        this.peerProgress = new ProgressTracker(
                context.loop(),
                peer -> isVoting() ? peer.getProgressSeqNo() : peer.status().getServedSeqNo());
        this.logNodeProgress = new ProgressTracker(context.loop(), Source::getProgressSeqNo);
        this.upstreamProgress = new ProgressTracker(context.loop(), Source::getProgressSeqNo);
        this.reachableProgress = new ProgressTracker(
                context.loop(), peer -> peer.status().upstream().reachableSeqNo(), LivenessTimeouts.MAX_UPSTREAM_LAG);
        this.subscriber = subscriber;
        this.self = context.node().name();
        prefersFollowers = context.settings().get(ChannelSettings.PREFER_FOLLOWERS);
        stateStartNanos = context.loop().getNanoTime();
        selectionNanos = stateStartNanos;
        leaderSeenNanos = stateStartNanos;
    }

    Access getAccess() {
        return access;
    }

    /** Returns the highest position of the sources from which this relay could pull the WAN copy, or 0. */
    long getReachableSeqNo() {
        return access == Access.NONE ? 0 : getUpstreamSeqNo();
    }

    private long getUpstreamSeqNo() {
        return upstreams.stream().mapToLong(Source::getProgressSeqNo).reduce(0, Math::max);
    }

    /** Returns whether a reachable source has a history that conflicts with this relay's. */
    boolean hasHistoryMismatch() {
        return historyMismatch;
    }

    /** Returns whether the relay reaches the leader, also if a follower is its parent. */
    boolean reachesLeader() {
        return upstreams.stream()
                .anyMatch(source -> source.address().role() == Role.LOG
                        && source.status().upstream().reachesLeader());
    }

    /** Returns the reachable sources that share this relay's history, nearest first. */
    List<Source> listSources() {
        return Stream.concat(peers.stream(), upstreams.stream()).toList();
    }

    void pollSources() {
        subscriber.pollSources(listPeerNodes(), Role.RELAY, log.getHeadSeqNo());
        if (isVoting()) {
            slowPeerDetector.comparePeers(subscriber.listKnownSources(listPeerNodes(), Role.RELAY));
            List<String> logNodes = context.getTopology().listLogNodes();
            logNodeMonitor.comparePeers(subscriber.listKnownSources(logNodes, Role.LOG), 0);
            subscriber.pollSources(logNodes, Role.LOG, log.getHeadSeqNo());
            // The other log nodes can commit without a minority, which only another region's progress then shows.
            boolean reachesMajority =
                    upstreams.stream().filter(this::isHealthyLogNode).count() > logNodes.size() / 2;
            // Statuses are also late on a link that is full, where further ones would displace the stream.
            boolean congested = receivesBacklog(LivenessTimeouts.WAN_SOURCE_TIMEOUT);
            if (isLeaderMissing() || !(reachesMajority || congested)) {
                subscriber.pollSources(listRemoteRelays(), Role.RELAY, log.getHeadSeqNo());
            }
        }
    }

    /**
     * Returns the best source now, given the present {@code parent}, or empty if none has anything to offer. A change of
     * parents doubles the stream for a moment, so with a {@code busy} log, a preference alone moves no stream.
     */
    Optional<Selection> selectParent(@Nullable Address parent, boolean logWritable, boolean busy) {
        detectPause();
        refreshSources(parent, busy);
        if (state == State.WARMING_UP && !hasElapsed(stateStartNanos, LivenessTimeouts.RELAY_WARM_UP)) {
            return Optional.empty();
        }
        long headSeqNo = log.getHeadSeqNo();
        updateAccess(logWritable);
        List<Source> preferred = isVoting() ? listPreferredSources(parent) : listLeafSources(parent);
        List<Source> longestPeers = peers.stream()
                .filter(peer -> peer.status().getHeadSeqNo() > headSeqNo)
                .sorted(preferParent(parent)
                        .thenComparingLong(peer -> -peer.status().getHeadSeqNo()))
                .toList();
        // An empty log needs only what the region's replicas may replay, and must take the region's history.
        if (headSeqNo == 0 && !longestPeers.isEmpty()) {
            Source peer = longestPeers.getFirst();
            return Optional.of(new Selection(
                    peer, peer.status().replayStartSeqNo() > 0 || !peer.status().continuesAfter(0)));
        }
        // Without a preferred source, a peer that is about to take over the WAN copy still follows this relay.
        boolean awaitsPeer = access != Access.NONE && preferred.isEmpty();
        List<Source> fallbacks = Stream.concat(longestPeers.stream(), awaitsPeer ? Stream.empty() : upstreams.stream())
                .filter(source -> source.status().getHeadSeqNo() > headSeqNo)
                .toList();
        return preferred.stream()
                .filter(source -> source.status().canServe(headSeqNo))
                .findFirst()
                .or(() -> fallbacks.stream()
                        .filter(source -> source.status().continuesAfter(headSeqNo))
                        .findFirst())
                .map(source -> new Selection(source, false))
                .or(() -> fallbacks.stream().findFirst().map(source -> new Selection(source, true)));
    }

    private void detectPause() {
        if (hasElapsed(selectionNanos, LivenessTimeouts.MAX_RELAY_PAUSE)) {
            enterState(State.WARMING_UP);
            leaderSeenNanos = stateStartNanos;
            access = Access.NONE;
        }
        selectionNanos = context.loop().getNanoTime();
    }

    private void enterState(State next) {
        state = next;
        stateStartNanos = context.loop().getNanoTime();
    }

    private boolean hasElapsed(long startNanos, Duration timeout) {
        return context.loop().getNanoTime() - startNanos >= context.loop().scaleTimeout(timeout.toNanos());
    }

    private boolean isLeaderMissing() {
        return hasElapsed(leaderSeenNanos, LivenessTimeouts.LEADER_TIMEOUT);
    }

    /** Returns whether a log node is sending records that this relay lacks, on a congested stream. */
    private boolean receivesBacklog(Duration maxSilence) {
        return upstreams.stream()
                .anyMatch(source -> source.address().role() == Role.LOG
                        && source.getProgressSeqNo() > log.getHeadSeqNo()
                        && subscriber.hasCongestedStream(source, maxSilence));
    }

    private void updateAccess(boolean logWritable) {
        Access previous = access;
        reachableProgress.selectCurrent(peers, 0, context.loop().getNanoTime());
        // On a congested link, the statuses that one relay receives can be much older than those of another.
        boolean sourcesLag = !reachableProgress.isCurrent(getUpstreamSeqNo())
                && !receivesBacklog(LivenessTimeouts.STREAMING_SOURCE_TIMEOUT);
        if (upstreams.isEmpty()
                || !logWritable
                || !peerProgress.isCurrent(log.getHeadSeqNo())
                || sourcesLag
                || slowRelays.contains(self)) {
            access = Access.NONE;
        } else {
            access = upstreams.getFirst().address().role() == Role.LOG ? Access.DIRECT : Access.THROUGH_REGION;
        }
        if (access == Access.NONE) {
            enterState(State.INELIGIBLE);
        } else if (access.compareTo(previous) < 0) {
            enterState(State.AWAITING_PEERS);
        } else if (state == State.AWAITING_PEERS && hasElapsed(stateStartNanos, LivenessTimeouts.TAKEOVER_DELAY)) {
            enterState(State.ELIGIBLE);
        }
    }

    /** Returns the upstreams if this relay is to pull the WAN copy, otherwise the peers that pull it or soon will. */
    private List<Source> listPreferredSources(@Nullable Address parent) {
        List<String> voters = listVotingRelays();
        List<Source> eligible = currentPeers.stream()
                .filter(peer -> peer.status().upstream().access() != Access.NONE)
                .sorted(Comparator.comparing(
                                (Source peer) -> peer.status().upstream().access())
                        .thenComparing(peer -> !peer.status().upstream().pullsWanCopy()))
                .toList();
        // Also if that parent has become useless: the peers may still see this relay as pulling, and would wait for it.
        boolean pulling = parent != null && (parent.role() == Role.LOG || !context.isInRegion(parent.node()));
        boolean awaitsStatus = !pulling && state == State.AWAITING_PEERS && !currentPeers.isEmpty();
        if (access != Access.NONE && !awaitsStatus) {
            if (eligible.isEmpty()) {
                return upstreams;
            }
            Source best = eligible.getFirst();
            int order = access.compareTo(best.status().upstream().access());
            boolean peerPulls = best.status().upstream().pullsWanCopy();
            // Every handover risks a delay, so a relay that returns leaves the WAN copy with the peer that pulls it.
            boolean hasPriority = order < 0
                    || (order == 0
                            && (pulling || !peerPulls)
                            && voters.indexOf(self)
                                    < voters.indexOf(best.address().node()));
            // The WAN copy is handed over only once the successor receives its own.
            if (hasPriority || (pulling && !peerPulls)) {
                return upstreams;
            }
        }
        return eligible.stream()
                .filter(peer -> !peer.status().upstream().path().contains(self))
                .sorted(Comparator.comparing(peer -> !peer.status().upstream().pullsWanCopy()))
                .toList();
    }

    private List<Source> listLeafSources(@Nullable Address parent) {
        List<Source> sources = new ArrayList<>(currentPeers);
        Collections.rotate(
                sources,
                context.getTopology()
                        .listNodes(context.node().region(), Role.RELAY)
                        .indexOf(self));
        sources.sort(Comparator.comparing((Source peer) -> peer.status().limitSeqNo() > 0)
                .thenComparing(preferParent(parent)));
        return sources;
    }

    private void refreshSources(@Nullable Address parent, boolean busy) {
        long nowNanos = context.loop().getNanoTime();
        historyMismatch = false;
        peers = listCompatibleSources(listPeerNodes(), Role.RELAY);
        slowRelays = findSlowRelays();
        List<Source> fastPeers = peers.stream()
                .filter(peer -> !slowRelays.contains(peer.address().node()))
                .toList();
        currentPeers = peerProgress.selectCurrent(fastPeers, log.getHeadSeqNo(), nowNanos);
        if (!isVoting()) {
            upstreams = List.of();
            return;
        }
        List<Source> logNodes = listCompatibleSources(context.getTopology().listLogNodes(), Role.LOG);
        List<Source> currentLogNodes = logNodeProgress.selectCurrent(logNodes, 0, nowNanos);
        // Another log node would send the parent's backlog again, over the link that has caused it.
        Predicate<Source> sendsBacklog = source -> source.address().equals(parent)
                && (source.getProgressSeqNo() > log.getHeadSeqNo() || subscriber.isLinkCongested(source.address()));
        boolean parentLate = isLocalParentLate(parent);
        List<String> slowLogNodes = findSlowLogNodes(logNodes);
        Predicate<Source> isInBestRegion = new LogRegionSelector(context, subscriber)
                .selectRegion(
                        currentLogNodes.stream()
                                .filter(source ->
                                        !slowLogNodes.contains(source.address().node()))
                                .toList(),
                        parent);
        Stream<Source> direct = logNodes.stream()
                .filter(sendsBacklog.or(currentLogNodes::contains))
                .sorted(Comparator.comparing((Source source) ->
                                slowLogNodes.contains(source.address().node()))
                        .thenComparing(source -> !isInBestRegion.test(source))
                        .thenComparing(source -> parentLate && source.address().equals(parent))
                        .thenComparing(source -> !(busy ? source.address().equals(parent) : sendsBacklog.test(source)))
                        .thenComparing(source -> source.status().upstream().reachesLeader() == prefersFollowers)
                        .thenComparing(preferParent(parent)));
        Stream<Source> indirect = listCompatibleSources(listRemoteRelays(), Role.RELAY).stream()
                .filter(this::isIndirectRoute)
                .sorted(preferParent(parent)
                        .thenComparingLong(source -> source.getRoundTripNanos()
                                + source.status().upstream().roundTripNanos()));
        if (logNodes.stream().anyMatch(source -> source.status().upstream().reachesLeader())) {
            leaderSeenNanos = nowNanos;
        }
        List<Source> reachable = Stream.concat(direct, indirect)
                .filter(source -> isHistoryCompatible(
                        source.status().history(), source.status().getHeadSeqNo()))
                .toList();
        List<Source> current = upstreamProgress.selectCurrent(reachable, 0, nowNanos);
        // A source that has stalled at this relay's head seems to continue it, and would hide a gap before the others.
        // Log nodes without their leader may be a minority that commits nothing, and they cannot take writes or probes.
        boolean leaderMissing = isLeaderMissing();
        upstreams = reachable.stream()
                .filter(source -> current.contains(source)
                        || sendsBacklog.test(source)
                        || source.status().getHeadSeqNo() > log.getHeadSeqNo())
                .sorted(Comparator.comparing(
                        source -> leaderMissing && !source.status().upstream().reachesLeader()))
                .toList();
    }

    /**
     * Beside a dead relay no report has a majority. This relay then avoids a peer that it reports, which costs at most a second WAN copy,
     * and yields to a report that it does not return.
     */
    private List<String> findSlowRelays() {
        List<String> ownReport = isVoting() ? slowPeerDetector.listSlowPeers() : List.of();
        if (!isVoting() || peers.size() != 1) {
            return PeerMonitor.findSlowNodes(
                    peers, ownReport, listVotingRelays().size());
        }
        Source peer = peers.getFirst();
        if (ownReport.contains(peer.address().node())) {
            return List.of(peer.address().node());
        }
        return peer.status().upstream().slowPeers().contains(self) ? List.of(self) : List.of();
    }

    /** If the live log nodes are too few for a majority against one of them, this relay's comparison of their statuses is one more report. */
    private List<String> findSlowLogNodes(List<Source> liveLogNodes) {
        int groupSize = context.getTopology().listLogNodes().size();
        return PeerMonitor.findSlowNodes(
                liveLogNodes,
                liveLogNodes.size() - 1 > groupSize / 2 ? List.of() : logNodeMonitor.listSlowPeers(),
                groupSize);
    }

    /** At home, the log nodes share no link, so another may be faster than a parent that is short of CPU. */
    private boolean isLocalParentLate(@Nullable Address parent) {
        if (!Objects.equals(parent, previousParent) || logNodeProgress.isCurrent(log.getHeadSeqNo())) {
            previousParent = parent;
            parentCurrentNanos = context.loop().getNanoTime();
        }
        return parent != null
                && context.isInRegion(parent.node())
                && hasElapsed(parentCurrentNanos, LivenessTimeouts.MAX_SOURCE_LAG);
    }

    /** See {@link EpochGuard#isHistoryCompatible}. */
    boolean isHistoryCompatible(History history, long seqNo) {
        return epochGuard.isHistoryCompatible(history, seqNo, listPeerNodes());
    }

    private List<Source> listCompatibleSources(List<String> nodes, Role role) {
        // A relay that has yet to pass this log's re-seed is behind, whatever its history.
        List<Source> live = subscriber.listLiveSources(nodes, role).stream()
                .filter(source -> role == Role.LOG
                        || source.status().getHeadSeqNo() >= log.getHistory().reseedSeqNo())
                .toList();
        List<Source> compatible = live.stream()
                .filter(source -> !source.conflictsWith(log.getHistory(), log.getHeadSeqNo()))
                .toList();
        historyMismatch |= compatible.size() < live.size();
        return compatible;
    }

    /**
     * A path through this region would be a cycle. An empty relay at home takes no indirect route: the log nodes may be
     * starting a new history, and another region would give it the previous one.
     */
    private boolean isIndirectRoute(Source source) {
        Upstream upstream = source.status().upstream();
        boolean emptyAtHome = log.getHeadSeqNo() == 0
                && context.node().region().equals(context.getTopology().homeRegion());
        return !emptyAtHome
                && upstream.connected()
                && upstream.pullsWanCopy()
                && upstream.path().stream().noneMatch(context::isInRegion);
    }

    private boolean isHealthyLogNode(Source source) {
        return source.address().role() == Role.LOG
                && peerProgress.isCurrent(source.getProgressSeqNo())
                && source.status().canServe(log.getHeadSeqNo())
                && !hasElapsed(source.receivedNanos(), LivenessTimeouts.INDIRECT_POLL_DELAY);
    }

    private static Comparator<Source> preferParent(@Nullable Address parent) {
        return Comparator.comparing(source -> !source.address().equals(parent));
    }

    private boolean isVoting() {
        return listVotingRelays().contains(self);
    }

    private List<String> listVotingRelays() {
        return context.getTopology().listVotingRelays(context.node().region());
    }

    private List<String> listPeerNodes() {
        return listVotingRelays().stream().filter(node -> !node.equals(self)).toList();
    }

    private List<String> listRemoteRelays() {
        Topology topology = context.getTopology();
        return topology.listRegions().stream()
                .filter(region -> !region.equals(context.node().region()))
                .flatMap(region -> topology.listVotingRelays(region).stream())
                .toList();
    }
}

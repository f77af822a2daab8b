package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.LeaderStallDetector;
import dev.tidemark.home.consensus.LogIndexes;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberAckMarker;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberIdentity;
import dev.tidemark.home.consensus.MemberIdentity.Group;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.home.consensus.StallTimer;
import dev.tidemark.home.consensus.StateMachineDriver;
import dev.tidemark.home.consensus.TermAppends;
import dev.tidemark.home.consensus.VoteLowerBounds;
import dev.tidemark.home.consensus.ratis.MemberGuard.LeaderCommit;
import dev.tidemark.transport.RoleContext;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.lucene.util.IOSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LockingRoleInfo;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server under one member id. It takes no part in Raft until {@link #admitMember}. Thread-safe. */
public final class RatisMember implements RatisStateMachine.Listener, FollowerAppender.Observer {
    /** Copies a checkpoint for {@code member}; see {@link RatisStateMachine.Listener#onCheckpointNeeded}. */
    public interface CheckpointFetcher {
        <T> CompletableFuture<T> fetchCheckpoint(RatisMember member, String leaderNode, long purgedIndex);
    }

    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);
    private static final int TRANSFER_ROUND_TRIP_COUNT = 4;

    static {
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        // Ratis would call System.exit when it cannot bind its port.
        ExitUtils.disableSystemExit();
        // That has installed Ratis's default handler, which would now only log, and leave a broken node running.
        Thread.setDefaultUncaughtExceptionHandler(handler);
    }

    private final RoleContext context;
    private final MemberIdentity identity;
    private final Group group;
    private final LogStorage storage;
    private final StateMachineDriver driver;
    private final CheckpointFetcher checkpointFetcher;
    private final MemberAckMarker ackMarker;
    private final RaftTimeouts timeouts;
    private final MemberGuard guard;
    private final PreVoteTracker preVotes;
    private final LeaderWatchdog watchdog;
    private final CommitLagTracker lagTracker;
    private final VoteConnections voteConnections;
    private final ElectionBackoff electionBackoff;
    private final ConnectionResetter connectionResetter;
    private final RatisStateMachine stateMachine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RatisShutdown shutdown = new RatisShutdown();
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong voteRequestCount = new AtomicLong();
    private final StallTimer electionTimer = new StallTimer();
    private final AtomicLong callId = new AtomicLong();
    private final Set<FollowerAppender> appenders = ConcurrentHashMap.newKeySet();
    private volatile List<MemberId> appliedMembers;
    private volatile @Nullable String failure;
    private volatile boolean campaignDeferred;
    private volatile long abandonedTerm = -1;
    private volatile long failedAppenderTerm = -1;
    private volatile long earliestCampaignNanos = System.nanoTime();

    /** Ratis's stream to the open segment at the last sync of the directory. Confined to its log worker. */
    private @Nullable Object syncedSegmentOutput;

    /** Verifies the log and creates the server. The caller calls {@link #closeServer} even if the start fails. */
    public RatisMember(
            RoleContext context,
            MemberIdentity identity,
            LogStorage storage,
            StateMachineDriver driver,
            MemberAckMarker ackMarker,
            RaftTimeouts timeouts,
            CheckpointFetcher checkpointFetcher)
            throws IOException {
        this.ackMarker = ackMarker;
        this.timeouts = timeouts;
        this.context = context;
        this.identity = identity;
        this.group = Objects.requireNonNull(identity.group());
        this.storage = storage;
        this.driver = driver;
        this.checkpointFetcher = checkpointFetcher;

        LogPosition durablePosition = driver.getDurablePosition();
        storage.purgeSegments(
                group,
                segments -> LogRetention.fromSettings(context.settings())
                        .findStartupPurgeIndex(segments, durablePosition.index()));
        storage.prepareLog(group, durablePosition);
        Optional<LogEntryProto> configuration = storage.readConfiguration();
        boolean founding = configuration.isEmpty() && group.founders().contains(identity.id());
        List<MemberId> initialMembers = founding ? group.founders() : List.of();
        appliedMembers = configuration.map(RaftPeers::listMembers).orElse(initialMembers);

        RaftPeerId peerId = RaftPeerId.valueOf(identity.id().toString());
        RaftGroupId groupId = RaftGroupId.valueOf(group.id());
        preVotes = new PreVoteTracker(timeouts::getElectionTimeout);
        guard = new MemberGuard(peerId, groupId, ackMarker, this::awaitSynced, driver::getAppliedPosition, preVotes);
        watchdog = new LeaderWatchdog(context, timeouts);
        lagTracker = new CommitLagTracker(timeouts::getElectionTimeout);
        stateMachine = new RatisStateMachine(driver, durablePosition, this);
        server = RaftServer.newBuilder()
                .setServerId(peerId)
                .setGroup(RaftGroup.valueOf(
                        groupId, initialMembers.stream().map(this::createPeer).toList()))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(stateMachine)
                .setThreadGroup(new RatisThreadGroup(peerId.toString(), this::onFailure))
                .setProperties(RatisConfiguration.createProperties(
                        context.node(), context.settings(), storage.getRatisDirectory()))
                .setParameters(RatisConfiguration.createParameters(
                        context.node(),
                        context.settings(),
                        context.membership(),
                        new GuardedRpcType.Hooks(guard, this::startVoteRequest, this::isSkippedVoter, this, timeouts)))
                .build();
        division = server.getDivision(groupId);
        LockingRoleInfo.replaceRole(division);
        RaftPeers.useProxyPorts(server, context);
        electionBackoff = new ElectionBackoff(division);
        connectionResetter = new ConnectionResetter(division);
        voteConnections = new VoteConnections(division, connectionResetter::recordReply);
    }

    public void startServer() throws IOException {
        storage.runWithLinkedSegments(group, () -> {
            server.start();
            shutdown.adoptThreads(division.getRaftLog());
        });
        // Ratis only logs a failed read of its configuration, and then takes no part in elections.
        long configurationIndex =
                storage.readConfiguration().map(LogEntryProto::getIndex).orElse(RaftLog.INVALID_LOG_INDEX);
        if (division.getRaftConf().getLogEntryIndex() < configurationIndex) {
            throw new IOException("Ratis did not load the configuration at index " + configurationIndex);
        }
    }

    public void closeServer() {
        guard.blockTraffic();
        shutdown.closeServer(server);
    }

    public MemberIdentity getIdentity() {
        return identity;
    }

    /** Adopts the term floor first, so that an active member reports it, and campaigns above it. */
    public void admitMember(VoteLowerBounds floors) throws IOException {
        raiseTerm(floors.term(), "term floor");
        guard.admitMember(floors);
    }

    /** Becomes a follower in {@code term}, unless the current term is at least as high. */
    public void raiseTerm(long term, String reason) throws IOException {
        synchronized (division) {
            if (getTerm() < term) {
                UnknownCandidateVote.adoptTerm(division, term, reason);
            }
        }
    }

    @Nullable
    public VoteLowerBounds getVoteLowerBounds() {
        return guard.getVoteLowerBounds();
    }

    /** Ends this server's part in Raft, and keeps its data. */
    public void excludeFromGroup(String conflict) {
        guard.excludeFromGroup(conflict);
    }

    public Optional<String> findHistoryConflict() {
        return guard.findHistoryConflict();
    }

    /** Returns why the server must be restarted, if it must. Called periodically, on the loop only. */
    public Optional<String> findFailure() {
        // After any exception, such as a failure to store its term, Ratis ends the election and remains a candidate.
        if (electionTimer.pollStalled(
                division.getInfo().isCandidate() ? voteRequestCount.get() : null,
                Duration.ofMillis(10L * division.properties().minRpcTimeoutMs()),
                System.nanoTime())) {
            onFailure("the candidate has stopped requesting votes; it may be unable to store its term");
        }
        boolean running = division.getInfo().isAlive() && division.getRaftLog().isOpened() && !guard.hasFailedAppend();
        return Optional.ofNullable(failure).or(() -> running ? Optional.empty() : Optional.of("Ratis has stopped"));
    }

    public Optional<String> findLeader() {
        return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeers::getNode);
    }

    /** Starts a pre-vote if the leader has failed. Called on the loop only. */
    public void maybeCampaign() {
        electionBackoff.updateTimeouts(
                timeouts.getElectionTimeout(), findLeader().isPresent());
        // A probe can wait behind a backlog of entries. Heartbeats prove nothing, because they have their own
        // connection.
        appenders.stream()
                .filter(FollowerAppender::pollAnswered)
                .map(FollowerAppender::getFollowerId)
                .forEach(connectionResetter::recordReply);
        connectionResetter.resetAfterOutage(
                context.endpoint()::isResponsive,
                appenders.stream().map(FollowerAppender::getFollower).toList());
        voteConnections.maybeProbeMembers(context.endpoint()::isResponsive);
        if (!campaignDeferred
                && (watchdog.pollCampaign(findLeader().orElse(null), guard.getContactNanos())
                        || preVotes.isCampaignOverdue(System.nanoTime()))
                && getVoteLowerBounds() != null) {
            LeaderWatchdog.startPreVote(division);
        }
    }

    /** Returns whether this member leads, or closely follows a leader. Called periodically, on the loop only. */
    public boolean pollCurrent() {
        long nowNanos = System.nanoTime();
        long appliedIndex = driver.getAppliedPosition().index();
        LeaderCommit commit =
                driver.getLeaderTerm() != null ? new LeaderCommit(appliedIndex, nowNanos) : guard.getLeaderCommit();
        boolean current = commit != null && lagTracker.pollCurrent(commit, appliedIndex, nowNanos);
        // A new leader takes no write before it has applied its backlog, so a current member gets the first elections.
        campaignDeferred = commit != null && !current && lagTracker.isRecent(commit, nowNanos);
        return current;
    }

    /** Returns the positions of this member if it leads a term that it has not abandoned. Does not block. */
    public Optional<LeaderStallDetector.Progress> findLeaderProgress() {
        long term = getTerm();
        if (!isLeader(term) || term == abandonedTerm) {
            return Optional.empty();
        }
        Collection<RaftPeer> peers = division.getRaftConf().getCurrentPeers();
        // An appender that hangs in a read of the log sends no heartbeats, so those of the transport decide.
        List<Long> matchIndexes = appenders.stream()
                .map(FollowerAppender::getFollower)
                .filter(follower -> peers.contains(follower.getPeer())
                        && context.endpoint().isResponsive(RaftPeers.getNode(follower.getId())))
                .map(FollowerInfo::getMatchIndex)
                .toList();
        // A restarted server replays entries that the driver has already applied.
        return Optional.of(new LeaderStallDetector.Progress(
                term, getSyncedIndex(), stateMachine.getLastAppliedTermIndex().getIndex(), matchIndexes, peers.size()));
    }

    /** Stops leading {@code term}, and sending its heartbeats. Does not block. */
    public void abandonTerm(long term) {
        // Its log is the longest, so it could win the next election.
        earliestCampaignNanos =
                System.nanoTime() + 10 * timeouts.getElectionTimeout().toNanos();
        abandonedTerm = term;
        driver.endLeadership(driver.getLeaderTerm());
    }

    public LogIndexes readIndexes() {
        RaftLog log = division.getRaftLog();
        try {
            return new LogIndexes(
                    log.getNextIndex() - 1,
                    log.getFlushIndex(),
                    log.getLastCommittedIndex(),
                    driver.getAppliedPosition().index());
        } catch (IllegalStateException | IllegalArgumentException e) {
            // The server has closed its log.
            return LogIndexes.NONE;
        }
    }

    RaftLog getLog() {
        return division.getRaftLog();
    }

    public long getSyncedIndex() {
        return division.getRaftLog().getFlushIndex();
    }

    public long getTerm() {
        return division.getInfo().getCurrentTerm();
    }

    public boolean isLeader(long term) {
        return division.getInfo().isLeader() && getTerm() == term;
    }

    /** Returns whether some member receives nothing more in {@code term}. */
    public boolean hasFailedAppender(long term) {
        return failedAppenderTerm == term;
    }

    /** Returns whether this leader and the followers that answered within {@code timeout} form a majority. */
    public boolean hasActiveMajority(Duration timeout) {
        Collection<RaftPeer> peers = division.getRaftConf().getCurrentPeers();
        long activeCount = listActiveFollowers(timeout)
                .filter(follower -> peers.contains(follower.getPeer()))
                .count();
        return 2 * (activeCount + 1) > peers.size();
    }

    /** Returns the members, or empty during a membership change. */
    public List<MemberId> listStableMembers() {
        RaftConfiguration configuration = division.getRaftConf();
        return configuration.getPreviousPeers().isEmpty()
                ? RaftPeers.listIds(configuration.getCurrentPeers())
                : List.of();
    }

    public List<MemberId> listAppliedMembers() {
        return appliedMembers;
    }

    public MemberStatus getStatus() {
        DivisionInfo info = division.getInfo();
        // Until its admission is committed, nothing committed depends on this member's log, and the others refuse its
        // campaign. As their floor, a tail that only it holds would block every election.
        boolean reportsLog = info.isLeader()
                || appliedMembers.contains(identity.id())
                || listStableMembers().contains(identity.id());
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        LogPosition lastPosition = driver.getAppliedPosition();
        if (reportsLog && last != null && last.getIndex() > lastPosition.index()) {
            lastPosition = new LogPosition(last.getTerm(), last.getIndex());
        }
        Activity activity = info.isLeaderReady() ? Activity.LEADING : Activity.FOLLOWING;
        List<MemberId> members = Stream.concat(
                        RaftPeers.listIds(division.getRaftConf().getAllPeers()).stream(), appliedMembers.stream())
                .distinct()
                .toList();
        return new MemberStatus(
                identity,
                getVoteLowerBounds() == null ? Activity.INACTIVE : activity,
                getTerm(),
                lastPosition,
                members);
    }

    /** Puts {@code append} into the log, or ends its term. Calls must be serialized. */
    public void submitAppend(TermAppends.Append append) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(callId.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(new RatisStateMachine.AppendMessage(append))
                .build();
        // The division appends on this thread; the server would hand each request to a pool and wait for it.
        var _ = submitRequest(() -> ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request))
                .thenAccept(succeeded -> {
                    if (!succeeded) {
                        driver.endLeadership(append.owner());
                    }
                });
    }

    public CompletableFuture<Boolean> changeMembers(List<MemberId> members) {
        // A node that has left the topology keeps its address until its removal is committed.
        List<RaftPeer> peers = members.stream()
                .map(id -> Objects.requireNonNullElseGet(
                        division.getRaftConf().getPeer(RaftPeerId.valueOf(id.toString())), () -> createPeer(id)))
                .toList();
        return submitRequest(() -> server.setConfigurationAsync(new SetConfigurationRequest(
                clientId, server.getId(), division.getMemberId().getGroupId(), callId.incrementAndGet(), peers)));
    }

    /** Lets {@link #changeMembers} fail, unless its new member has caught up. */
    public void abortAdmission() {
        RatisStaging.abortStaging(division);
    }

    /** Lets {@link #changeMembers} fail if a joining member has stopped answering. Call it periodically. */
    public void checkAdmissionTimeout() {
        appenders.forEach(FollowerAppender::checkAdmissionTimeout);
    }

    /** Transfers leadership to the most current follower among {@code logNodes}, or steps down if none is responsive. */
    public CompletableFuture<Boolean> resignLeadership(List<String> logNodes) {
        // A successor skips the pre-vote. In a minority it would raise its term until that deposes the majority's
        // leader.
        if (!hasActiveMajority(timeouts.extendTimeout(TRANSFER_TIMEOUT))) {
            return requestTransfer(null);
        }
        List<String> homeNodes = context.getTopology().listHomeLogNodes();
        RaftPeerId successor = listActiveFollowers(timeouts.extendTimeout(TRANSFER_TIMEOUT))
                .filter(follower -> division.getRaftConf().getPeer(follower.getId()) != null
                        && logNodes.contains(RaftPeers.getNode(follower.getId())))
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex)
                        .thenComparing(follower -> homeNodes.contains(RaftPeers.getNode(follower.getId()))))
                .map(FollowerInfo::getId)
                .orElse(null);
        return requestTransfer(successor)
                .thenCompose(succeeded -> succeeded ? CompletableFuture.completedFuture(true) : requestTransfer(null));
    }

    /** Tells Ratis the durable position, and purges what the retention settings allow. */
    public void purgeLog(LogRetention retention) throws IOException {
        RaftLog log = division.getRaftLog();
        LogPosition durable = driver.getDurablePosition();
        if (durable.index() > stateMachine.getSnapshotPosition().index()) {
            if (!log.contains(TermIndex.valueOf(durable.term(), durable.index()))) {
                onFailure("the log does not contain the durable position " + durable);
                return;
            }
            stateMachine.setSnapshotPosition(durable);
            log.updateSnapshotIndex(durable.index());
        }
        long followerIndex = listActiveFollowers(LogRetention.FOLLOWER_TIMEOUT)
                .mapToLong(follower -> follower.getNextIndex() - 2)
                .min()
                .orElse(Long.MAX_VALUE);
        // Ratis still reads the entries that it has not replayed since its restart.
        long appliedIndex = division.getInfo().getLastAppliedIndex();
        long purgeIndex = retention.findPurgeIndex(storage.listSegments(group), appliedIndex, followerIndex);
        if (purgeIndex > durable.index()) {
            driver.requestFlush();
            purgeIndex = retention.findPurgeIndex(storage.listSegments(group), durable.index(), followerIndex);
        }
        if (purgeIndex >= 0) {
            var _ = log.purge(purgeIndex);
        }
    }

    @Override
    public void onConfigurationApplied(LogEntryProto entry) {
        storage.writeConfiguration(entry);
        appliedMembers = RaftPeers.listMembers(entry);
    }

    @Override
    public CompletableFuture<TermIndex> onCheckpointNeeded(String leaderNode, long purgedIndex) {
        return checkpointFetcher.fetchCheckpoint(this, leaderNode, purgedIndex);
    }

    /** Ratis creates, renames and deletes segments without syncing their directory. */
    @Override
    public void onSyncStarting() throws IOException {
        Object output = RatisShutdown.readField(RatisShutdown.readField(division.getRaftLog(), "fileLogWorker"), "out");
        if (!output.equals(syncedSegmentOutput)) {
            storage.syncSegmentDirectory(group);
            syncedSegmentOutput = output;
        }
    }

    @Override
    public void onFailure(String reason) {
        failure = reason;
    }

    @Override
    public void onStarted(FollowerAppender appender) {
        appenders.add(appender);
    }

    @Override
    public void onStopped(FollowerAppender appender) {
        appenders.remove(appender);
    }

    /** The next admission, or the next term, has a new appender. */
    @Override
    public void onFailed(FollowerAppender appender) {
        long term = getTerm();
        // A leader that steps down holds the division's monitor while it waits for the appender's thread.
        Thread.startVirtualThread(() -> {
            synchronized (division) {
                if (!appender.isFollowerJoining()) {
                    failedAppenderTerm = term;
                } else if (isLeader(term)) {
                    abortAdmission();
                }
            }
        });
    }

    @Override
    public void onEntryCommitted(LogPosition position) {
        ackMarker.recordAcknowledgement(position.term(), position);
    }

    /** The leader's own log counts toward a commit, which followers may apply before the leader does. */
    @Override
    public void onRequestCreated() {
        RaftLog log = division.getRaftLog();
        long commitIndex = log.getLastCommittedIndex();
        TermIndex committed = commitIndex > driver.getAppliedPosition().index() ? log.getTermIndex(commitIndex) : null;
        if (committed != null) {
            onEntryCommitted(new LogPosition(committed.getTerm(), committed.getIndex()));
        }
    }

    @Override
    public boolean isTermAbandoned() {
        return getTerm() == abandonedTerm || findHistoryConflict().isPresent();
    }

    @Override
    public void onUnreadableEntry(RaftLogIOException cause) {
        onFailure("cannot read the log: " + cause);
    }

    private Runnable startVoteRequest(RequestVoteRequestProto request) {
        voteRequestCount.incrementAndGet();
        preVotes.recordCampaign();
        return electionBackoff.startRequest(request.getPreVote());
    }

    private CompletableFuture<Boolean> awaitSynced(LogPosition position) {
        return LogSync.awaitSynced(division.getRaftLog(), position);
    }

    /** Responsiveness is a hint, so it never excludes a voter that the election may need. */
    private boolean isSkippedVoter(String node) {
        List<String> logNodes = context.getTopology().listLogNodes();
        List<String> unresponsiveNodes = logNodes.stream()
                .filter(name -> !name.equals(context.node().name())
                        && !context.endpoint().isResponsive(name))
                .toList();
        return campaignDeferred
                || System.nanoTime() - earliestCampaignNanos < 0
                || (unresponsiveNodes.contains(node) && 2 * unresponsiveNodes.size() < logNodes.size());
    }

    private Stream<FollowerInfo> listActiveFollowers(Duration timeout) {
        return appenders.stream()
                .map(FollowerAppender::getFollower)
                .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() < timeout.toMillis());
    }

    private CompletableFuture<Boolean> requestTransfer(@Nullable RaftPeerId successor) {
        return submitRequest(() -> server.transferLeadershipAsync(new TransferLeadershipRequest(
                clientId,
                server.getId(),
                division.getMemberId().getGroupId(),
                callId.incrementAndGet(),
                successor,
                timeouts.extendTimeout(TRANSFER_TIMEOUT.dividedBy(TRANSFER_ROUND_TRIP_COUNT))
                                .toMillis()
                        * TRANSFER_ROUND_TRIP_COUNT)));
    }

    /** Returns whether the request succeeded. Every caller treats all failures alike. */
    private static CompletableFuture<Boolean> submitRequest(IOSupplier<CompletableFuture<RaftClientReply>> request) {
        try {
            return request.get().handle((reply, _) -> reply != null && reply.isSuccess());
        } catch (IOException | IllegalStateException e) {
            return CompletableFuture.completedFuture(false);
        }
    }

    private RaftPeer createPeer(MemberId id) {
        return RaftPeers.createPeer(context.getTopology(), id);
    }
}

package dev.tidemark.channel.relay;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.readpoint.RelayObserver;
import dev.tidemark.channel.stream.Subscriber;
import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Tick;
import dev.tidemark.transport.RoleContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a relay may enter a new epoch from a source outside its region. A log that ends before the records that home
 * has lost agrees with both histories, and must not leave the one that the region has served. Confined to the event loop.
 */
final class EpochGuard {
    private static final Logger LOG = LoggerFactory.getLogger(EpochGuard.class);

    private final RoleContext context;
    private final SegmentLog log;
    private final Subscriber subscriber;
    private final RelayObserver observer;

    /** Each exchange began after a source had shown that epoch, so its point covers every earlier read. */
    private final Map<Long, CompletableFuture<Tick>> pointsByEpochId = new HashMap<>();

    private List<String> loggedMissingPeers = List.of();

    EpochGuard(RoleContext context, SegmentLog log, Subscriber subscriber, RelayObserver observer) {
        this.context = context;
        this.log = log;
        this.subscriber = subscriber;
        this.observer = observer;
    }

    /**
     * Returns whether this relay may take {@code history}, known through {@code seqNo}. The read point is on two relays, so it
     * needs the status of one of {@code peerNodes}, and no peer's history may conflict. If the operator drains both peers, it needs
     * none, because their replacement needs its report.
     */
    boolean isHistoryCompatible(History history, long seqNo, List<String> peerNodes) {
        long headSeqNo = log.getHeadSeqNo();
        if (peerNodes.isEmpty()
                || history.epochs().isEmpty()
                || history.epochs().getLast().firstSeqNo() <= headSeqNo) {
            return true;
        }
        List<Source> livePeers = subscriber.listLiveSources(peerNodes, Role.RELAY);
        List<String> missingPeers = peerNodes.stream()
                .filter(node -> context.getTopology().getState(node) == NodeState.ACTIVE
                        && livePeers.stream()
                                .noneMatch(peer -> peer.address().node().equals(node)))
                .toList();
        return (missingPeers.isEmpty()
                        || !(livePeers.isEmpty() || awaitsPeersAtRestore(history, seqNo, livePeers, missingPeers)))
                && livePeers.stream()
                        .filter(peer -> !peer.conflictsWith(log.getHistory(), headSeqNo))
                        .map(Source::status)
                        .noneMatch(peer -> peer.history().conflictsWith(peer.getHeadSeqNo(), history, seqNo));
    }

    /**
     * One of the two relays that have confirmed the read point may have an old or empty disk. So the first relay to pass a restore
     * or a possible rollback needs the status of every active peer, or that point in its log.
     */
    private boolean awaitsPeersAtRestore(
            History history, long seqNo, List<Source> livePeers, List<String> missingPeers) {
        long restoreSeqNo = history.findPossibleRestoreSeqNo(seqNo);
        if (restoreSeqNo <= Math.max(log.getHeadSeqNo(), history.reseedSeqNo())
                || livePeers.stream()
                        .map(Source::status)
                        .anyMatch(peer -> peer.history().findPossibleRestoreSeqNo(peer.getHeadSeqNo()) == restoreSeqNo)
                || pollLogContainsPoint(history.getLastEpochId())) {
            return false;
        }
        if (!missingPeers.equals(loggedMissingPeers)) {
            LOG.warn(
                    "home was bootstrapped, restored or rebooted, and the relays {} may hold later writes; this relay follows home"
                            + " once they answer or the read point is known. Start or replace them, or see the option --force-recovery",
                    missingPeers);
            loggedMissingPeers = missingPeers;
        }
        return true;
    }

    private boolean pollLogContainsPoint(long epochId) {
        pointsByEpochId.values().removeIf(CompletableFuture::isCompletedExceptionally);
        CompletableFuture<Tick> point = pointsByEpochId.computeIfAbsent(epochId, _ -> observer.fetchReadPoint());
        return point.state() == Future.State.SUCCESS && point.resultNow().seqNo() <= log.getHeadSeqNo();
    }
}

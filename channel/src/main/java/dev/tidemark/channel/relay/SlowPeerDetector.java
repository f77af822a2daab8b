package dev.tidemark.channel.relay;

import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.stream.PeerMonitor;
import dev.tidemark.channel.stream.ProgressTracker;
import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.channel.stream.SuspectedSource;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the peers that a relay reports as slow, from their statuses and from its own stream. Confined to the event loop. */
final class SlowPeerDetector {
    private static final long MIN_BASELINE_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_BASELINE_NANOS = Duration.ofSeconds(10).toNanos();

    /** A burst of writes also causes a backlog, but does not lower the stream's rate to this share of its baseline. */
    private static final double SLOW_RATE_RATIO = 0.9;

    private record Sample(long nanoTime, long receivedBytes) {}

    private final EventLoop loop;
    private final SegmentLog log;
    private final PeerMonitor peerMonitor;
    private final SuspectedSource suspectedSource;
    private final ProgressTracker baselineProgress;
    private final ProgressTracker backlogProgress;
    private final ProgressTracker parentProgress;
    private final ProgressTracker parentBacklogProgress;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private List<String> slowPeers = List.of();
    private long receivedBytes;

    /** The bytes per nanosecond at which the stream last kept up, or 0 if it has not done so since it was interrupted or slow. */
    private double baselineRate;

    SlowPeerDetector(RoleContext context, SegmentLog log) {
        this.log = log;
        loop = context.loop();
        peerMonitor = new PeerMonitor(context);
        suspectedSource = new SuspectedSource(loop);
        baselineProgress = new ProgressTracker(loop, Source::getProgressSeqNo);
        backlogProgress = new ProgressTracker(loop, Source::getProgressSeqNo, LivenessTimeouts.MAX_STREAM_LAG);
        parentProgress = new ProgressTracker(loop, Source::getProgressSeqNo);
        parentBacklogProgress =
                new ProgressTracker(loop, Source::getProgressSeqNo, LivenessTimeouts.MAX_STREAM_LAG.multipliedBy(2));
    }

    void addReceivedBytes(long byteCount) {
        receivedBytes += byteCount;
    }

    /** As {@link PeerMonitor#comparePeers}.  */
    void comparePeers(List<Source> peers) {
        peerMonitor.comparePeers(peers, log.getHeadSeqNo());
        slowPeers = peers.stream()
                .map(Source::address)
                .filter(peer -> suspectedSource.isSuspected(peer)
                        || peerMonitor.listSlowPeers().contains(peer.node()))
                .map(Address::node)
                .toList();
    }

    /** Returns the voting peers that this relay reports as slow. */
    List<String> listSlowPeers() {
        return slowPeers;
    }

    /** Suspects {@code parent}, which is null unless it is a reachable peer, if its stream has stopped keeping up with {@code sources}. */
    void checkStream(@Nullable Source parent, List<Source> sources) {
        long nowNanos = loop.getNanoTime();
        List<Source> parents = parent == null ? List.of() : List.of(parent);
        boolean current = !lagsBehind(baselineProgress, sources);
        boolean backlogged = lagsBehind(backlogProgress, sources);
        boolean behindParent = lagsBehind(parentProgress, parents);
        boolean farBehindParent = lagsBehind(parentBacklogProgress, parents);
        if (parent == null) {
            resetBaseline();
            return;
        }
        samples.addLast(new Sample(nowNanos, receivedBytes));
        while (nowNanos - samples.getFirst().nanoTime() > MAX_BASELINE_NANOS) {
            samples.removeFirst();
        }
        if (current && nowNanos - samples.getFirst().nanoTime() >= MIN_BASELINE_NANOS) {
            baselineRate = computeRate(MAX_BASELINE_NANOS);
        } else if (baselineRate > 0 && backlogged && behindParent) {
            double rate = computeRate(loop.scaleTimeout(LivenessTimeouts.MAX_STREAM_LAG.toNanos()));
            if (farBehindParent || rate < SLOW_RATE_RATIO * baselineRate) {
                suspectedSource.reportSlowStream(parent.address());
                resetBaseline();
            }
        }
    }

    private boolean lagsBehind(ProgressTracker tracker, List<Source> sources) {
        tracker.selectCurrent(sources, 0, loop.getNanoTime());
        return !tracker.isCurrent(log.getHeadSeqNo());
    }

    private double computeRate(long windowNanos) {
        long nowNanos = samples.getLast().nanoTime();
        Sample first = samples.stream()
                .filter(sample -> nowNanos - sample.nanoTime() <= windowNanos)
                .findFirst()
                .orElseThrow();
        return (double) (receivedBytes - first.receivedBytes()) / Math.max(1, nowNanos - first.nanoTime());
    }

    private void resetBaseline() {
        samples.clear();
        baselineRate = 0;
    }
}

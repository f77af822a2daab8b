package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Recorder.Gateway;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Sends bursts of one search within a tick, so that index nodes answer some from their response caches. Thread-safe. */
final class RepeatClient {
    /** Every second request of a burst is a preview. */
    private static final int BURST_SIZE = 9;

    /** Requests do not wait for each other, because the round trip to a region can exceed a tick. */
    private static final Duration SEND_INTERVAL = Duration.ofMillis(4);

    private final Recorder recorder;
    private final ReadClient readClient;
    private final AtomicLong burstCount = new AtomicLong();

    RepeatClient(Recorder recorder, ReadClient readClient) {
        this.recorder = recorder;
        this.readClient = readClient;
    }

    /** Searches {@code group} through the {@code gateways} of one region. All but the previews enter the history. */
    void sendBurst(List<Gateway> gateways, int group) {
        Read.Query query = new Read.Query(Read.Kind.SEARCH, group, 0, Read.NONE, Read.NONE);
        Read first = readClient.sendRead(gateways.getFirst(), query);
        if (!first.isAnswered()) {
            return;
        }
        long servingGeneration = first.requireLabel().generation();
        long previewGeneration =
                SnapshotClient.selectPreviewGeneration(servingGeneration, burstCount.incrementAndGet());
        Queue<Read> reads = new ConcurrentLinkedQueue<>();
        Queue<Read> previews = new ConcurrentLinkedQueue<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < BURST_SIZE; i++) {
                Gateway gateway = gateways.get(i / 2 % gateways.size());
                executor.execute(
                        i % 2 == 0
                                ? () -> reads.add(readClient.sendRead(gateway, query))
                                : () -> previews.add(readClient.sendPreview(gateway, query, previewGeneration)));
                LockSupport.parkNanos(SEND_INTERVAL.toNanos());
            }
        }
        reads.removeIf(read -> !read.isAnswered());
        previews.stream().filter(Read::isAnswered).forEach(preview -> checkPreview(preview, previewGeneration, reads));
    }

    private void checkPreview(Read preview, long generation, Queue<Read> reads) {
        Integer layout = recorder.layoutsByGeneration.get(generation);
        int mask = preview.content().layoutMask();
        boolean hasExpectedLayout = mask == 0 || (layout == null ? Integer.bitCount(mask) == 1 : mask == 1 << layout);
        recorder.findings.check(
                Promise.EXACT_PREVIEW,
                preview.requireLabel().generation() == generation && hasExpectedLayout,
                () -> preview + " has hits of the layouts " + Integer.toBinaryString(mask)
                        + " (a bit mask), expected generation " + generation + " with layout " + layout);
        reads.stream()
                .filter(read -> read.getWatermark() == preview.getWatermark())
                .findAny()
                .ifPresent(read -> recorder.findings.check(
                        Promise.EXACT_PREVIEW,
                        preview.content().documents().equals(read.content().documents()),
                        () -> preview + " has " + preview.content() + "\n    but " + read + " has " + read.content()));
    }
}

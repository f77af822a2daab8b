package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Recorder.Gateway;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** Sends writes and reads to every gateway at fixed rates, without waiting for earlier responses. */
final class Traffic {
    private static final int MAX_CONCURRENT_READS = 512;
    private static final int MAX_CONCURRENT_WRITES = 128;
    private static final int BULK_SIZE = 9;
    private static final int READS_PER_COMPARISON = 10;
    private static final int READS_PER_POINT_IN_TIME = 60;
    private static final int READS_PER_BURST = 100;
    private static final Duration PAGE_DELAY = Duration.ofMillis(700);

    /** One request in four is a bulk. */
    private static final int MEAN_WRITES_PER_REQUEST = (BULK_SIZE + 3) / 4;

    private final ScheduledExecutorService writeScheduler = Executors.newSingleThreadScheduledExecutor();
    private final ScheduledExecutorService readScheduler = Executors.newSingleThreadScheduledExecutor();
    private final ExecutorService writeExecutor = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService readExecutor = Executors.newVirtualThreadPerTaskExecutor();
    private final Workload workload;
    private final WriteClient writeClient;
    private final ReadClient readClient;
    private final SnapshotClient snapshotClient;
    private final RepeatClient repeatClient;

    /** Confined to the write scheduler's thread. */
    private final SplittableRandom random;

    Traffic(
            Workload workload,
            WriteClient writeClient,
            ReadClient readClient,
            SnapshotClient snapshotClient,
            RepeatClient repeatClient,
            long seed) {
        this.workload = workload;
        this.writeClient = writeClient;
        this.readClient = readClient;
        this.snapshotClient = snapshotClient;
        this.repeatClient = repeatClient;
        random = new SplittableRandom(seed);
    }

    /** {@code writeRate} is for all gateways together, and {@code readRate} for each. */
    void startRequests(List<Gateway> gateways, int writeRate, int readRate) {
        long secondNanos = TimeUnit.SECONDS.toNanos(1);
        long writeIntervalNanos = secondNanos * MEAN_WRITES_PER_REQUEST * gateways.size() / writeRate;
        long readIntervalNanos = secondNanos / readRate;
        for (int i = 0; i < gateways.size(); i++) {
            Gateway gateway = gateways.get(i);
            Semaphore writePermits = new Semaphore(MAX_CONCURRENT_WRITES);
            Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);
            AtomicBoolean failing = new AtomicBoolean();
            var _ = writeScheduler.scheduleWithFixedDelay(
                    () -> submitWrite(gateway, writePermits, failing),
                    writeIntervalNanos * i / gateways.size(),
                    writeIntervalNanos,
                    TimeUnit.NANOSECONDS);
            var _ = readScheduler.scheduleWithFixedDelay(
                    () -> submitTask(
                            readExecutor, readPermits, () -> readClient.sendRead(gateway, workload.createQuery())),
                    readIntervalNanos * i / gateways.size(),
                    readIntervalNanos,
                    TimeUnit.NANOSECONDS);
            startSnapshotReads(gateways, i, readIntervalNanos);
        }
    }

    /** These reads have their own permits, so that they never displace others. */
    private void startSnapshotReads(List<Gateway> gateways, int gatewayIndex, long readIntervalNanos) {
        Gateway gateway = gateways.get(gatewayIndex);
        List<Gateway> region = gateways.stream()
                .filter(other -> other.region().equals(gateway.region()))
                .toList();
        Gateway peer = region.get((region.indexOf(gateway) + 1) % region.size());
        Semaphore permits = new Semaphore(MAX_CONCURRENT_READS);
        ObjLongConsumer<Runnable> scheduler = (task, intervalNanos) -> {
            var _ = readScheduler.scheduleWithFixedDelay(
                    () -> submitTask(readExecutor, permits, task),
                    intervalNanos * gatewayIndex / gateways.size(),
                    intervalNanos,
                    TimeUnit.NANOSECONDS);
        };
        scheduler.accept(() -> snapshotClient.compareSearches(gateway), readIntervalNanos * READS_PER_COMPARISON);
        scheduler.accept(
                () -> {
                    snapshotClient.readPointInTime(gateway, peer, workload.getNewestGroup(), PAGE_DELAY);
                    snapshotClient.readScroll(gateway, peer, workload.getNewestGroup(), PAGE_DELAY);
                },
                readIntervalNanos * READS_PER_POINT_IN_TIME);
        scheduler.accept(
                () -> repeatClient.sendBurst(List.of(gateway, peer), workload.getNewestGroup()),
                readIntervalNanos * READS_PER_BURST);
    }

    /** Returns once every write has a result or has timed out. Idempotent. */
    void stopWrites() {
        writeScheduler.close();
        writeExecutor.close();
    }

    void stopReads() {
        readScheduler.close();
        readExecutor.close();
    }

    private void submitWrite(Gateway gateway, Semaphore permits, AtomicBoolean failing) {
        // Unknown outcomes use up the documents, so a gateway that produces them gets a fifth of its writes.
        if (failing.get() && random.nextInt(5) != 0) {
            return;
        }
        int draw = random.nextInt(100);
        submitTask(writeExecutor, permits, () -> {
            if (draw == 0) {
                writeClient.sendRefresh(gateway);
                return;
            }
            List<Operation> operations = Stream.generate(workload::createOperation)
                    .limit(draw <= 25 ? BULK_SIZE : 1)
                    .flatMap(Optional::stream)
                    .toList();
            if (!operations.isEmpty()) {
                List<Write> writes = operations.size() == 1
                        ? List.of(writeClient.sendSingle(gateway, operations.getFirst(), draw >= 95))
                        : writeClient.sendBulk(gateway, operations);
                writes.forEach(workload::completeWrite);
                failing.set(writes.getLast().isUnknown());
            }
        });
    }

    private static void submitTask(ExecutorService executor, Semaphore permits, Runnable task) {
        if (permits.tryAcquire()) {
            executor.execute(() -> {
                try {
                    task.run();
                } finally {
                    permits.release();
                }
            });
        }
    }
}

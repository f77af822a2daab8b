package dev.tidemark.channel.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.TestHistory;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.simulator.FaultyDisk;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
    private static final Topology TOPOLOGY = new Topology(
            "home", List.of(new NodeSpec("node", "home", List.of(Role.LOG), "127.0.0.1", 0, 0, 0, Map.of())));

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulation, TOPOLOGY);
    private final TestHistory history = new TestHistory(TOPOLOGY, 1, 1);
    private final FaultyDisk disk = new FaultyDisk(new SimulatedDisk());

    @Test
    void boundsTheDecodedSizeOfOneReadOfCompressibleBatches() {
        SegmentLog written = openLog(disk, "16mb");
        for (long seqNo = 1; seqNo <= 40; seqNo++) {
            written.append(
                    Batch.encodeRecords(List.of(new DocumentRecord.Put(seqNo, 1, "id", seqNo, new byte[1 << 20]))));
        }
        syncLog(written);

        assertReadsAtMostFiveBatchesAtOnce(written);
        assertReadsAtMostFiveBatchesAtOnce(openLog(disk, "16mb"));
    }

    private void assertReadsAtMostFiveBatchesAtOnce(SegmentLog log) {
        CompletableFuture<List<Long>> read = new CompletableFuture<>();
        log.readBatches(0, Batch::lastSeqNo, read::complete);
        simulation.runUntil(read::isDone, Duration.ofSeconds(1));
        assertThat(read.join()).startsWith(1L).hasSizeLessThanOrEqualTo(5);
        assertThat(readAll(log, 0)).hasSize(40);
    }

    @Test
    void recoversHeadCatalogAndBatchesFromRealFiles(@TempDir Path directory) {
        try (SegmentLog log = openLog(new FileDisk(directory), "16mb")) {
            appendDocuments(log, 300, 1000);
            log.append(history.addCatalog(Settings.DEFAULTS));
            log.append(history.addDocuments(3, 700_000, false));
            syncLog(log);
        }
        try (SegmentLog log = openLog(new FileDisk(directory), "16mb")) {
            assertThat(log.getHeadSeqNo()).isEqualTo(history.getHeadSeqNo());
            assertThat(log.getCheckpoint()).isEqualTo(history.getCheckpoint());
            assertReadsHistory(log, 0, history.getHeadSeqNo());
            assertReadsHistory(log, 1234, history.getHeadSeqNo());
        }
    }

    /** A directory can be opened but not read, like a file with a bad sector. */
    @Test
    void rebuildsAnUnreadableIndex(@TempDir Path directory) throws IOException {
        FileDisk fileDisk = new FileDisk(directory);
        try (SegmentLog log = openLog(fileDisk, "256kb")) {
            appendDocuments(log, 60, 100);
        }
        Path indexFile = directory.resolve(fileDisk.listFiles().getFirst() + ".index");
        Files.delete(indexFile);
        Files.createSymbolicLink(indexFile, directory);
        try (SegmentLog log = openLog(fileDisk, "256kb")) {
            assertReadsHistory(log, 0, history.getHeadSeqNo());
        }
    }

    @Property(tries = 100)
    void neverReturnsDamagedBytes(@ForAll long seed, @ForAll boolean truncated) {
        Random random = new Random(seed);
        SegmentLogTest test = new SegmentLogTest();
        test.appendDocuments(test.openLog(test.disk, "256kb"), 60, 100);
        SimulatedDisk damaged = test.disk.getDelegate().copyAfterPowerLoss(random);
        List<String> files = damaged.listFiles();
        String name = files.get(random.nextInt(files.size()));
        int position = random.nextInt((int) damaged.openFile(name).getSize());
        if (truncated) {
            damaged.openFile(name).truncate(position);
        } else {
            damaged.corruptByte(name, position);
        }

        SegmentLog log = test.openLog(damaged, "256kb");
        for (SeqNoRange range : log.listRanges()) {
            test.readAll(log, range.afterSeqNo());
        }
        test.simulation.runFor(Duration.ofSeconds(1));
        assertThat(log.listRanges()).hasSizeBetween(1, 2);
        log.listRanges().forEach(range -> test.assertReadsHistory(log, range.afterSeqNo(), range.lastSeqNo()));
    }

    @Test
    void losesNothingWhenTheDiskFillsAndRecovers() {
        SegmentLog log = openLog(disk, "1mb");
        appendDocuments(log, 10, 100);
        disk.setFull(true);
        log.append(history.addDocuments(10, 100, true));
        CompletableFuture<Void> sync = log.sync();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(sync).isNotDone();
        assertThat(log.isFailing()).isTrue();

        disk.setFull(false);
        appendDocuments(log, 10, 100);
        assertThat(sync).isCompleted();
        SegmentLog reopened = openLog(disk.getDelegate().copyAfterPowerLoss(simulation.getRandom()), "1mb");
        assertReadsHistory(reopened, 0, history.getHeadSeqNo());
    }

    @Test
    void completesASyncAfterHoursOfFailedWrites() {
        SegmentLog log = openLog(disk, "1mb");
        appendDocuments(log, 1, 100);
        disk.setFull(true);
        log.append(history.addDocuments(1, 10, true));
        CompletableFuture<Void> sync = log.sync();
        simulation.runFor(Duration.ofHours(6));
        disk.setFull(false);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(sync).isCompleted();
    }

    @Test
    void enforcesTheSizeLimitAboveTheFloorWhileWritesFail() {
        SegmentLog log = openLog(disk, "128kb");
        log.setMinRetainedSeqNo(() -> 0);
        appendDocuments(log, 400, 100);
        assertThat(disk.listSegments()).hasSizeGreaterThan(20);

        disk.setFull(true);
        log.append(history.addDocuments(1, 10, true));
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(disk.listSegments()).hasSizeBetween(6, 10);
    }

    /** Retrying one header after the other would give the first file up, after 30 s. */
    @Test
    void retriesUnreadableHeadersTogether() {
        appendDocuments(openLog(disk, "256kb"), 60, 100);
        Set<String> untriedNames = new HashSet<>(disk.listSegments());
        assertThat(untriedNames).hasSizeGreaterThan(1);
        InvocationHandler handler = (_, method, arguments) -> {
            FaultyDisk fileDisk = new FaultyDisk(disk.getDelegate());
            fileDisk.setReadFailures(_ -> untriedNames.remove((String) arguments[0]) || !untriedNames.isEmpty());
            return method.invoke(fileDisk, arguments);
        };
        Disk failing = (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);

        assertReadsHistory(openLog(failing, "256kb"), 0, history.getHeadSeqNo());
        assertThat(untriedNames).isEmpty();
    }

    @Test
    void keepsItsRecordsThroughATransientReadErrorAtTheStart() {
        appendDocuments(openLog(disk, "1mb"), 10, 100);
        AtomicInteger readCount = new AtomicInteger();
        disk.setReadFailures(position -> position > 0 && readCount.incrementAndGet() <= 2);
        SegmentLog reopened = openLog(disk, "1mb");
        assertThat(reopened.getHeadSeqNo()).isEqualTo(history.getHeadSeqNo());
        assertReadsHistory(reopened, 0, history.getHeadSeqNo());
    }

    @Test
    void readsTheCatalogOfAnEarlierPositionWithinRetention() {
        SegmentLog log = openLog(disk, "128kb");
        appendDocuments(log, 400, 100);
        simulation.runFor(Duration.ofSeconds(1));
        var retained = log.readCatalog(log.getHeadSeqNo() - 1);
        var expired = log.readCatalog(10);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(retained)
                .isCompletedWithValue(Optional.of(log.getCheckpoint().catalog()));
        assertThat(expired).isCompletedWithValue(Optional.empty());
    }

    @Test
    void recoversNoRecordThatOnlyThePageCacheHolds() {
        SegmentLog log = openLog(disk, "16mb");
        appendDocuments(log, 10, 100);
        long durableSeqNo = history.getHeadSeqNo();
        String name = disk.listSegments().getLast();
        disk.setUnwrittenTail(name, disk.openFile(name).getSize());
        appendDocuments(log, 10, 100);
        assertThat(openLog(disk, "16mb").getSyncedSeqNo()).isEqualTo(durableSeqNo);
    }

    @Test
    void enforcesRetentionOnlyBelowTheFloor() {
        SegmentLog log = openLog(disk, "128kb");
        log.setMinRetainedSeqNo(() -> 1000);
        appendDocuments(log, 400, 100);
        assertThat(log.listRanges().getFirst().afterSeqNo()).isBetween(700L, 1000L);

        log.setMinRetainedSeqNo(() -> Long.MAX_VALUE);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(disk.listSegments()).hasSizeBetween(6, 9);
        assertThat(readAll(log, 1000)).isEmpty();

        simulation.runFor(Duration.ofSeconds(61));
        assertThat(disk.listSegments()).hasSize(1);
    }

    @Test
    void resetsBetweenTicksAndStopsReadsAtTheHole() {
        SegmentLog log = openLog(disk, "1mb");
        appendDocuments(log, 5, 100);
        long holeStartSeqNo = history.getHeadSeqNo();
        List<Batch> skipped = List.of(history.addCatalog(Settings.DEFAULTS), history.addDocuments(4, 100, false));
        long holeEndSeqNo = history.getHeadSeqNo();
        log.reset(new StartPoint(holeEndSeqNo, history.getCheckpoint()));
        log.append(history.addDocuments(4, 100, false));
        syncLog(log);

        SegmentLog reopened = openLog(disk, "1mb");
        assertThat(reopened.getCheckpoint()).isEqualTo(history.getCheckpoint());
        assertThat(reopened.listRanges())
                .containsExactly(
                        new SeqNoRange(0, holeStartSeqNo), new SeqNoRange(holeEndSeqNo, history.getHeadSeqNo()));
        assertReadsHistory(reopened, 0, holeStartSeqNo);

        skipped.forEach(reopened::fillHole);
        syncLog(reopened);
        assertReadsHistory(reopened, 0, history.getHeadSeqNo());
    }

    @Test
    void syncsALargeBacklogInStepsThatEachSurviveAPowerLoss() {
        SegmentLog log = openLog(disk, "64mb");
        Map<Long, SimulatedDisk> disksBySeqNo = new TreeMap<>();
        log.setSyncListener(_ ->
                disksBySeqNo.put(log.getSyncedSeqNo(), disk.getDelegate().copyAfterPowerLoss(simulation.getRandom())));
        log.append(history.listBatches().getFirst());
        byte[] payload = Arrays.copyOf(RecordCodec.encodeRecords(List.of(), false), 256 << 10);
        IntStream.range(0, 20).forEach(_ -> log.append(history.addOpaqueBatch(payload, true)));

        syncLog(log);

        assertThat(disksBySeqNo).hasSizeGreaterThan(4).containsKey(history.getHeadSeqNo());
        disksBySeqNo.forEach((seqNo, copy) ->
                assertThat(openLog(copy, "64mb").getHeadSeqNo()).isEqualTo(seqNo));
    }

    private SegmentLog openLog(Disk logDisk, String retentionBytes) {
        network.getProcess("node").kill();
        Settings settings =
                new Settings(Map.of("channel.retention_bytes", retentionBytes, "channel.retention_time", "60s"));
        RoleContext context = network.startRole("node", Role.LOG, settings);
        return SegmentLog.open(context, logDisk, context.loop());
    }

    private void appendDocuments(SegmentLog log, int batchCount, int sourceBytes) {
        if (log.getHeadSeqNo() == 0) {
            log.append(history.listBatches().getFirst());
        }
        IntStream.range(0, batchCount).forEach(i -> log.append(history.addDocuments(10, sourceBytes, i % 3 == 0)));
        syncLog(log);
        syncLog(log);
    }

    private void syncLog(SegmentLog log) {
        assertThat(simulation.runUntil(log.sync()::isDone, Duration.ofSeconds(1)))
                .isTrue();
    }

    private List<Batch> readAll(SegmentLog log, long afterSeqNo) {
        List<Batch> batches = new ArrayList<>();
        while (true) {
            CompletableFuture<List<Batch>> read = new CompletableFuture<>();
            log.readBatches(
                    batches.isEmpty() ? afterSeqNo : batches.getLast().lastSeqNo(),
                    Function.identity(),
                    read::complete);
            simulation.runUntil(read::isDone, Duration.ofSeconds(1));
            if (!batches.addAll(read.join())) {
                return batches;
            }
        }
    }

    private void assertReadsHistory(SegmentLog log, long afterSeqNo, long lastSeqNo) {
        List<Batch> expected = history.listBatches().stream()
                .filter(batch -> batch.lastSeqNo() > afterSeqNo && batch.lastSeqNo() <= lastSeqNo)
                .toList();
        assertThat(Arrays.equals(
                        SegmentCodec.encodeBatches(readAll(log, afterSeqNo)), SegmentCodec.encodeBatches(expected)))
                .as("the batches after seqNo %d through %d", afterSeqNo, lastSeqNo)
                .isTrue();
    }
}

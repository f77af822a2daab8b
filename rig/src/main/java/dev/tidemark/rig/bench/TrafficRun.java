package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.rig.bench.Measurements.Window;
import dev.tidemark.rig.bench.ProcessGroup.ClockSample;
import dev.tidemark.rig.bench.RunEvents.Event;
import dev.tidemark.rig.workload.SearchGenerator;
import dev.tidemark.rig.workload.SearchMix;
import dev.tidemark.rig.workload.Seeds;
import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The timed part of a benchmark in one process: traffic, probes and events, then the lag of every write. */
final class TrafficRun {
    private static final int PROGRESS_INTERVAL_SECONDS = 5;
    private static final int MAX_SEARCH_RATE_PER_THREAD = 20_000;
    private static final long READ_STREAM = 20;

    /** {@code catchUpNanos} is -1 without an outage, and if the region did not catch up. */
    record Outcome(long clockErrorNanos, long catchUpNanos, long maxWriteGapMillis) {}

    private final BenchContext context;
    private final BenchOptions options;
    private final Recorder recorder;
    private final @Nullable WriteLoad writeLoad;
    private final List<LagProbe> probes = new ArrayList<>();
    private final List<Event> tasks = new ArrayList<>();

    TrafficRun(BenchContext context, Recorder recorder, @Nullable WriteLoad writeLoad) {
        this.context = context;
        this.options = context.options();
        this.recorder = recorder;
        this.writeLoad = writeLoad;
    }

    Outcome run(SearchGenerator queries, List<Event> events) throws IOException, InterruptedException {
        // Probes have an I/O thread of their own, so that parsing other responses does not delay their timestamps.
        try (RestClient probeClient = new RestClient(1, context.client().getCredentials());
                ResponseChecker checker = new ResponseChecker(context.listings(), writeLoad, recorder.checks())) {
            for (String region : context.targets().getRegions()) {
                addRegionTasks(region, queries, checker, probeClient);
            }
            addProcessTasks(events);
            probes.forEach(LagProbe::start);
            ParallelTasks.runAll(
                    tasks.size(), tasks.size(), index -> tasks.get(index).run(recorder));
            long ownSeqNo = writeLoad == null ? 0 : writeLoad.getHistory().getMaxSeqNo();
            long maxSeqNo = context.group().exchangeValues(ownSeqNo, Long.class).stream()
                    .reduce(0L, Math::max);
            long deadlineNanos = System.nanoTime() + options.settleTimeout.toNanos();
            List<LagProbe.Log> logs = new ArrayList<>();
            for (LagProbe probe : probes) {
                logs.add(probe.finishProbing(maxSeqNo, deadlineNanos));
            }
            checker.getPendingChecks().awaitAll();
            return analyzeLag(logs);
        } finally {
            probes.forEach(LagProbe::cancel);
        }
    }

    private void addRegionTasks(
            String region, SearchGenerator queries, ResponseChecker checker, RestClient probeClient) {
        Assignment assignment = context.assignment();
        RegionMonitor monitor = new RegionMonitor(region, recorder, options);
        ReadLoad reads = new ReadLoad(
                monitor,
                context.openRegion(region),
                context.getIndex(),
                queries,
                SearchMix.createForWorkload(options.workload, false),
                checker,
                recorder);
        SplittableRandom searchRandom =
                Seeds.createRandom(assignment.trafficSeed(), READ_STREAM, options.processIndex, region.hashCode());
        SplittableRandom sampleRandom = searchRandom.split();
        Double searchRate = assignment.searchRates().get(region);
        if (searchRate != null) {
            LoadClient client = context.openLoadClient(region, recorder, "search");
            // Independent Poisson processes add up to one.
            int threadCount = (int) Math.ceil(searchRate / MAX_SEARCH_RATE_PER_THREAD);
            for (int thread = 1; thread <= threadCount; thread++) {
                SplittableRandom random = thread == threadCount ? searchRandom : searchRandom.split();
                tasks.add(_ -> reads.runSearches(
                        client,
                        searchRate / threadCount,
                        SearchPhase.parsePhases(options),
                        options.checkRatio,
                        random));
            }
        }
        if (options.skipProbes) {
            return;
        }
        WriteLoad writes = writeLoad;
        RestTarget probeTarget = probeClient.openTarget(context.targets().getGateways(region));
        if (options.openSearch) {
            if (writes != null) {
                tasks.add(_ -> new CreateLagProbe(writes, recorder).run(monitor, probeTarget, context.getIndex()));
            }
            return;
        }
        if (assignment.probedRegions().contains(region)) {
            probes.add(new LagProbe(
                    monitor,
                    probeTarget,
                    context.getIndex(),
                    recorder,
                    new TickSampler(context.openRegion(region), recorder.clock())));
        }
        // A writer on another machine cannot reach a region during its outage.
        boolean reachable = options.processCount == 1
                || options.outageAt == null
                || !region.equals(context.targets().resolveRegion(options.outageRegion));
        if (writes != null && reachable) {
            tasks.add(_ -> reads.runWriteSamples(writes, sampleRandom));
            if (searchRate == null && assignment.searchedRegions().contains(region)) {
                tasks.add(_ -> reads.runCheckedSearches(searchRandom));
            }
        }
    }

    private void addProcessTasks(List<Event> events) {
        WriteLoad writes = writeLoad;
        if (writes != null) {
            tasks.add(_ -> writes.run(context.openLoadClient(context.targets().home(), recorder, "write"), recorder));
            writes.findIncrements()
                    .ifPresent(increments -> tasks.add(_ -> increments.runIncrements(
                            context.openLoadClient(context.targets().home(), recorder, "increment"), recorder)));
        }
        tasks.add(_ -> new ResourceSampler(recorder).runCpuSampling(options));
        if (options.processIndex == 0 && !options.openSearch && !options.skipProbes) {
            tasks.add(_ -> new ResourceSampler(recorder).runWanSampling(context.openHome()));
        }
        tasks.add(_ -> logProgress());
        for (Event event : events) {
            tasks.add(_ -> {
                try {
                    event.run(recorder);
                } catch (IOException | IllegalStateException e) {
                    recorder.checks().reportViolation(Check.EVENT, String.valueOf(e.getMessage()));
                }
            });
        }
    }

    private void logProgress() throws InterruptedException {
        Measurements measurements = recorder.measurements();
        int step = PROGRESS_INTERVAL_SECONDS;
        long loggedFailureCount = 0;
        for (int second = step; second < recorder.clock().getTotalDuration().toSeconds(); second += step) {
            // One second later, most requests of the window have their response.
            recorder.clock().sleepUntil(TimeUnit.SECONDS.toNanos(second + 1L));
            Window window = new Window(second - step, second);
            // A timeout is recorded at its request's scheduled time, which is several windows earlier.
            long failureCount = measurements
                    .sumPrefix(Series.FAILURE, new Window(0, second))
                    .getTotalCount();
            context.log()
                    .accept("%5d s: %,d writes/s, %,d searches/s, %,d failed, highest lag_ms %,d, %,d violations"
                            .formatted(
                                    second - options.warmUp.toSeconds(),
                                    measurements.sumSeries(Series.WRITE, window).getTotalCount() / step,
                                    measurements
                                                    .sumPrefix(Series.SEARCH, window)
                                                    .getTotalCount()
                                            / step,
                                    failureCount - loggedFailureCount,
                                    measurements
                                                    .sumPrefix(Series.REPORTED_LAG, window)
                                                    .getMaxValue()
                                            / 1000,
                                    recorder.checks().getViolationCount()));
            loggedFailureCount = failureCount;
        }
    }

    /** Probe logs travel on process 0's clock; each writer converts them to its own. */
    private Outcome analyzeLag(List<LagProbe.Log> ownLogs) throws IOException {
        RunClock clock = recorder.clock();
        ClockSample lastSample = context.group().sampleClock();
        long errorNanos = Math.max(clock.firstSample().errorNanos(), lastSample.errorNanos());
        LagProbe.Log[] sharedLogs = ownLogs.stream()
                .map(log -> log.shiftTimes(time -> clock.getDriftNanos(time, lastSample), errorNanos))
                .toArray(LagProbe.Log[]::new);
        List<LagProbe.Log> logs = context.group().exchangeValues(sharedLogs, LagProbe.Log[].class).stream()
                .flatMap(Arrays::stream)
                .map(log -> log.shiftTimes(time -> -clock.getDriftNanos(time, lastSample), errorNanos))
                .toList();
        AtomicLong catchUpNanos = new AtomicLong(-1);
        WriteLoad writes = writeLoad;
        if (writes != null && !logs.isEmpty()) {
            LagAnalysis analysis = new LagAnalysis(writes.getHistory(), recorder, options.maxLag);
            LagProbe.Log homeLog = logs.stream()
                    .filter(log -> log.region().equals(context.targets().home()))
                    .findFirst()
                    .orElseThrow();
            ParallelTasks.runAll(logs.size(), logs.size(), index -> {
                analysis.analyzeRegion(logs.get(index), getOutage()).ifPresent(catchUpNanos::set);
                LagStages.recordStages(
                        writes.getHistory(),
                        writes.getWritesPerSecond(),
                        homeLog,
                        logs.get(index),
                        recorder.measurements());
            });
        }
        return new Outcome(
                errorNanos,
                catchUpNanos.get(),
                writes == null ? 0 : writes.getHistory().findMaxGapMillis(options.warmUp, clock.getTotalDuration()));
    }

    private LagAnalysis.@Nullable Outage getOutage() {
        Duration outageAt = options.outageAt;
        RunClock clock = recorder.clock();
        return outageAt == null
                ? null
                : new LagAnalysis.Outage(
                        context.targets().resolveRegion(options.outageRegion),
                        clock.toRunTime(outageAt),
                        clock.toRunTime(outageAt.plus(options.outageDuration)));
    }
}

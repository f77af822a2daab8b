package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.rig.workload.ListingGenerator;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.ListingLoader;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.SearchGenerator;
import dev.tidemark.rig.workload.Seeds;
import dev.tidemark.rig.workload.WriteEncoder;
import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One bench process from start to end: load, traffic, final comparison and report. */
public final class Benchmark {
    private static final long WRITE_STREAM = 10;
    private static final int MAX_IO_THREADS = 8;

    record ProcessResult(
            List<Measurements.EncodedHistogram> histograms, List<Checks.Summary> checks, TrafficRun.Outcome outcome) {}

    private final BenchContext context;
    private final BenchOptions options;
    private final Checks checks = new Checks();

    private Benchmark(BenchContext context) {
        this.context = context;
        this.options = context.options();
    }

    /** Prints the report to {@code output} and progress to {@code log}. Returns false if any check failed. */
    public static boolean run(BenchOptions options, PrintWriter output, Consumer<String> log)
            throws IOException, InterruptedException {
        Report report = runBenchmark(options, log);
        report.printReport(output);
        return report.getViolationCount() == 0;
    }

    static Report runBenchmark(BenchOptions options, Consumer<String> log) throws IOException, InterruptedException {
        options.validateOptions();
        Stream.of(options.csvFile, options.stateFile).forEach(Benchmark::requireParentDirectory);
        Targets targets = Targets.resolveTargets(options);
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_IO_THREADS);

        try (RestClient client = new RestClient(threadCount, options.loadCredentials());
                ProcessGroup group = ProcessGroup.joinGroup(options)) {
            Assignment assignment = Assignment.negotiateAssignment(options, targets, group);
            ListingGenerator listings = new ListingGenerator(options.seed, options.listingCount, options.hasViews());
            return new Benchmark(new BenchContext(options, targets, group, assignment, client, listings, log))
                    .runPhases();
        }
    }

    private static void requireParentDirectory(@Nullable Path file) {
        Path directory = file == null ? null : file.toAbsolutePath().getParent();
        BenchOptions.checkOption(
                directory == null || Files.isDirectory(directory), "directory " + directory + " does not exist");
    }

    private Report runPhases() throws IOException, InterruptedException {
        RunEvents events = new RunEvents(context);
        if (options.processIndex == 0 && !options.skipLoad) {
            createIndex(context.getIndex(), "--skip-load, --replace-index");
        }
        context.group().awaitBarrier();
        long loadStartNanos = System.nanoTime();
        if (options.processIndex == 0 && options.generatedStore && !options.skipLoad) {
            GeneratedLoad.backfillIndex(context);
        }
        PartitionState state = prepareListings();
        Report report = new Report(context, (System.nanoTime() - loadStartNanos) / 1e9);
        if (options.loadOnly) {
            return report;
        }
        WriteLoad writeLoad = state == null
                ? null
                : new WriteLoad(
                        createEncoder(state.partition()),
                        state,
                        options,
                        Seeds.createRandom(
                                context.assignment().trafficSeed(),
                                WRITE_STREAM,
                                state.partition().index()));
        SearchGenerator queries = new SearchGenerator(context.listings());
        List<RunEvents.Event> runEvents = new ArrayList<>(events.getEvents());
        boolean runsBatchJob = options.processIndex == 0 && options.batchWriterCount > 0;
        if (runsBatchJob) {
            createIndex(context.getBatchIndex(), "--replace-index");
            runEvents.add(new BatchJob(context)::runWriters);
        }
        RunClock clock = RunClock.agreeOnStart(context.group(), options);
        Recorder recorder = new Recorder(clock, new Measurements(), checks, options.allowsFailures());
        context.log()
                .accept("warming up for " + options.warmUp.toSeconds() + " s, then measuring for "
                        + options.duration.toSeconds() + " s");
        TrafficRun.Outcome outcome;
        UnknownWrites unknownWrites;
        try (var _ = new ExitDeferral()) {
            outcome = runTraffic(recorder, writeLoad, queries, runEvents);
            unknownWrites = writeLoad == null ? null : resolveFinalState(writeLoad.getHistory());
        }
        compareFinalState(
                unknownWrites == null ? new PartitionState[0] : new PartitionState[] {unknownWrites.getState()});
        if (unknownWrites != null && !unknownWrites.isEmpty() && checks.getViolationCount() > 0) {
            logLateWrites(unknownWrites);
        }
        if (runsBatchJob) {
            deleteAndPurgeIndex(context.openHome(), context.getBatchIndex().getPath(""));
        }

        Measurements allMeasurements = new Measurements();
        Checks allChecks = new Checks();
        List<ProcessResult> results = context.group()
                .exchangeValues(
                        new ProcessResult(recorder.measurements().encodeAll(), checks.getSummaries(), outcome),
                        ProcessResult.class);
        for (ProcessResult result : results) {
            allMeasurements.mergeAll(result.histograms());
            allChecks.mergeAll(result.checks());
        }
        report.addTraffic(allMeasurements);
        report.addEvents(
                allMeasurements,
                events.getRebuildSecondsByRegion(),
                results.stream().map(ProcessResult::outcome).toList());
        report.addChecks(allChecks);
        if (options.csvFile != null) {
            TimeSeriesFile.writeFile(
                    options.csvFile,
                    allMeasurements,
                    clock,
                    context.targets().getRegions(),
                    options.clientOptions.clientTimeout);
        }
        return report;
    }

    /** Saves the state also if the run ends early, since the next run would otherwise have to load the index again. */
    private TrafficRun.Outcome runTraffic(
            Recorder recorder, @Nullable WriteLoad writeLoad, SearchGenerator queries, List<RunEvents.Event> events)
            throws IOException, InterruptedException {
        try {
            return new TrafficRun(context, recorder, writeLoad).run(queries, events);
        } catch (IOException | InterruptedException e) {
            if (writeLoad != null && options.stateFile != null) {
                Thread.interrupted();
                writeLoad.awaitOutcomes();
                resolveFinalState(writeLoad.getHistory());
                context.log().accept("the run ended early; its state is in " + options.stateFile);
            }
            throw e;
        }
    }

    /** Returns once every region holds all listings. The result is null in a process that does not write. */
    private @Nullable PartitionState prepareListings() throws IOException {
        Partition partition = context.assignment().partition();
        PartitionState state =
                partition == null ? null : options.skipLoad ? restoreState(partition) : loadListings(partition);
        long ownCount = state == null ? 0 : state.countLiveListings();
        long liveCount =
                context.group().exchangeValues(ownCount, Long.class).stream().reduce(0L, Long::sum);
        for (String region : context.assignment().probedRegions()) {
            ListingLoader.awaitListingCount(
                    context.getIndex(), context.openRegion(region), liveCount, options.settleTimeout);
        }
        context.group().awaitBarrier();
        return state;
    }

    private void createIndex(ListingIndex index, String suggestedFlags) throws IOException {
        RestTarget home = context.openHome();
        String path = index.getPath("");
        RestResponse existing = home.executeWithRetries(RestRequest.create("GET", path), options.settleTimeout);
        if (existing.status() != 404) {
            existing.requireJson();
            BenchOptions.checkOption(
                    options.replaceIndex,
                    "index [" + index.name() + "] exists; pass " + suggestedFlags + " or another --index");
            deleteAndPurgeIndex(home, path);
        }
        home.execute(index.createIndexRequest(options.shardCount, options.replicaCount, options.indexSettings))
                .requireJson();
    }

    /** Purges only the index that it has deleted. The purge gets 404 if home has not retained it, and 400 from a server without that endpoint. */
    private static void deleteAndPurgeIndex(RestTarget home, String path) throws IOException {
        String uuid = home.execute(RestRequest.create("GET", "/_cat/indices" + path + "?format=json"))
                .requireJson()
                .requiredAt("/0/uuid")
                .asString();
        home.execute(RestRequest.create("DELETE", path)).requireJson();
        RestResponse purge =
                home.execute(RestRequest.create("DELETE", "/_deleted_indices/" + RestRequest.encodeSegment(uuid)));
        if (purge.status() != 404 && purge.status() != 400) {
            purge.requireJson();
        }
    }

    private PartitionState loadListings(Partition partition) throws IOException {
        if (!options.generatedStore) {
            ListingLoader.loadListings(
                    createEncoder(partition), context.openHome(), options.settleTimeout, context.log());
        }
        PartitionState state = PartitionState.createLoaded(options.seed, options.listingCount, partition);
        saveState(state);
        return state;
    }

    private PartitionState restoreState(Partition partition) throws IOException {
        PartitionState state = options.stateFile == null
                ? PartitionState.createLoaded(options.seed, options.listingCount, partition)
                : PartitionState.readFile(options.stateFile, options.seed, options.listingCount, partition);
        // The first page holds the most frequently written listings, so any unrecorded run shows there.
        Checks sampleChecks = new Checks();
        context.createComparison(context.targets().home(), sampleChecks).compareListings(state, Double.MIN_NORMAL);
        BenchOptions.checkOption(
                sampleChecks.getViolationCount() == 0,
                "index [" + options.indexName
                        + "] is not in the state that --seed, --listings and --state describe; after a run that wrote, --skip-load needs that run's --state file"
                        + "; --increment-rate must be given both to the load and to each run, or to none");
        return state;
    }

    private void saveState(PartitionState state) throws IOException {
        if (options.stateFile != null) {
            state.writeFile(options.stateFile);
        }
    }

    private WriteEncoder createEncoder(Partition partition) {
        return new WriteEncoder(context.listings(), context.getIndex(), partition, options.hasViews());
    }

    /** Each region is compared by the process that probes it, so that no listing crosses the WAN. */
    private void compareFinalState(PartitionState[] ownStates) throws IOException {
        List<PartitionState> states = context.group().exchangeValues(ownStates, PartitionState[].class).stream()
                .flatMap(Arrays::stream)
                .toList();
        long liveCount =
                states.stream().mapToLong(PartitionState::countLiveListings).sum();
        List<String> regions = context.assignment().probedRegions();
        context.log().accept("comparing %,d listings in %s".formatted(liveCount, regions));
        ParallelTasks.runAll(regions.size(), regions.size(), index -> {
            StateComparison comparison = context.createComparison(regions.get(index), checks);
            try {
                comparison.refreshRegion();
                comparison.compareCount(liveCount);
                for (PartitionState state : states) {
                    comparison.compareListings(state, options.compareRatio);
                }
            } catch (IOException e) {
                checks.reportViolation(
                        Check.FINAL_STATE, "cannot compare " + regions.get(index) + ": " + e.getMessage());
            }
        });
    }

    private UnknownWrites resolveFinalState(WriteHistory history) throws IOException {
        UnknownWrites unknownWrites = new UnknownWrites(history);
        StateComparison home = context.createComparison(context.targets().home(), checks);
        try {
            home.resolveUnknownWrites(unknownWrites, context.log());
        } catch (IOException e) {
            checks.reportViolation(Check.FINAL_STATE, "cannot resolve writes of unknown outcome: " + e.getMessage());
        }
        saveState(unknownWrites.getState());
        return unknownWrites;
    }

    /** Tells a write that took effect during the comparison from a wrong state. The violations stand in both cases. */
    private void logLateWrites(UnknownWrites unknownWrites) {
        try {
            int changedCount = context.createComparison(context.targets().home(), new Checks())
                    .readUnknownWrites(unknownWrites);
            context.log()
                    .accept("writes of unknown outcome changed %,d listings during the comparison"
                            .formatted(changedCount));
        } catch (IOException e) {
            context.log().accept("cannot read the listings with writes of unknown outcome again: " + e.getMessage());
        }
    }
}

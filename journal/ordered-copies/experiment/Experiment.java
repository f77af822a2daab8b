import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies ticks in real time beside two searching threads, and then checks a sample of their answers by brute force.
 *
 * <p>Arguments: design (masked, or any name for the columns on the class path), millions of rows, thousands of price
 * changes per second, thousands of increments per second, zipf or uniform, measured seconds, seed. With
 * {@code -Dpinned=true}, the first measured tick stays open as a point in time. See ../../ordered-copies.md for the output.
 */
final class Experiment {
    private static final int HELD_TICK_COUNT = 40;
    private static final int WARM_UP_TICK_COUNT = 120;
    private static final int SEARCHES_PER_TURN = 50;
    private static final int SAMPLE_COUNT = 400;
    private static final long TICK_NANOS = 1_000_000_000 / Workload.TICKS_PER_SECOND;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** What a search reads. Each searching thread takes these in turns, so that noise affects them alike. */
    private enum Target {
        /** A second instance of the design, which receives no writes. */
        CONTROL,
        NEWEST,
        TWO_BEHIND,
        OLDEST_HELD,
        PINNED
    }

    private record HeldTick(int number, Design.Snapshot snapshot) {}

    private record Sample(int tickNumber, Query query, Query.Answer answer) {}

    private final AtomicReferenceArray<HeldTick> heldTicks = new AtomicReferenceArray<>(HELD_TICK_COUNT);
    private volatile int newestNumber = -1;
    private volatile HeldTick pinnedTick;
    private volatile boolean stopped;
    private List<Workload.Tick> ticks;
    private List<Query> queries;
    private Design.Snapshot control;

    void main(String[] arguments) throws Exception {
        int rowCount = (int) (Double.parseDouble(arguments[1]) * 1e6);
        int measuredTickCount = Integer.parseInt(arguments[5]) * Workload.TICKS_PER_SECOND;
        long seed = Long.parseLong(arguments[6]);
        Workload workload = new Workload(
                rowCount,
                1000 * Integer.parseInt(arguments[2]),
                1000 * Integer.parseInt(arguments[3]),
                arguments[4].equals("zipf"),
                seed);
        ticks = Stream.generate(workload::generateTick)
                .limit(WARM_UP_TICK_COUNT + measuredTickCount)
                .toList();
        SplittableRandom random = new SplittableRandom(seed);
        queries = Stream.generate(() -> Query.generateQuery(random, rowCount))
                .limit(4001)
                .toList();
        Supplier<Design> factory = () -> arguments[0].equals("masked")
                ? new MaskedDesign(workload.initialListings)
                : new VersionedDesign(workload.initialListings);
        long emptyBytes = measureMemory();
        CompletableFuture<Design> controlDesign = CompletableFuture.supplyAsync(factory);
        long buildStartNanos = THREADS.getCurrentThreadCpuTime();
        Design design = factory.get();
        double buildSeconds = (THREADS.getCurrentThreadCpuTime() - buildStartNanos) / 1e9;
        control = controlDesign.join().getSnapshot();
        long initialBytes = (measureMemory() - emptyBytes) / 2;

        List<Reader> readers = List.of(new Reader(0), new Reader(queries.size() / 2));
        List<CompletableFuture<Void>> searches = readers.stream()
                .map(reader ->
                        CompletableFuture.runAsync(reader, Thread.ofPlatform().daemon()::start))
                .toList();
        ApplyCost cost = applyTicks(design);
        stopped = true;
        searches.forEach(CompletableFuture::join);
        double backgroundNanos =
                design.finishBackgroundNanos() * ticks.getLast().docIds().length * measuredTickCount;
        long finalBytes = measureMemory() - emptyBytes - initialBytes;
        Reference.reachabilityFence(controlDesign);

        List<Sample> samples =
                readers.stream().flatMap(reader -> reader.samples.stream()).toList();
        long wrongCount = countWrongAnswers(samples, workload.initialListings);
        double updateCount = (double) workload.updatesPerTick * measuredTickCount;
        for (Query.Kind kind : Query.Kind.values()) {
            System.out.printf("  %s %s%n", kind, formatSearchCosts(readers, List.of(kind)));
        }
        System.out.printf(
                "%s u=%.2f+%.2f+%.2f t=%.1f/%.0f s=%s m=%d/%d b=%.1f %s w=%d/%d%n",
                String.join(" ", Arrays.copyOf(arguments, 5)),
                cost.cpuNanos / updateCount / 1e3,
                backgroundNanos / updateCount / 1e3,
                cost.collectorNanos / updateCount / 1e3,
                cost.sortedTickNanos[measuredTickCount / 2] / 1e6,
                cost.sortedTickNanos[measuredTickCount - 1] / 1e6,
                formatSearchCosts(readers, List.of(Query.Kind.values())),
                initialBytes / rowCount,
                finalBytes / rowCount,
                buildSeconds,
                design.describeState(),
                wrongCount,
                samples.size());
        System.exit(wrongCount == 0 ? 0 : 1);
    }

    private record ApplyCost(long cpuNanos, long collectorNanos, long[] sortedTickNanos) {}

    private ApplyCost applyTicks(Design design) throws IOException {
        long[] tickNanos = new long[ticks.size()];
        long startCpuNanos = 0;
        long startCollectorNanos = 0;
        long startNanos = System.nanoTime();
        for (int number = 0; number < ticks.size(); number++) {
            LockSupport.parkNanos(startNanos + number * TICK_NANOS - System.nanoTime());
            if (number == WARM_UP_TICK_COUNT) {
                pinnedTick = Boolean.getBoolean("pinned") ? heldTicks.get(newestNumber % HELD_TICK_COUNT) : null;
                startCollectorNanos = readCollectorNanos();
                startCpuNanos = THREADS.getCurrentThreadCpuTime();
            }
            long tickStartNanos = System.nanoTime();
            design.applyTick(ticks.get(number));
            heldTicks.set(number % HELD_TICK_COUNT, new HeldTick(number, design.getSnapshot()));
            newestNumber = number;
            tickNanos[number] = System.nanoTime() - tickStartNanos;
        }
        return new ApplyCost(
                THREADS.getCurrentThreadCpuTime() - startCpuNanos,
                readCollectorNanos() - startCollectorNanos,
                Arrays.stream(tickNanos).skip(WARM_UP_TICK_COUNT).sorted().toArray());
    }

    /** Returns the CPU time of G1's threads. */
    private static long readCollectorNanos() throws IOException {
        long nanos = 0;
        try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
            for (Path task : tasks.toList()) {
                try {
                    if (Files.readString(task.resolve("comm")).matches("(?s)(GC Thread|G1 ).*")) {
                        nanos += Long.parseLong(
                                Files.readString(task.resolve("schedstat")).split(" ")[0]);
                    }
                } catch (NoSuchFileException e) {
                    if (Files.exists(task)) {
                        throw e;
                    }
                }
            }
        }
        return nanos;
    }

    private static long measureMemory() {
        long nativeBytes = AnonymousMemory.estimateResidentBytes();
        System.gc();
        return nativeBytes
                + ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private long countWrongAnswers(List<Sample> samples, Listings model) {
        Map<Integer, List<Sample>> samplesByTick = samples.stream().collect(Collectors.groupingBy(Sample::tickNumber));
        long wrongCount = 0;
        for (int number = 0; number < ticks.size(); number++) {
            Workload.Tick tick = ticks.get(number);
            for (int i = 0; i < tick.docIds().length; i++) {
                model.setCode(tick.docIds()[i], tick.fields()[i], tick.codes()[i]);
            }
            wrongCount += samplesByTick.getOrDefault(number, List.of()).parallelStream()
                    .filter(sample ->
                            !sample.answer.matchesAnswer(sample.query.computeByBruteForce(model, tick.escapedPrices())))
                    .count();
        }
        return wrongCount;
    }

    /** Returns the control's microseconds per search, and then each other target's ratio to that. */
    private String formatSearchCosts(List<Reader> readers, List<Query.Kind> kinds) {
        double[] micros = new double[pinnedTick == null ? Target.PINNED.ordinal() : Target.values().length];
        int queryCount = 0;
        for (int index = 0; index < queries.size(); index++) {
            double[] means = new double[micros.length];
            for (int target = 0; target < means.length; target++) {
                long nanos = 0;
                long count = 0;
                for (Reader reader : readers) {
                    nanos += reader.cpuNanos[target][index];
                    count += reader.searchCounts[target][index];
                }
                means[target] = nanos / 1e3 / count;
            }
            // Only a query that every target has executed counts, and each counts once.
            if (kinds.contains(queries.get(index).kind())
                    && Arrays.stream(means).allMatch(Double::isFinite)) {
                Arrays.setAll(micros, target -> micros[target] + means[target]);
                queryCount++;
            }
        }
        return "%.0f:".formatted(micros[0] / queryCount)
                + Arrays.stream(micros)
                        .skip(1)
                        .mapToObj(sum -> "%.2f".formatted(sum / micros[0]))
                        .collect(Collectors.joining("/"));
    }

    private final class Reader implements Runnable {
        final List<Sample> samples = new ArrayList<>();
        final long[][] cpuNanos = new long[Target.values().length][queries.size()];
        final int[][] searchCounts = new int[Target.values().length][queries.size()];

        private final Search search = new Search();
        private final int[] queryIndexes = new int[Target.values().length];
        private final long[] nextSampleNanos = new long[Target.values().length];

        /** The targets are far apart in the list of queries, so that none finds another's rows in the cache. */
        Reader(int startIndex) {
            Arrays.setAll(queryIndexes, target -> startIndex + target * queries.size() / 10);
            Arrays.fill(nextSampleNanos, System.nanoTime());
        }

        @Override
        public void run() {
            while (!stopped) {
                for (Target target : Target.values()) {
                    for (int i = 0; i < SEARCHES_PER_TURN; i++) {
                        executeSearch(target);
                    }
                }
            }
        }

        private void executeSearch(Target target) {
            int newest = newestNumber;
            HeldTick tick = switch (target) {
                case CONTROL -> new HeldTick(Math.max(0, newest), control);
                case NEWEST -> findHeldTick(newest);
                case TWO_BEHIND -> findHeldTick(newest - 2);
                case OLDEST_HELD -> findHeldTick(newest - HELD_TICK_COUNT + 1);
                case PINNED -> pinnedTick;
            };
            if (tick == null) {
                return;
            }
            int index = queryIndexes[target.ordinal()]++ % queries.size();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            Query.Answer answer = search.executeQuery(
                    queries.get(index), tick.snapshot, ticks.get(tick.number).escapedPrices());
            if (newest >= WARM_UP_TICK_COUNT) {
                cpuNanos[target.ordinal()][index] += THREADS.getCurrentThreadCpuTime() - startNanos;
                searchCounts[target.ordinal()][index]++;
            }
            // A search during which a tick was published is the likeliest to be wrong, so it is sampled earlier.
            long intervalNanos = 6 * ticks.size() * TICK_NANOS / SAMPLE_COUNT;
            long nowNanos = System.nanoTime() + (newest == newestNumber ? 0 : intervalNanos);
            if (target != Target.CONTROL && nowNanos > nextSampleNanos[target.ordinal()]) {
                nextSampleNanos[target.ordinal()] += intervalNanos;
                samples.add(new Sample(tick.number, queries.get(index), answer));
            }
        }

        private HeldTick findHeldTick(int number) {
            return heldTicks.get(Math.max(0, number) % HELD_TICK_COUNT);
        }
    }
}

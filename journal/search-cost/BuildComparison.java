import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.ToIntFunction;

/**
 * Runs NodeHarness.java of one or more builds in one JVM, alternating every 250 calls. The argument is a file from
 * ../batch-executor/SearchFile.java. Each line of the standard input starts a measurement: the builds' directories, separated
 * by commas; a pattern of class names; and the number of calls in each of three rounds. A build's directory has its own
 * shards/, and its jars and this directory's classes in lib/.
 */
public final class BuildComparison {
    static final int CALLS_PER_TURN = 250;

    /** A node's other threads replace the L2 cache's content between two batches of calls. */
    static final int CALLS_PER_EVICTION = 5;

    static final long[] EVICTION_BUFFER = new long[1 << 18];

    public static void main(String[] arguments) throws Exception {
        Map<String, ToIntFunction<byte[]>> harnesses = new HashMap<>();
        for (Scanner input = new Scanner(System.in); input.hasNext(); ) {
            List<ToIntFunction<byte[]>> builds = new ArrayList<>();
            for (String directory : input.next().split(",")) {
                if (!harnesses.containsKey(directory)) {
                    harnesses.put(directory, openHarness(Path.of(directory)));
                }
                builds.add(harnesses.get(directory));
            }
            String pattern = input.next();
            List<String[]> searches = new ArrayList<>(Files.readAllLines(Path.of(arguments[0])).stream()
                    .map(line -> line.split("\t")).filter(parts -> parts[0].matches(pattern)).toList());
            Collections.shuffle(searches, new Random(1));
            measureSearches(builds, searches, input.nextInt());
        }
        System.exit(0);
    }

    @SuppressWarnings("unchecked")
    static ToIntFunction<byte[]> openHarness(Path directory) throws Exception {
        List<URL> classPath = new ArrayList<>();
        for (Path entry : Files.list(directory.resolve("lib")).toList()) {
            classPath.add(entry.toUri().toURL());
        }
        ClassLoader loader = new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        Thread.currentThread().setContextClassLoader(loader);
        return (ToIntFunction<byte[]>) loader.loadClass("dev.tidemark.index.search.NodeHarness")
                .getConstructor(Path.class).newInstance(directory.resolve("shards"));
    }

    /** Prints, by class and build, the CPU µs of each round, the allocated kB and a checksum of the hits. */
    static void measureSearches(List<ToIntFunction<byte[]>> builds, List<String[]> searches, int callCount) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        // By class, build and round: calls, nanoseconds, bytes and checksum.
        Map<String, long[][][]> sums = new TreeMap<>();
        for (int first = 0; first < 3 * callCount; first += CALLS_PER_TURN) {
            for (int build = 0; build < builds.size(); build++) {
                for (int call = first; call < first + CALLS_PER_TURN; call++) {
                    for (int i = 0; call % CALLS_PER_EVICTION == 0 && i < EVICTION_BUFFER.length; i += 8) {
                        EVICTION_BUFFER[i]++;
                    }
                    // The builds share the files' pages, so each starts elsewhere in the round.
                    String[] search = searches.get((call + build * callCount / builds.size()) % callCount % searches.size());
                    byte[] body = search[1].getBytes(UTF_8);
                    long startBytes = threads.getCurrentThreadAllocatedBytes(), startNanos = threads.getCurrentThreadCpuTime();
                    int checksum = builds.get(build).applyAsInt(body);
                    long[] values = {1, threads.getCurrentThreadCpuTime() - startNanos, threads.getCurrentThreadAllocatedBytes() - startBytes, checksum};
                    for (String name : List.of(search[0], search[0].split("/")[0])) {
                        long[] sum = sums.computeIfAbsent(name, _ -> new long[builds.size()][3][4])[build][first / callCount];
                        Arrays.setAll(sum, i -> sum[i] + values[i]);
                    }
                }
            }
        }
        sums.forEach((name, byBuild) -> {
            System.out.printf("%-28s", name);
            for (long[][] rounds : byBuild) {
                System.out.print(" |");
                for (long[] sum : rounds) {
                    System.out.printf("%6d", sum[1] / sum[0] / 1000);
                }
                System.out.printf("%5d kB %02x", rounds[2][2] / rounds[2][0] / 1000, Math.floorMod(rounds[2][3], 251));
            }
            System.out.println();
        });
        System.out.println("end");
    }
}

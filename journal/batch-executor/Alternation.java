import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.Consumer;

/**
 * Runs SearchHarness.java of several builds in one JVM. They take turns every 160 searches, so that a busy machine slows
 * all alike. Arguments: a file from SearchFile.java, a pattern of class names, a number of rounds, and then for each
 * build a shard's directory and a class path.
 */
public final class Alternation {
    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        List<String[]> searches = new ArrayList<>(Files.lines(Path.of(arguments[0]))
                .map(line -> line.split("\t")).filter(parts -> parts[0].matches(arguments[1])).toList());
        Collections.shuffle(searches, new Random(1));
        List<Consumer<byte[]>> builds = new ArrayList<>();
        for (int i = 3; i < arguments.length; i += 2) {
            List<URL> classPath = new ArrayList<>();
            for (String entry : arguments[i + 1].split(":")) {
                classPath.add(Path.of(entry).toUri().toURL());
            }
            ClassLoader loader = new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
            Thread.currentThread().setContextClassLoader(loader);
            builds.add((Consumer<byte[]>) loader.loadClass("dev.tidemark.index.search.SearchHarness")
                    .getMethod("openSearcher", Path.class).invoke(null, Path.of(arguments[i], "index")));
        }
        int roundCount = Integer.parseInt(arguments[2]);
        // By class, the CPU time of each build in each of the last three sixths of the rounds, and then the count.
        Map<String, long[][]> sums = new TreeMap<>();
        for (int round = 0; round < roundCount; round++) {
            int part = round * 6 / roundCount - 3;
            for (int first = 0; first < searches.size(); first += 160) {
                for (int build = 0; build < builds.size(); build++) {
                    for (String[] search : searches.subList(first, Math.min(searches.size(), first + 160))) {
                        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                        builds.get(build).accept(search[1].getBytes(UTF_8));
                        long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
                        for (String name : part < 0 ? List.<String>of() : List.of(search[0], search[0].split("/")[0])) {
                            long[] sum = sums.computeIfAbsent(name, _ -> new long[3 * builds.size()][2])[3 * build + part];
                            sum[0] += nanos;
                            sum[1]++;
                        }
                    }
                }
            }
        }
        sums.forEach((name, parts) -> {
            System.out.printf("%-30s", name);
            for (int i = 0; i < parts.length; i++) {
                System.out.printf("%s%6d", i % 3 == 0 ? " |" : "", parts[i][0] / parts[i][1] / 1000);
            }
            System.out.println();
        });
        System.exit(0);
    }
}

package dev.tidemark.home.leader;

import dev.tidemark.rig.workload.*;
import java.io.*;
import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.stream.Stream;

/** The write mix and the resource counters that both harnesses use. See ../large-data.md. */
final class Harness {
    static final int FIRST_CREATED_ID = 100_000_000;
    static final ListingGenerator LISTINGS = new ListingGenerator(Long.getLong("seed", 7), FIRST_CREATED_ID);
    static final int MAX_DISK_GIGABYTES = Integer.getInteger("maxDiskGigabytes", 35);
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = findFunction("open", ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
    private static final MethodHandle CLOSE = findFunction("close", ValueLayout.JAVA_INT);
    private static final int RUSAGE_THREAD = 1, RUSAGE_LONG_COUNT = 18, RUSAGE_INBLOCK_INDEX = 11;
    private static final ThreadLocal<MemorySegment> RUSAGE =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, RUSAGE_LONG_COUNT));
    private static final MethodHandle GETRUSAGE = findFunction("getrusage", ValueLayout.JAVA_INT, ValueLayout.ADDRESS);
    private static final MethodHandle FADVISE = findFunction(
            "posix_fadvise", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);

    /** The mix of {@link WriteGenerator}. Its state is a mapped file, so it outlives a process and takes no heap. */
    static final class WriteMix {
        private static final int LIVE_COUNT = 0, CREATED_COUNT = 1, REVISION = 2, HEADER_SIZE = 3;
        private final IntBuffer state;
        private final SplittableRandom random = new SplittableRandom();

        WriteMix(Path file) throws IOException {
            try (FileChannel channel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                state = channel.map(FileChannel.MapMode.READ_WRITE, 0, 4L * FIRST_CREATED_ID).asIntBuffer();
            }
        }

        int getLiveCount() {
            return state.get(LIVE_COUNT);
        }

        Write createLoadWrite() {
            int id = incrementCounter(LIVE_COUNT);
            state.put(HEADER_SIZE + id, id);
            return new Write(Write.Kind.CREATE, id, 0);
        }

        /** Returns at least {@code count} writes, which leave the live count unchanged. */
        List<Write> createWrites(int count) {
            List<Write> writes = new ArrayList<>();
            while (writes.size() < count) {
                int choice = random.nextInt(17), revision = incrementCounter(REVISION) + 1;
                if (choice < 14) {
                    int id = state.get(HEADER_SIZE + sampleRank());
                    writes.add(new Write(choice < 4 ? Write.Kind.EDIT : Write.Kind.PRICE_CHANGE, id, revision));
                } else {
                    int index = HEADER_SIZE + random.nextInt(getLiveCount());
                    writes.add(new Write(Write.Kind.DELETE, state.get(index), revision));
                    state.put(index, FIRST_CREATED_ID + incrementCounter(CREATED_COUNT));
                    writes.add(new Write(Write.Kind.CREATE, state.get(index), revision));
                }
            }
            return writes;
        }

        /** Inverts the continuous approximation of Zipf(0.9). */
        private int sampleRank() {
            double low = Math.pow(0.5, 0.1), high = Math.pow(getLiveCount() + 0.5, 0.1);
            return Math.clamp((long) (Math.pow(random.nextDouble(low, high), 10) - 0.5), 0, getLiveCount() - 1);
        }

        private int incrementCounter(int index) {
            int value = state.get(index);
            state.put(index, value + 1);
            return value;
        }
    }

    /** CPU µs and bytes read from the disk: of the process, and of the threads whose name starts with a prefix. */
    record Usage(long nanos, Map<String, long[]> byThread, long[] process) {
        static Usage readUsage() throws IOException {
            Map<String, long[]> byThread = new HashMap<>();
            for (File task : new File("/proc/self/task").listFiles()) {
                try {
                    String name = Files.readString(task.toPath().resolve("comm")).trim();
                    byThread.put(name + "/" + task.getName(), readCounters(task.toPath()));
                } catch (IOException _) {
                    // The thread has ended.
                }
            }
            return new Usage(System.nanoTime(), byThread, readCounters(Path.of("/proc/self")));
        }

        private static long[] readCounters(Path directory) throws IOException {
            String stat = Files.readString(directory.resolve("stat"));
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
            String[] io = Files.readString(directory.resolve("io")).split("\\s+");
            long cpuMicros = (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * 10_000;
            return new long[] {cpuMicros, Long.parseLong(io[9]), Long.parseLong(io[11]), Long.parseLong(io[5])};
        }

        /** {@code counter} is 0 for CPU µs, 1 for bytes read, 2 for bytes written and 3 for read calls. */
        double sumSince(Usage start, int counter, String prefix) {
            return byThread.entrySet().stream()
                    .filter(thread -> thread.getKey().startsWith(prefix))
                    .mapToLong(thread -> thread.getValue()[counter]
                            - start.byThread.getOrDefault(thread.getKey(), new long[4])[counter])
                    .sum();
        }

        /** Excludes the threads named {@code harness*} and the JIT compiler. */
        double sumProductSince(Usage start, int counter) {
            return process[counter] - start.process[counter] - sumSince(start, counter, "harness")
                    - sumSince(start, counter, "C1 ") - sumSince(start, counter, "C2 ");
        }

        double getSecondsSince(Usage start) {
            return (nanos - start.nanos) / 1e9;
        }
    }

    static void printResult(String format, Object... values) {
        System.out.println(java.time.LocalTime.now().withNano(0) + " " + format.formatted(values));
    }

    static String formatPercentiles(Collection<Long> nanos) {
        long[] sorted = nanos.stream().mapToLong(Long::longValue).sorted().toArray();
        return sorted.length == 0 ? "none" : "p50 %.2f p99 %.2f max %.1f ms".formatted(
                sorted[sorted.length / 2] / 1e6, sorted[sorted.length * 99 / 100] / 1e6, sorted[sorted.length - 1] / 1e6);
    }

    static long measureHeapMegabytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000;
    }

    static List<Path> listFiles(Path directory) {
        File[] children = directory.toFile().listFiles();
        return children == null ? List.of() : Arrays.stream(children)
                .flatMap(child -> child.isDirectory() ? listFiles(child.toPath()).stream() : Stream.of(child.toPath()))
                .toList();
    }

    /** Counts a file with several hard links once. */
    static double measureDiskGigabytes(Path directory) {
        Map<Object, Long> sizes = new HashMap<>();
        for (Path file : listFiles(directory)) {
            try {
                var attributes = Files.readAttributes(file, java.nio.file.attribute.BasicFileAttributes.class);
                sizes.put(attributes.fileKey(), attributes.size());
            } catch (IOException _) {
                // The file has been deleted.
            }
        }
        return sizes.values().stream().mapToLong(Long::longValue).sum() / 1e9;
    }

    /** Drops the clean, unmapped pages of the files in {@code directory} from the page cache. */
    static void evictFiles(Path directory) {
        for (Path file : listFiles(directory)) {
            try (Arena arena = Arena.ofConfined()) {
                int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), 0);
                if (descriptor >= 0) {
                    int _ = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                    int _ = (int) CLOSE.invokeExact(descriptor);
                }
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }

    /** Returns the sectors of 512 bytes that this thread has read from the disk. */
    static long countReadSectors() {
        try {
            int _ = (int) GETRUSAGE.invokeExact(RUSAGE_THREAD, RUSAGE.get());
            return RUSAGE.get().getAtIndex(ValueLayout.JAVA_LONG, RUSAGE_INBLOCK_INDEX);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    interface Task {
        void run() throws Exception;
    }

    /** Runs {@code task} in a loop on a new thread. A failure ends the process. */
    static Thread startLoop(String threadName, Task task) {
        return Thread.ofPlatform().name(threadName).daemon().start(() -> {
            try {
                while (true) {
                    task.run();
                }
            } catch (Throwable e) {
                haltProcess(e);
            }
        });
    }

    static void haltProcess(Throwable failure) {
        failure.printStackTrace();
        Runtime.getRuntime().halt(1);
    }

    private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
    }
}

package dev.tidemark.index.lucene;

import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.*;

/** Argument: a directory. Reads a file of 2 GB as searches and merges do, from the page cache and from the disk. */
public class ColdReads {
    public static void main(String[] args) throws Exception {
        Path file = Path.of(args[0], "sources");
        var files = new MMapDirectory(file.getParent());
        byte[] bytes = new byte[1024];
        var random = new SplittableRandom();
        if (!Files.exists(file)) {
            try (IndexOutput output = files.createOutput("sources", IOContext.DEFAULT)) {
                for (int count = 0; count < 2 << 20; count++) output.writeBytes(bytes, bytes.length);
                CodecUtil.writeFooter(output);
            }
            files.sync(java.util.List.of("sources"));
        }
        var epoch = new AtomicInteger();
        IndexInput mapped = files.openInput("sources", IOContext.DEFAULT);
        MemorySegment mapping = ((MemorySegmentAccessInput) mapped).segmentSliceOrNull(0, mapped.length());
        var input = new VerifyingInput(mapped, new BlockChecksums(mapped, epoch), 0);
        for (String phase : new String[] {"warm-up", "cached random", "cached sequential", "cold random", "cold sequential"}) {
            if (phase.startsWith("cold")) {
                mapping.unload();
                new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none").start().waitFor();
            }
            epoch.addAndGet(1000);
            boolean sequential = phase.endsWith("sequential");
            int readCount = sequential ? 2 << 20 : phase.startsWith("cold") ? 100 : 500_000;
            long startBytes = getReadBytes(), startNanos = System.nanoTime(), startCpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (long index = 0; index < readCount; index++) {
                if (index % 150 == 0) epoch.incrementAndGet();
                input.seek(sequential ? index << 10 : random.nextLong(input.length() - bytes.length));
                if (sequential) input.readBytes(bytes, 0, bytes.length);
                else BlockChecksums.readUnverified(() -> { input.readBytes(bytes, 0, bytes.length); return null; });
            }
            System.out.printf("%s: %.2f us, %.2f us CPU, %.1f KB; ", phase, (System.nanoTime() - startNanos) / 1e3 / readCount,
                    (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpu) / 1e3 / readCount, (getReadBytes() - startBytes) / 1024.0 / readCount);
        }
        System.out.println();
    }

    static long getReadBytes() throws Exception {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(4).split(" ")[1]);
    }
}

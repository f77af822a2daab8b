package dev.tidemark.index.postings;

import dev.tidemark.index.postings.DocIdLayout.Encoding;
import java.io.*;
import java.lang.foreign.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.stream.IntStream;
import org.apache.lucene.store.*;

/**
 * Checks and times {@link TextExecutor} on a corpus. Arguments: its directory, options joined by "+", and optionally the
 * pages of Baseline.java. Each variant needs a JVM of its own, because the compiler profiles the class of a MemorySegment.
 */
public final class SearchExperiment {
    private static final int MADV_HUGEPAGE = 14;

    /** {@code bytes} is the whole list. */
    record TermList(DocIdList docIds, MappedPostings postings, int size, MemorySegment bytes) {}

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        Set<String> options = Set.of(arguments[1].split("\\+"));
        Corpus corpus = Corpus.loadCorpus(directory);
        TextExecutor executor = new TextExecutor(corpus, openLists(corpus, directory, options), options);
        List<String> expectedPages = options.contains("single") ? corpus.expectedSingleFieldPages : corpus.expectedPages;
        for (int i = 0; i < corpus.searches.size(); i++) {
            executor.executeSearch(corpus.searches.get(i));
            if (!executor.formatPage().equals(expectedPages.get(i))) {
                throw new AssertionError(corpus.searches.get(i).json + " returned\n" + executor.formatPage() + ", expected\n" + expectedPages.get(i));
            }
        }
        if (arguments.length > 2) {
            List<String> pages = Files.readAllLines(Path.of(arguments[2]));
            System.out.println("pages that differ from 0.3.0: " + IntStream.range(0, pages.size()).filter(i -> !expectedPages.get(i).startsWith(pages.get(i) + ";")).count());
        }
        System.err.println(executor.formatCounters(corpus.searches.size()));
        System.out.println(arguments[1] + " " + TextSearch.measureSearches(corpus.searches, Integer.getInteger("passCount", 8), executor::executeSearch));
        System.err.println(Files.readAllLines(Path.of("/proc/self/smaps_rollup")).stream().filter(line -> line.matches("(FilePmd|AnonHuge).*")).toList());
    }

    static TermList[][] openLists(Corpus corpus, Path directory, Set<String> options) {
        return IntStream.range(0, corpus.headers.length).parallel().mapToObj(family -> {
            try {
                return family == corpus.fieldCount && !options.contains("combined") ? null : openFamily(corpus, directory.resolve("lists" + family), family, options);
            } catch (Throwable failure) {
                throw new IllegalStateException(failure);
            }
        }).toArray(TermList[][]::new);
    }

    private static TermList[] openFamily(Corpus corpus, Path file, int family, Set<String> options) throws Throwable {
        MemorySegment memory;
        try (FileChannel channel = FileChannel.open(file)) {
            memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofShared());
        }
        if (options.contains("2mb") || options.contains("4kb")) {
            memory = allocateMemory(memory.byteSize(), options).copyFrom(memory);
        }
        // Another encoding is written to anonymous memory, so it must be compared with "2mb" or "4kb".
        MemorySegment copy = allocateMemory(5 * memory.byteSize(), options);
        OutputStreamIndexOutput copyOutput = new OutputStreamIndexOutput("copy", "copy", openStream(copy), 1 << 13);
        BitWriter output = new BitWriter(copyOutput);
        TermList[] lists = new TermList[corpus.headers[family].length];
        long byteCount = 0;
        long postingCount = 0;
        for (int term = 0; term < lists.length; term++) {
            if (corpus.headers[family][term] == null) {
                continue;
            }
            TermHeader header = TermHeader.readHeader(new ByteArrayDataInput(corpus.headers[family][term]));
            int size = header.docFreq();
            MappedPostings postings = new MappedPostings(memory, header, corpus.maxDoc, true);
            DocIdLayout stored = DocIdLayout.selectLayout(size, corpus.maxDoc);
            DocIdLayout layout = DocIdLayout.createLayout(options.contains("ints") ? Encoding.INTS
                    : options.contains("bitmap0") && stored.encoding() == Encoding.BITMAP ? Encoding.SHORTS
                    : corpus.maxDoc / size < (options.contains("bitmap64") ? 64 : options.contains("bitmap256") ? 256 : 0) ? Encoding.BITMAP : stored.encoding(), size, corpus.maxDoc);
            DocIdList list = postings.getDocIds();
            long offset = output.alignToByte();
            if (options.contains("packed")) {
                list = new AlternativeLists.PackedGaps(copy, offset, AlternativeLists.PackedGaps.writeList(decodeList(list, size), output), size);
            } else if (!layout.equals(stored)) {
                int[] docIds = decodeList(list, size);
                layout.writeList(index -> docIds[index], output);
                list = layout.openList(copy, offset);
            } else if (options.contains("heap") && list instanceof ShortDocIds) {
                list = AlternativeLists.HeapShorts.copyList(decodeList(list, size), layout);
            } else if (options.contains("scalar") && list instanceof ShortDocIds shorts) {
                list = new AlternativeLists.ScalarShorts(shorts);
            }
            byteCount += options.contains("packed") ? output.alignToByte() - offset : layout.getTotalBytes();
            postingCount += size;
            lists[term] = new TermList(list, postings, size, memory.asSlice(header.listOffset(), MappedPostings.computeTotalBytes(header, corpus.maxDoc, true)));
        }
        output.finishOutput();
        copyOutput.close();
        System.err.printf("family %d: %.2f bytes per doc id, %.2f per stored posting%n", family, (double) byteCount / postingCount, (double) memory.byteSize() / postingCount);
        return lists;
    }

    private static int[] decodeList(DocIdList list, int size) {
        int[] docIds = new int[size];
        list.readDocIds(0, size, 0, docIds);
        return docIds;
    }

    /** Leaves the pages untouched, so that the advice applies to them. */
    private static MemorySegment allocateMemory(long byteCount, Set<String> options) throws Throwable {
        Linker linker = Linker.nativeLinker();
        long length = Math.ceilDiv(byteCount, 2 << 20) * (2 << 20);
        long address = (long) linker.downcallHandle(linker.defaultLookup().findOrThrow("aligned_alloc"),
                FunctionDescriptor.of(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG)).invoke(2L << 20, length);
        if (options.contains("2mb")) {
            linker.downcallHandle(linker.defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT)).invoke(address, length, MADV_HUGEPAGE);
        }
        return MemorySegment.ofAddress(address).reinterpret(byteCount, Arena.ofShared(), null);
    }

    private static OutputStream openStream(MemorySegment memory) {
        return new OutputStream() {
            private long offset;

            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            public void write(byte[] bytes, int start, int length) {
                MemorySegment.copy(bytes, start, memory, ValueLayout.JAVA_BYTE, offset, length);
                offset += length;
            }
        };
    }
}

package dev.tidemark.index.lucene;

import dev.tidemark.index.updates.UpdateTables;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.util.IOUtils;

/**
 * The adopted segments of one {@code IndexWriter}, and the successors that wait for adoption. Merges select only adopted
 * segments, so a successor never has one of its own. Thread-safe.
 */
final class DiskSegments implements Closeable {
    /** {@code isFinal} becomes true once the writer has the segment, or never will. */
    private record PendingSuccessor(SegmentSuccessor successor, BooleanSupplier isFinal) {}

    private final WriterServices services;
    private final ReentrantLock additionLock = new ReentrantLock();

    // Both maps are keyed by segment name. All three fields are written under this.
    private final Map<String, PendingSuccessor> successors = new ConcurrentHashMap<>();
    private volatile Map<String, DiskSegment> adoptedSegments = Map.of();
    private boolean closed;

    DiskSegments(WriterServices services) {
        this.services = services;
    }

    Collection<DiskSegment> listAdoptedSegments() {
        return adoptedSegments.values();
    }

    boolean isAdopted(SegmentCommitInfo segment) {
        return adoptedSegments.containsKey(segment.info.name);
    }

    /** Returns false once the segment has been adopted. */
    boolean hasSuccessor(String segmentName) {
        return successors.containsKey(segmentName);
    }

    /** Returns the lock that a flush holds while the writer has its segment, and this has no successor for it. */
    ReentrantLock getAdditionLock() {
        return additionLock;
    }

    static List<SegmentReader> listReaders(DirectoryReader reader) {
        return reader.leaves().stream()
                .map(leaf -> (SegmentReader) leaf.reader())
                .toList();
    }

    /** Adopts the segments that the writer starts with, whose update files {@code commit} names. */
    void openSegments(DirectoryReader reader, SegmentInfos commit) throws IOException {
        for (SegmentReader segment : listReaders(reader)) {
            String name = segment.getSegmentName();
            UpdateTables updates = services.getUpdateFiles().openFiles(CommitFiles.listUpdateFiles(commit, name));
            Map<String, DiskSegment> segments = new HashMap<>(adoptedSegments);
            segments.put(name, DiskSegment.openSegment(segment, DiskSegment.copyLiveDocs(segment), updates, services));
            adoptedSegments = segments;
        }
    }

    /** Runs on the thread of a merge, before {@code reader} replaces its inputs in the writer. */
    void prepareMergedSegment(LeafReader reader) throws IOException {
        MergeScope merge = MergeScope.getCurrent();
        List<SegmentSuccessor.Input> inputs = new ArrayList<>();
        synchronized (this) {
            if (closed) {
                return;
            }
            for (SegmentCommitInfo input : merge.getInputs()) {
                // A reader omits a segment without live documents, which is then no longer adopted.
                DiskSegment segment = adoptedSegments.get(input.info.name);
                inputs.add(new SegmentSuccessor.Input(
                        input.info.maxDoc(),
                        merge.getDocMap(inputs.size())::get,
                        segment == null ? null : segment.subscribeChanges()));
            }
        }
        SegmentReader segment = (SegmentReader) reader;
        addSuccessor(segment, SegmentSuccessor.createForMerge(segment, inputs, services), merge::hasEnded);
    }

    /** Takes over {@code successor}, and lets it catch up with its inputs first. */
    void addSuccessor(SegmentReader reader, SegmentSuccessor successor, BooleanSupplier isFinal) throws IOException {
        boolean added = false;
        try {
            // The second call applies what has arrived during the first.
            successor.applyQueuedChanges();
            successor.applyQueuedChanges();
            synchronized (this) {
                if (!closed) {
                    successors.put(reader.getSegmentName(), new PendingSuccessor(successor, isFinal));
                    added = true;
                }
            }
        } finally {
            if (!added) {
                successor.close();
            }
        }
    }

    /**
     * Returns a current reader of the writer, and updates the successors that it has. Those of aborted merges are
     * discarded. It runs on the flush thread, never beside {@link #adoptSegments} or {@link #close}.
     */
    DirectoryReader openReader() throws IOException {
        Set<String> obsoleteNames = new HashSet<>();
        successors.forEach((name, pending) -> {
            if (pending.isFinal().getAsBoolean()) {
                obsoleteNames.add(name);
            }
        });
        DirectoryReader reader;
        additionLock.lock();
        try {
            reader = services.openReader();
        } finally {
            additionLock.unlock();
        }
        try {
            for (SegmentReader segment : listReaders(reader)) {
                obsoleteNames.remove(segment.getSegmentName());
                PendingSuccessor pending = successors.get(segment.getSegmentName());
                if (pending != null) {
                    pending.successor().applyQueuedChanges();
                }
            }
            IOUtils.applyToAll(obsoleteNames, name -> removeSuccessor(name).close());
            return reader;
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(reader);
            throw e;
        }
    }

    /** Returns the segment of {@code reader} that a flush has just added. The caller holds {@link #getAdditionLock}. */
    synchronized SegmentReader findFlushedSegment(DirectoryReader reader) {
        return listReaders(reader).stream()
                .filter(segment ->
                        !isAdopted(segment.getSegmentInfo()) && !successors.containsKey(segment.getSegmentName()))
                .findFirst()
                .orElseThrow();
    }

    /** Replaces the adopted segments with those of {@code reader}. Every input must have published its last changes. */
    synchronized void adoptSegments(DirectoryReader reader) throws IOException {
        Map<String, DiskSegment> previous = new HashMap<>(adoptedSegments);
        Map<String, DiskSegment> segments = new HashMap<>();
        List<String> newNames = new ArrayList<>();
        for (SegmentReader segmentReader : listReaders(reader)) {
            String name = segmentReader.getSegmentName();
            DiskSegment segment = previous.remove(name);
            if (segment == null) {
                SegmentSuccessor successor =
                        Objects.requireNonNull(successors.get(name), name).successor();
                successor.applyQueuedChanges();
                segment = successor.getSegment();
                newNames.add(name);
            }
            segment.replaceReader(segmentReader);
            segments.put(name, segment);
        }
        adoptedSegments = segments;
        try (Closeable _ = () -> IOUtils.close(previous.values())) {
            IOUtils.applyToAll(newNames, name -> removeSuccessor(name).releaseReader());
        }
    }

    private SegmentSuccessor removeSuccessor(String name) {
        return Objects.requireNonNull(successors.remove(name), name).successor();
    }

    /** A merge that ends later has no successor. */
    @Override
    public synchronized void close() throws IOException {
        Collection<DiskSegment> segments = listAdoptedSegments();
        closed = true;
        adoptedSegments = Map.of();
        try (Closeable _ = () -> IOUtils.close(segments)) {
            IOUtils.applyToAll(
                    List.copyOf(successors.keySet()),
                    name -> removeSuccessor(name).close());
        }
    }
}

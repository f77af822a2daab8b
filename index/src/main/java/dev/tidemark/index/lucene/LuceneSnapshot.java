package dev.tidemark.index.lucene;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.index.updates.UpdateTables;
import dev.tidemark.mapping.StoredDocuments;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiBits;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A Lucene reader and its searcher. */
public final class LuceneSnapshot implements Snapshot {
    private static final int RECORD_OVERHEAD_BYTES = 32;

    private final Object key = new Object();
    private final long indexId;
    private final DirectoryReader base;
    private final List<LeafReader> leaves;
    private final MultiReader reader;
    private final IndexSearcher searcher;
    private final @Nullable LuceneWriter writer;
    private final List<Closeable> resources = new CopyOnWriteArrayList<>();
    private volatile @Nullable CachedShard cachedShard;

    /** The thread that has released the last reference. */
    private volatile @Nullable Thread closingThread;

    /**
     * Takes over one reference to {@code base}, which belongs to {@code writer}, or to a commit if that is null.
     *
     * @param leaves segments of {@code base}, which may have further deletions and updates, and segments in memory
     */
    LuceneSnapshot(long indexId, DirectoryReader base, List<LeafReader> leaves, @Nullable LuceneWriter writer)
            throws IOException {
        this.indexId = indexId;
        this.base = base;
        this.leaves = leaves;
        this.writer = writer;
        reader = new MultiReader(leaves.toArray(LeafReader[]::new)) {
            @Override
            protected synchronized void doClose() {
                closingThread = Thread.currentThread();
            }
        };
        for (LeafReader leaf : leaves) {
            resources.add(getUpdates(leaf).acquireFiles());
        }
        resources.add(base::decRef);
        searcher = new IndexSearcher(reader);
        // Lucene's cache builds a whole-segment bit set under shared locks, which defeats early termination.
        searcher.setQueryCache(null);
    }

    public IndexSearcher getSearcher() {
        return searcher;
    }

    /** Calls {@code factory} on first use. Racing threads may each call it, which is harmless. */
    public CachedShard getCachedShard(Supplier<CachedShard> factory) {
        // Each search calls this once per shard.
        if (writer != null) {
            writer.recordSearch();
        }
        CachedShard result = cachedShard;
        if (result == null) {
            result = factory.get();
            cachedShard = result;
        }
        return result;
    }

    static List<LeafReader> listLeaves(DirectoryReader reader) {
        return reader.leaves().stream().map(LeafReaderContext::reader).toList();
    }

    static UpdateTables getUpdates(LeafReader leaf) {
        return UpdateTables.resolveTables(SegmentState.resolveState(leaf).getUpdates());
    }

    /** Returns the leaf of a {@code segment} that receives no further changes. */
    static LeafReader createFinalLeaf(LeafReader segment, UpdateTables updates) {
        return SegmentState.createInitial(
                        new SegmentContent(segment),
                        DiskSegment.copyLiveDocs(segment),
                        segment.numDocs(),
                        updates.findUpdates())
                .getReader();
    }

    DirectoryReader getBase() {
        return base;
    }

    List<LeafReader> getLeaves() {
        return leaves;
    }

    /** Returns an object that identifies this snapshot, and does not keep its documents reachable. */
    Object getKey() {
        return key;
    }

    LuceneWriter getWriter() {
        if (writer == null) {
            throw new IllegalStateException("the snapshot was opened from a commit, not from a writer");
        }
        return writer;
    }

    @Override
    public boolean tryAcquire() {
        return reader.tryIncRef();
    }

    @Override
    public int getDocumentCount() {
        return reader.numDocs();
    }

    @Override
    public Scan scanRange(HashRange range, int maxBytes) throws IOException {
        List<DocumentRecord.Put> documents = new ArrayList<>();
        Terms terms = MultiTerms.getTerms(reader, StoredDocuments.ID_FIELD);
        TermsEnum ids = terms == null ? TermsEnum.EMPTY : terms.iterator();
        if (ids.seekCeil(StoredDocuments.encodeHash(range.start())) == TermsEnum.SeekStatus.END) {
            return new Scan(range, documents);
        }
        // Doc values are read forwards, so each segment keeps one accessor, which restarts itself when needed.
        List<StoredDocuments> segments = reader.leaves().stream()
                .map(leaf -> new StoredDocuments(leaf.reader()))
                .toList();
        Bits liveDocs = MultiBits.getLiveDocs(reader);
        PostingsEnum postings = null;
        long byteCount = 0;
        long previousHash = range.start();
        for (BytesRef id = ids.term(); id != null; id = ids.next()) {
            long hash = StoredDocuments.decodeHash(id);
            if (hash >= range.end()) {
                break;
            }
            if (byteCount >= maxBytes && hash != previousHash) {
                return new Scan(new HashRange(range.start(), hash), documents);
            }
            CurrentTask.yieldCpu();
            previousHash = hash;
            postings = ids.postings(postings, PostingsEnum.NONE);
            while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                if (liveDocs == null || liveDocs.get(postings.docID())) {
                    int segment = ReaderUtil.subIndex(postings.docID(), reader.leaves());
                    int docId = postings.docID() - reader.leaves().get(segment).docBase;
                    documents.add(segments.get(segment).readPut(docId, indexId));
                    byteCount += RECORD_OVERHEAD_BYTES + documents.getLast().source().length;
                }
            }
        }
        return new Scan(range, documents);
    }

    /** Closes {@code resource} after the last reference. */
    void addResource(Closeable resource) {
        resources.add(resource);
    }

    @Override
    public void close() {
        releaseReference(Runnable::run);
    }

    /** Like {@link #close}, without blocking. After the last reference, {@code executor} closes the files, which can wait for the writer's flush and merges. */
    public void releaseReference(Executor executor) {
        closeUnchecked(reader::decRef);
        if (Thread.currentThread().equals(closingThread)) {
            executor.execute(() -> closeUnchecked(() -> IOUtils.close(resources)));
        }
    }

    private static void closeUnchecked(Closeable resource) {
        try {
            resource.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.index.segment.ContentCache;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.ObjectMapping;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.mapping.UnmappedPaths;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Refuses a field pattern while a live document of {@code views} has an unmapped field that the pattern could select. */
record UnmappedFieldCheck(List<ShardView> views, boolean hasPendingMappingFilter, SearchDeadline deadline) {
    private static final int MAX_CACHED_BYTES = 8 << 20;

    private static final int SCAN_STEP_DOCUMENT_COUNT = 4096;

    private static final ContentCache<String, Scan> SCANS = new ContentCache<>(
            MAX_CACHED_BYTES,
            Duration.ofDays(1),
            (prefix, scan) -> (long) Character.BYTES * prefix.length() + (long) Integer.BYTES * scan.docIds().length);

    /** Of a segment's first {@code documentCount} documents, {@code docIds} have a selectable path. They include deleted ones. */
    private record Scan(int documentCount, int[] docIds) {}

    /** Each of {@code patterns} has a {@code *}. */
    void checkPatterns(Schema schema, Collection<String> patterns) {
        for (String pattern : patterns) {
            if (schema.maySelectUnmappedField(pattern, Dynamic.UNSPECIFIED)) {
                checkPattern(schema, pattern);
            }
        }
    }

    private void checkPattern(Schema schema, String pattern) {
        // A longer path is recorded as ANY_PATH.
        String literalPrefix = pattern.substring(0, Math.min(pattern.indexOf('*'), UnmappedPaths.MAX_PATH_LENGTH + 1));
        // The keys of a hidden object are data, so neither the status nor the reason may depend on them.
        boolean hidesFields = schema.hidesFields() || hasPendingMappingFilter;
        String prefix = hidesFields ? truncateToMappedObject(schema, literalPrefix) : literalPrefix;
        for (ShardView view : views) {
            boolean indexesPaths = view.getLayout().indexingVersion() >= UnmappedPaths.MIN_INDEXING_VERSION;
            for (LeafReaderContext leaf : view.getSearcher().getLeafContexts()) {
                deadline.throwIfExpired();
                String path = ShardReadException.<@Nullable String>readShard(
                        view.getShard(),
                        () -> indexesPaths
                                ? findIndexedPath(leaf.reader(), prefix)
                                : findStoredPath(leaf.reader(), schema, prefix));
                if (path != null) {
                    throw new ApiException(
                            400,
                            "query_shard_exception",
                            "the search selects the fields [" + pattern + "], and a document has "
                                    + (hidesFields ? "a field [" + prefix + "*" : "the field [" + path)
                                    + "], which is not in the mapping, so it is not indexed; list the fields, or use"
                                    + " PUT /{index}/_mapping to add that field or to set [dynamic] to false");
                }
            }
        }
    }

    private static String truncateToMappedObject(Schema schema, String prefix) {
        int end = prefix.lastIndexOf('.');
        while (end >= 0 && !(schema.findMapping(prefix.substring(0, end)) instanceof ObjectMapping)) {
            end = prefix.lastIndexOf('.', end - 1);
        }
        return prefix.substring(0, end + 1);
    }

    /** Returns the paths that could contain a field that starts with {@code prefix}. */
    private static List<String> listEnclosingPaths(String prefix) {
        List<String> paths = new ArrayList<>(List.of(UnmappedPaths.ANY_PATH));
        for (int end = prefix.indexOf('.'); end >= 0; end = prefix.indexOf('.', end + 1)) {
            paths.add(prefix.substring(0, end));
        }
        return paths;
    }

    private @Nullable String findIndexedPath(LeafReader segment, String prefix) throws IOException {
        Term first = UnmappedPaths.createTerm(prefix);
        TermsEnum terms = Terms.getTerms(segment, first.field()).iterator();
        for (String path : listEnclosingPaths(prefix)) {
            if (terms.seekExact(UnmappedPaths.createTerm(path).bytes()) && hasLiveDocument(segment, terms)) {
                return path;
            }
        }
        for (BytesRef term = terms.seekCeil(first.bytes()) == TermsEnum.SeekStatus.END ? null : terms.term();
                term != null && StringHelper.startsWith(term, first.bytes());
                term = terms.next()) {
            deadline.throwIfExpired();
            if (hasLiveDocument(segment, terms)) {
                return UnmappedPaths.decodePath(term);
            }
        }
        return null;
    }

    private static boolean hasLiveDocument(LeafReader segment, TermsEnum terms) throws IOException {
        PostingsEnum postings = terms.postings(null, PostingsEnum.NONE);
        while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            if (isLive(segment, postings.docID())) {
                return true;
            }
        }
        return false;
    }

    private static boolean isLive(LeafReader segment, int docId) {
        Bits liveDocs = segment.getLiveDocs();
        return docId < segment.maxDoc() && (liveDocs == null || liveDocs.get(docId));
    }

    /**
     * Reads the sources of a generation that has no terms for the paths. Each step is cached, so that concurrent searches, and those
     * after a timeout or at a later tick, continue the scan.
     */
    private @Nullable String findStoredPath(LeafReader segment, Schema schema, String prefix) throws IOException {
        // An attribute update changes no path.
        SegmentContent content = SegmentState.resolveState(segment).getContent();
        StoredDocuments documents = new StoredDocuments(content.getReader());
        BinaryDocValues sources = DocValues.getBinary(content.getReader(), StoredDocuments.SOURCE_FIELD);
        Scan scan = new Scan(0, new int[0]);
        while (true) {
            Scan cached = SCANS.findValue(content, prefix);
            if (cached != null && cached.documentCount() >= scan.documentCount()) {
                scan = cached;
            }
            for (int docId : scan.docIds()) {
                if (isLive(segment, docId)) {
                    return findSourcePath(documents, docId, schema, prefix);
                }
            }
            if (scan.documentCount() >= segment.maxDoc()) {
                return null;
            }
            int endDocId = Math.min(segment.maxDoc(), scan.documentCount() + SCAN_STEP_DOCUMENT_COUNT);
            IntStream.Builder docIds = IntStream.builder();
            IntStream.of(scan.docIds()).forEach(docIds);
            int docId = scan.documentCount();
            try {
                for (; docId < endDocId; docId++) {
                    deadline.throwIfExpired();
                    // A document that Lucene rejected is deleted, and may have no source.
                    if ((isLive(segment, docId) || sources.advanceExact(docId))
                            && findSourcePath(documents, docId, schema, prefix) != null) {
                        docIds.add(docId);
                    }
                }
            } finally {
                scan = new Scan(docId, docIds.build().toArray());
                SCANS.mergeValue(
                        content,
                        prefix,
                        scan,
                        (known, added) -> known.documentCount() < added.documentCount() ? added : known);
            }
        }
    }

    private static @Nullable String findSourcePath(StoredDocuments documents, int docId, Schema schema, String prefix)
            throws IOException {
        for (String path : schema.listUnmappedPaths(
                documents.readContent(docId, documents.readContentSeqNo(docId)).source())) {
            if (path.startsWith(prefix) || path.equals(UnmappedPaths.ANY_PATH) || prefix.startsWith(path + ".")) {
                return path;
            }
        }
        return null;
    }
}

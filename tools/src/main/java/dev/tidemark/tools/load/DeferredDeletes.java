package dev.tidemark.tools.load;

import dev.tidemark.tools.load.DocumentReader.Document;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the null rows of a file, so that a later row with the same id and version can replace one. Home would refuse that row after the
 * delete, because it cannot tell it from a retry. The rows of one id keep their order. Not thread-safe.
 */
final class DeferredDeletes {
    private static final int MAX_DELETE_COUNT = 500_000;

    private final SequencedMap<String, Document> deletesById = new LinkedHashMap<>();
    private final Queue<Document> readyDocuments = new ArrayDeque<>();
    private long outdatedCount;

    void addDocument(Document document) {
        Document earlierDelete = deletesById.get(document.id());
        if (earlierDelete != null && hasLowerVersion(document, earlierDelete)) {
            outdatedCount++;
            return;
        }
        deletesById.remove(document.id());
        if (earlierDelete != null && !Objects.equals(earlierDelete.version(), document.version())) {
            readyDocuments.add(earlierDelete);
        }
        if (!document.source().isNull()) {
            readyDocuments.add(document);
            return;
        }
        deletesById.put(document.id(), document);
        if (deletesById.size() > MAX_DELETE_COUNT) {
            readyDocuments.add(deletesById.pollFirstEntry().getValue());
        }
    }

    private static boolean hasLowerVersion(Document document, Document other) {
        return document.version() != null && other.version() != null && document.version() < other.version();
    }

    /** Returns the number of rows that were omitted, because a deferred null row had a higher version. */
    long getOutdatedCount() {
        return outdatedCount;
    }

    void releaseDeletes() {
        readyDocuments.addAll(deletesById.values());
        deletesById.clear();
    }

    boolean hasReadyDocument() {
        return !readyDocuments.isEmpty();
    }

    @Nullable
    Document pollDocument() {
        return readyDocuments.poll();
    }
}

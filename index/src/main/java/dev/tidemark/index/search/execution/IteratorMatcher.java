package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Adapts a Lucene iterator, which it opens on first use. */
final class IteratorMatcher extends Matcher {
    private final IOSupplier<DocIdSetIterator> opener;
    private @Nullable DocIdSetIterator approximation;
    private @Nullable TwoPhaseIterator confirmation;

    // The matches that findWindowEnd has read ahead. They precede the iterator's position.
    private int[] buffer = new int[0];
    private int bufferedCount;

    IteratorMatcher(Workspace workspace, long cost, IOSupplier<DocIdSetIterator> opener) {
        super(workspace, cost);
        this.opener = opener;
    }

    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        int nextDocId = fillBuffer(from, Integer.MAX_VALUE, maxCount);
        return bufferedCount > maxCount ? buffer[maxCount] : nextDocId;
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        fillBuffer(from, to, Integer.MAX_VALUE);
        int count = bufferedCount == 0 ? 0 : findCeilingIndex(buffer, bufferedCount, to);
        System.arraycopy(buffer, 0, docIds, 0, count);
        return count;
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        DocIdSetIterator iterator = getApproximation();
        int retainedCount = 0;
        int current = iterator.docID();
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            current = current < docId ? iterator.advance(docId) : current;
            if (current == docId && confirmMatch()) {
                docIds[retainedCount++] = docId;
            }
        }
        return retainedCount;
    }

    /** Buffers matches from {@code from} up to either limit, and returns the next doc id that may match. */
    private int fillBuffer(int from, int to, int maxCount) throws IOException {
        if (bufferedCount > 0) {
            int staleCount = findCeilingIndex(buffer, bufferedCount, from);
            bufferedCount -= staleCount;
            System.arraycopy(buffer, staleCount, buffer, 0, bufferedCount);
        }
        DocIdSetIterator iterator = getApproximation();
        int docId = iterator.docID() < from ? iterator.advance(from) : iterator.docID();
        for (; docId < to && bufferedCount < maxCount; docId = iterator.nextDoc()) {
            if (confirmMatch()) {
                if (bufferedCount == buffer.length) {
                    buffer = Arrays.copyOf(buffer, 2 * bufferedCount + 32);
                }
                buffer[bufferedCount++] = docId;
            }
        }
        return docId;
    }

    private boolean confirmMatch() throws IOException {
        if (confirmation == null) {
            return true;
        }
        workspace.maybeCheckDeadline();
        return confirmation.matches();
    }

    private DocIdSetIterator getApproximation() throws IOException {
        if (approximation == null) {
            workspace.checkDeadline();
            DocIdSetIterator iterator = opener.get();
            confirmation = TwoPhaseIterator.unwrap(iterator);
            approximation = confirmation == null ? iterator : confirmation.approximation();
        }
        return approximation;
    }
}

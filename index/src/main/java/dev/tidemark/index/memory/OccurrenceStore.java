package dev.tidemark.index.memory;

import java.util.function.IntFunction;
import org.apache.lucene.util.LongsRef;

/** The occurrences of the terms of one field. One thread adds occurrences while others read views. */
sealed interface OccurrenceStore permits InvertedIndex, TokenLog {
    /** Adds the tokens of {@code batch} to {@code docId}, and returns how many terms are new to that document. */
    int addOccurrences(TokenBatch batch, int docId);

    View createView();

    /** Returns an occurrence as one long, so that numeric order is that of doc ids and then of positions. */
    static long encodeOccurrence(int docId, int position) {
        return (long) docId << Integer.SIZE | position;
    }

    /** The occurrences at one moment. Thread-safe. */
    interface View {
        TermTable.View terms();

        int docCount();

        long postingCount();

        int getOccurrenceCount();

        /** Returns the encoded occurrences of a term, ascending. */
        LongsRef readOccurrences(int termId);

        /** Returns the encoded occurrences by term ordinal, with the doc ids of {@code order}. */
        IntFunction<LongsRef> sortOccurrences(DocumentOrder order);

        /** {@code order} keeps the order of arrival. */
        default InvertedRun invertRun(DocumentOrder order) {
            return InvertedRun.createWide(this, order);
        }
    }
}

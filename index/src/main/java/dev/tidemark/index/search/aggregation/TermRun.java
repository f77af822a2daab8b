package dev.tidemark.index.search.aggregation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.PriorityQueue;

/**
 * Distinct terms in ascending order, each with a document count. It lets hundreds of thousands of buckets be merged and
 * sent without an object or a hash lookup for each. Immutable.
 *
 * @param bytes for each term its length, its UTF-8 bytes and its count
 */
public record TermRun(int termCount, byte[] bytes) {
    /** Takes terms in ascending order. */
    static final class Builder {
        private final ByteBuffersDataOutput output = new ByteBuffersDataOutput();
        private int termCount;

        void addTerm(BytesRef term, long docCount) {
            try {
                output.writeVInt(term.length);
                output.writeBytes(term.bytes, term.offset, term.length);
                output.writeVLong(docCount);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            termCount++;
        }

        TermRun buildRun() {
            return new TermRun(termCount, output.toArrayCopy());
        }
    }

    private static final class Cursor {
        final BytesRef term;
        final ByteArrayDataInput input;
        long docCount;

        Cursor(TermRun run) {
            term = new BytesRef(run.bytes);
            input = new ByteArrayDataInput(run.bytes);
        }

        boolean advanceTerm() {
            if (input.eof()) {
                return false;
            }
            term.length = input.readVInt();
            term.offset = input.getPosition();
            input.skipBytes(term.length);
            docCount = input.readVLong();
            return true;
        }
    }

    static TermRun fromCounts(Map<String, Long> docCounts) {
        Builder builder = new Builder();
        docCounts.entrySet().stream()
                .map(entry -> Map.entry(new BytesRef(entry.getKey()), entry.getValue()))
                .sorted(Map.Entry.comparingByKey())
                .forEachOrdered(entry -> builder.addTerm(entry.getKey(), entry.getValue()));
        return builder.buildRun();
    }

    /** Adds up the counts of equal terms. */
    static TermRun mergeRuns(List<TermRun> runs) {
        PriorityQueue<Cursor> queue = new PriorityQueue<>(runs.size()) {
            @Override
            protected boolean lessThan(Cursor left, Cursor right) {
                return left.term.compareTo(right.term) < 0;
            }
        };
        runs.stream().map(Cursor::new).filter(Cursor::advanceTerm).forEach(queue::add);
        Builder builder = new Builder();
        while (queue.size() > 0) {
            BytesRef term = queue.top().term.clone();
            long docCount = 0;
            do {
                docCount += queue.top().docCount;
                if (queue.top().advanceTerm()) {
                    queue.updateTop();
                } else {
                    queue.pop();
                }
            } while (queue.size() > 0 && queue.top().term.bytesEquals(term));
            builder.addTerm(term, docCount);
        }
        return builder.buildRun();
    }

    /**
     * Passes the first {@code maxCount} terms, by descending count and then by term, to {@code consumer} in term order.
     * Returns the sum of the other terms' counts.
     */
    long selectTopTerms(long maxCount, ObjLongConsumer<String> consumer) {
        LongHeap highestCounts = new LongHeap(Math.clamp(maxCount, 1, Math.max(1, termCount)));
        for (Cursor cursor = new Cursor(this); cursor.advanceTerm(); ) {
            highestCounts.insertWithOverflow(cursor.docCount);
        }
        long minCount = highestCounts.top();
        int tieCount = 0;
        for (; highestCounts.size() > 0 && highestCounts.top() == minCount; tieCount++) {
            highestCounts.pop();
        }
        long omittedCount = 0;
        for (Cursor cursor = new Cursor(this); cursor.advanceTerm(); ) {
            if (cursor.docCount > minCount || (cursor.docCount == minCount && tieCount-- > 0)) {
                consumer.accept(cursor.term.utf8ToString(), cursor.docCount);
            } else {
                omittedCount += cursor.docCount;
            }
        }
        return omittedCount;
    }
}

package dev.tidemark.index.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The terms of one field of consecutive runs, for the postings writer alone, which computes the statistics itself. */
final class RunTerms extends Terms {
    private final List<Run> runs;
    private final String fieldName;
    private final IndexOptions options;

    RunTerms(List<Run> runs, String fieldName, IndexOptions options) {
        this.runs = runs;
        this.fieldName = fieldName;
        this.options = options;
    }

    @Override
    public TermsEnum iterator() throws IOException {
        List<RunPostingsFile.Cursor> cursors = new ArrayList<>();
        int docBase = 0;
        for (Run run : runs) {
            RunPostingsFile.Cursor cursor = run.getPostings().openField(fieldName, docBase);
            if (cursor != null) {
                cursors.add(cursor);
            }
            docBase += run.maxDoc();
        }
        return new RunTermsEnum(cursors);
    }

    @Override
    public long size() {
        return -1;
    }

    @Override
    public long getSumTotalTermFreq() {
        return -1;
    }

    @Override
    public long getSumDocFreq() {
        return -1;
    }

    @Override
    public int getDocCount() {
        return -1;
    }

    @Override
    public boolean hasFreqs() {
        return options.compareTo(IndexOptions.DOCS_AND_FREQS) >= 0;
    }

    @Override
    public boolean hasPositions() {
        return options.compareTo(IndexOptions.DOCS_AND_FREQS_AND_POSITIONS) >= 0;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }

    private static final class RunTermsEnum extends FilterLeafReader.FilterTermsEnum {
        private final PriorityQueue<RunPostingsFile.Cursor> queue;

        /** The cursors at the current term, in the order of their runs. */
        private final List<RunPostingsFile.Cursor> matches;

        private final RunPostings postings;

        RunTermsEnum(List<RunPostingsFile.Cursor> cursors) {
            super(TermsEnum.EMPTY);
            matches = cursors;
            postings = new RunPostings(matches);
            queue = new PriorityQueue<>(cursors.size()) {
                @Override
                protected boolean lessThan(RunPostingsFile.Cursor left, RunPostingsFile.Cursor right) {
                    int comparison = left.compareTerm(right);
                    return comparison != 0 ? comparison < 0 : left.getDocBase() < right.getDocBase();
                }
            };
        }

        @Override
        public @Nullable BytesRef next() throws IOException {
            for (RunPostingsFile.Cursor cursor : matches) {
                if (cursor.advanceTerm()) {
                    queue.add(cursor);
                }
            }
            matches.clear();
            while (queue.size() > 0 && (matches.isEmpty() || queue.top().compareTerm(matches.getFirst()) == 0)) {
                matches.add(queue.pop());
            }
            return term();
        }

        @Override
        public @Nullable BytesRef term() {
            return matches.isEmpty() ? null : matches.getFirst().getTerm();
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
            postings.openTerm();
            return postings;
        }
    }
}

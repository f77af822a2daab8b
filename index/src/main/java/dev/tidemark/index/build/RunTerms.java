package dev.tidemark.index.build;

import dev.tidemark.index.merge.TermMerger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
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
        RunPostings postings = new RunPostings(this, cursors);
        return new TermMerger(cursors) {
            @Override
            public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
                postings.openTerm(getMatches(), getMatchCount());
                return postings;
            }
        };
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
}

package dev.tidemark.index.memory;

import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/** The terms and postings of one field. An exact lookup uses the hash table; only other uses sort the terms. */
public final class MemoryTerms extends Terms {
    private final OccurrenceStore.View index;
    private final IndexOptions options;
    private final DocumentOrder order;

    MemoryTerms(OccurrenceStore.View index, IndexOptions options, DocumentOrder order) {
        this.index = index;
        this.options = options;
        this.order = order;
    }

    @Override
    public TermsEnum iterator() {
        return new MemoryTermsEnum();
    }

    /** Passes each term, in no particular order, to {@code visitor}, which must not keep it. */
    public void visitTerms(Consumer<BytesRef> visitor) {
        TermTable.View terms = index.terms();
        BytesRef term = new BytesRef();
        for (int termId = 0; termId < terms.getTermCount(); termId++) {
            visitor.accept(terms.getTerm(termId, term));
        }
    }

    @Override
    public long size() {
        return index.terms().getTermCount();
    }

    @Override
    public long getSumTotalTermFreq() {
        return index.getOccurrenceCount();
    }

    @Override
    public long getSumDocFreq() {
        return index.postingCount();
    }

    @Override
    public int getDocCount() {
        return index.docCount();
    }

    @Override
    public boolean hasFreqs() {
        return options != IndexOptions.DOCS;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPositions() {
        return options == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }

    /** Lets a query read a term's list once for both its statistics and its postings. */
    private static final class OccurrenceState extends TermState {
        int termId;

        @Nullable
        LongsRef occurrences;

        @Override
        public void copyFrom(TermState other) {
            termId = ((OccurrenceState) other).termId;
            occurrences = ((OccurrenceState) other).occurrences;
        }
    }

    private final class MemoryTermsEnum extends BaseTermsEnum {
        private final TermTable.View terms = index.terms();
        private final BytesRef term = new BytesRef();
        private final @Nullable IntFunction<LongsRef> sortedOccurrences =
                order.isSorted() ? index.sortOccurrences(order) : null;
        private final @Nullable IntFunction<BytesRef> sortedTerms = order.isSorted() ? terms.copySortedTerms() : null;
        private int termId = TermTable.ABSENT;

        /** The ordinal of the last term that was reached by its ordinal. */
        private int lastOrdinal = -1;

        private @Nullable LongsRef occurrences;

        @Override
        public boolean seekExact(BytesRef target) {
            termId = terms.findTermId(target);
            occurrences = null;
            return termId != TermTable.ABSENT;
        }

        @Override
        public void seekExact(BytesRef target, TermState state) {
            termId = ((OccurrenceState) state).termId;
            occurrences = ((OccurrenceState) state).occurrences;
        }

        @Override
        public void seekExact(long ordinal) {
            lastOrdinal = (int) ordinal;
            termId = terms.getSortedIds()[lastOrdinal];
            occurrences = null;
        }

        @Override
        public SeekStatus seekCeil(BytesRef target) {
            int ordinal = terms.findCeilingIndex(terms.getSortedIds(), 0, target);
            if (ordinal == terms.getTermCount()) {
                return SeekStatus.END;
            }
            seekExact(ordinal);
            return term().equals(target) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
        }

        @Override
        public @Nullable BytesRef next() {
            long ordinal = ord() + 1;
            if (ordinal == terms.getTermCount()) {
                return null;
            }
            seekExact(ordinal);
            return term();
        }

        @Override
        public BytesRef term() {
            return sortedTerms == null ? terms.getTerm(termId, term) : sortedTerms.apply((int) ord());
        }

        @Override
        public long ord() {
            if (termId == TermTable.ABSENT) {
                return -1;
            }
            int[] sortedIds = terms.getSortedIds();
            return lastOrdinal >= 0 && sortedIds[lastOrdinal] == termId
                    ? lastOrdinal
                    : terms.findCeilingIndex(sortedIds, 0, term());
        }

        @Override
        public TermState termState() {
            OccurrenceState state = new OccurrenceState();
            state.termId = termId;
            state.occurrences = getOccurrences();
            return state;
        }

        @Override
        public int docFreq() {
            if (!hasFreqs()) {
                return getOccurrences().length;
            }
            MemoryPostings postings = new MemoryPostings(getOccurrences());
            int docCount = 0;
            while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                docCount++;
            }
            return docCount;
        }

        @Override
        public long totalTermFreq() {
            return getOccurrences().length;
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
            return new MemoryPostings(getOccurrences());
        }

        @Override
        public ImpactsEnum impacts(int flags) {
            return new SlowImpactsEnum(postings(null, flags));
        }

        private LongsRef getOccurrences() {
            if (occurrences == null) {
                occurrences = sortedOccurrences == null
                        ? index.readOccurrences(termId)
                        : sortedOccurrences.apply((int) ord());
            }
            return occurrences;
        }
    }
}

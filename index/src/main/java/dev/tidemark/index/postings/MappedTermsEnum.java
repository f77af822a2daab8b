package dev.tidemark.index.postings;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A cursor over a {@link TermDictionary}. Not thread-safe. */
public final class MappedTermsEnum extends BaseTermsEnum {
    private final MappedTerms terms;
    private final TermDictionary dictionary;
    private final int termCount;
    private final TermDictionary.Entry entry = new TermDictionary.Entry();

    MappedTermsEnum(MappedTerms terms, TermDictionary dictionary, int termCount) {
        this.terms = terms;
        this.dictionary = dictionary;
        this.termCount = termCount;
    }

    /** Opens the list of the current term, for reading in batches. */
    public MappedPostings openPostings() throws IOException {
        return terms.openPostings(entry);
    }

    @Override
    public boolean seekExact(BytesRef target) throws IOException {
        return dictionary.findEntry(detachTarget(target), FieldHeader.hashTerm(target), entry);
    }

    @Override
    public SeekStatus seekCeil(BytesRef sharedTarget) throws IOException {
        BytesRef target = detachTarget(sharedTarget);
        int low = 0;
        int high = termCount;
        // An automaton's targets ascend, and most are a few terms ahead.
        if (entry.ordinal >= 0 && entry.term.compareTo(target) < 0) {
            low = entry.ordinal + 1;
            high = low;
            for (long step = 1;
                    high < termCount && dictionary.readEntry(high, entry).compareTo(target) < 0;
                    step *= 2) {
                low = high + 1;
                high = (int) Math.min(termCount, high + step);
            }
        }
        int ordinal = dictionary.findCeilingOrdinal(target, low, high, entry);
        if (ordinal == termCount) {
            return SeekStatus.END;
        }
        seekExact(ordinal);
        return entry.term.bytesEquals(target) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    /** A seek overwrites the bytes of the current term. */
    @SuppressWarnings("ReferenceEquality")
    private BytesRef detachTarget(BytesRef target) {
        return target.bytes == entry.term.bytes ? BytesRef.deepCopyOf(target) : target;
    }

    @Override
    public void seekExact(long ordinal) throws IOException {
        if (Objects.checkIndex(ordinal, termCount) != entry.ordinal) {
            dictionary.readEntry((int) ordinal, entry);
        }
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        return entry.ordinal == termCount - 1 ? null : dictionary.readEntry(entry.ordinal + 1, entry);
    }

    @Override
    public BytesRef term() {
        return entry.term;
    }

    @Override
    public long ord() {
        return entry.ordinal;
    }

    @Override
    public int docFreq() throws IOException {
        return entry.getHeader().docFreq();
    }

    @Override
    public long totalTermFreq() throws IOException {
        return entry.getHeader().totalTermFreq();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
        return impacts(flags);
    }

    @Override
    public ImpactsEnum impacts(int flags) throws IOException {
        return openPostings().openCursor();
    }
}

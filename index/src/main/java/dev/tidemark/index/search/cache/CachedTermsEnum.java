package dev.tidemark.index.search.cache;

import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.OrdTermState;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOBooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The terms of a {@link CachedPostings}, in order. Only positions are read from the segment's files. */
public final class CachedTermsEnum extends BaseTermsEnum {
    private final CachedPostings field;
    private final Terms uncachedTerms;
    private final BytesRefBuilder term = new BytesRefBuilder();
    private int keyOffset;

    /** Unknown after an exact seek. */
    private int ordinal = -1;

    private boolean hasOrdinal = true;

    public CachedTermsEnum(CachedPostings field, Terms uncachedTerms) {
        this.field = field;
        this.uncachedTerms = uncachedTerms;
    }

    public PostingList openList() {
        return field.openList(keyOffset);
    }

    @Override
    public boolean seekExact(BytesRef target) {
        keyOffset = field.findKeyOffset(new TermKey(target));
        hasOrdinal = false;
        return keyOffset != 0;
    }

    @Override
    public IOBooleanSupplier prepareSeekExact(BytesRef target) {
        return () -> seekExact(target);
    }

    @Override
    public void seekExact(BytesRef target, TermState state) {
        keyOffset = (int) ((OrdTermState) state).ord;
        hasOrdinal = false;
    }

    @Override
    public void seekExact(long newOrdinal) {
        ordinal = (int) newOrdinal;
        hasOrdinal = true;
        keyOffset = field.getKeyOffset(ordinal);
    }

    @Override
    public TermState termState() {
        OrdTermState state = new OrdTermState();
        state.ord = keyOffset;
        return state;
    }

    @Override
    public SeekStatus seekCeil(BytesRef target) {
        int low = field.findCeilingOrdinal(target);
        if (low == field.termCount) {
            return SeekStatus.END;
        }
        seekExact(low);
        return term().equals(target) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    @Override
    public @Nullable BytesRef next() {
        if (ord() + 1 == field.termCount) {
            return null;
        }
        seekExact(ordinal + 1L);
        return term();
    }

    @Override
    public BytesRef term() {
        return field.readTerm(keyOffset, term);
    }

    @Override
    public long ord() {
        if (!hasOrdinal) {
            seekCeil(BytesRef.deepCopyOf(term()));
        }
        return ordinal;
    }

    @Override
    public int docFreq() {
        return openList().getDocFreq();
    }

    /** A lower bound, since {@link LiveSearcher} does not read it. */
    @Override
    public long totalTermFreq() {
        return docFreq();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
        int offset = keyOffset;
        return new CachedPostingsEnum(openList(), () -> {
            TermsEnum position = uncachedTerms.iterator();
            position.seekExact(field.readTerm(offset, new BytesRefBuilder()));
            return position.postings(null, flags);
        });
    }

    @Override
    public ImpactsEnum impacts(int flags) {
        return new SlowImpactsEnum(postings(null, flags));
    }
}

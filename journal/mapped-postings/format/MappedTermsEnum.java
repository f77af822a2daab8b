package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.FieldHeader.SAMPLE_INTERVAL;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** A cursor over the dictionary that a {@link FieldHeader} describes. It has at least one term. Not thread-safe. */
public final class MappedTermsEnum extends BaseTermsEnum {
    private static final int SHORT_SEEK_TERM_COUNT = 8;

    private final MappedTerms terms;
    private final FieldHeader field;
    private final IndexInput entries;
    private final RandomAccessInput words;
    private final BytesRefBuilder term = new BytesRefBuilder();
    private int ordinal = -1;
    private @Nullable TermHeader header;

    MappedTermsEnum(MappedTerms terms, FieldHeader field, IndexInput entries, RandomAccessInput words) {
        this.terms = terms;
        this.field = field;
        this.entries = entries;
        this.words = words;
    }

    /** Opens the list of the current term, for reading in batches. */
    public MappedPostings openPostings() throws IOException {
        return terms.openPostings(getHeader());
    }

    @Override
    public boolean seekExact(BytesRef target) throws IOException {
        int hash = FieldHeader.hashTerm(target);
        long slotOffset = field.getSlotsOffset() + field.computeFirstSlot(hash) * Long.BYTES;
        for (int probe = 0; probe < FieldHeader.MAX_PROBE_COUNT; probe++) {
            long slot = words.readLong(slotOffset + (long) probe * Long.BYTES);
            if (slot == 0) {
                return false;
            }
            long entryOffset = FieldHeader.decodeEntryOffset(slot);
            if (slot == FieldHeader.encodeSlot(hash, entryOffset)) {
                entries.seek(entryOffset);
                if (readEntry().bytesEquals(target)) {
                    return true;
                }
            }
        }
        return seekCeil(target) == SeekStatus.FOUND;
    }

    @Override
    public SeekStatus seekCeil(BytesRef target) throws IOException {
        // An automaton's targets ascend, and most are a few terms ahead.
        if (ordinal >= 0 && term.get().compareTo(target) < 0) {
            for (int count = 0; count < SHORT_SEEK_TERM_COUNT && next() != null; count++) {
                if (term.get().compareTo(target) >= 0) {
                    return scanTerms(target);
                }
            }
            seekSample(target, ordinal / SAMPLE_INTERVAL, 1);
        } else {
            seekSample(target, 0, Integer.highestOneBit(field.getSampleCount()));
        }
        return scanTerms(target);
    }

    /** Reads the last sample up to {@code target}, by an exponential search from {@code firstSample}. */
    private void seekSample(BytesRef target, int firstSample, int firstStep) throws IOException {
        int sample = firstSample;
        int step = firstStep;
        for (; isSampleAtMost(sample + step, target); step <<= 1) {
            sample += step;
        }
        for (step >>= 1; step > 0; step >>= 1) {
            sample += isSampleAtMost(sample + step, target) ? step : 0;
        }
        readSample(sample);
    }

    private boolean isSampleAtMost(int sample, BytesRef target) throws IOException {
        return sample < field.getSampleCount() && readSample(sample).compareTo(target) <= 0;
    }

    private SeekStatus scanTerms(BytesRef target) throws IOException {
        for (BytesRef current = term.get(); current != null; current = next()) {
            int comparison = current.compareTo(target);
            if (comparison >= 0) {
                return comparison == 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
            }
        }
        return SeekStatus.END;
    }

    @Override
    public void seekExact(long targetOrdinal) throws IOException {
        readSample((int) (Objects.checkIndex(targetOrdinal, field.termCount()) / SAMPLE_INTERVAL));
        while (ordinal < targetOrdinal) {
            readEntry();
        }
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        if (ordinal == field.termCount() - 1) {
            return null;
        }
        return ordinal < 0 ? readSample(0) : readEntry();
    }

    @Override
    public BytesRef term() {
        return term.get();
    }

    @Override
    public long ord() {
        return ordinal;
    }

    @Override
    public int docFreq() {
        return getHeader().docFreq();
    }

    @Override
    public long totalTermFreq() {
        return getHeader().totalTermFreq();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
        return impacts(flags);
    }

    @Override
    public ImpactsEnum impacts(int flags) throws IOException {
        return terms.openCursor(getHeader());
    }

    private TermHeader getHeader() {
        return Objects.requireNonNull(header, "the cursor is not positioned on a term");
    }

    private BytesRef readSample(int sample) throws IOException {
        entries.seek(words.readLong(field.samplesOffset() + (long) sample * Long.BYTES));
        return readEntry();
    }

    private BytesRef readEntry() throws IOException {
        int length = entries.readVInt();
        term.growNoCopy(length);
        term.setLength(length);
        entries.readBytes(term.bytes(), 0, length);
        ordinal = entries.readVInt();
        header = TermHeader.readHeader(entries);
        return term.get();
    }
}

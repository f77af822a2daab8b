package dev.tidemark.index.postings;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** One field of a segment. Thread-safe. */
public final class MappedTerms extends Terms {
    private final SegmentFiles files;
    private final TermDictionary dictionary;
    private final FieldHeader header;
    private final IndexOptions options;
    private volatile @Nullable SharedTerms sharedTerms;

    /** The instance {@code otherHeader} identifies the other field, and keeps none of its memory reachable. */
    private record SharedTerms(FieldHeader otherHeader, FixedBitSet ordinals) {}

    /** The files that a segment's fields share.  */
    record SegmentFiles(MappedFile lists, String listsName, MappedFile positions, int maxDoc) {}

    MappedTerms(SegmentFiles files, TermDictionary dictionary, FieldHeader header, IndexOptions options) {
        this.files = files;
        this.dictionary = dictionary;
        this.header = header;
        this.options = options;
    }

    /**
     * Looks {@code terms[i]} up in each {@code fields[i]} that is not null. Each lookup is a chain of cache misses, so short
     * loops first load each link of all chains, whose misses then overlap.
     */
    @SuppressWarnings("ReferenceEquality")
    public static @Nullable MappedPostings[] findPostings(@Nullable MappedTerms[] fields, BytesRef[] terms)
            throws IOException {
        int[] hashes = new int[fields.length];
        Prefetcher prefetcher = new Prefetcher();
        for (int i = 0; i < fields.length; i++) {
            MappedTerms field = fields[i];
            hashes[i] = i > 0 && terms[i] == terms[i - 1] ? hashes[i - 1] : FieldHeader.hashTerm(terms[i]);
            if (field != null) {
                field.dictionary.prefetchBucket(hashes[i], prefetcher);
            }
        }
        prefetcher.loadLines();
        long[] entryOffsets = new long[fields.length];
        for (int i = 0; i < fields.length; i++) {
            MappedTerms field = fields[i];
            if (field != null) {
                entryOffsets[i] = field.dictionary.prefetchEntry(hashes[i], prefetcher);
            }
        }
        prefetcher.loadLines();
        @Nullable MappedPostings[] lists = new MappedPostings[fields.length];
        TermDictionary.Entry entry = new TermDictionary.Entry();
        for (int i = 0; i < fields.length; i++) {
            MappedTerms field = fields[i];
            if (field != null && field.dictionary.findEntry(terms[i], hashes[i], entryOffsets[i], entry)) {
                MappedPostings list = field.openPostings(entry);
                list.prefetchStart(prefetcher);
                lists[i] = list;
            }
        }
        prefetcher.loadLines();
        return lists;
    }

    /** Looks all {@code terms} up in this field. */
    public @Nullable MappedPostings[] findPostings(BytesRef[] terms) throws IOException {
        MappedTerms[] fields = new MappedTerms[terms.length];
        Arrays.fill(fields, this);
        return findPostings(fields, terms);
    }

    /**
     * Passes at least the terms with {@code prefix} within {@code editCount} edits of {@code term} to {@code visitor},
     * with their ordinals, except the {@code skippedOrdinals}. The visitor must not keep a term.
     */
    public void visitSimilarTerms(
            BytesRef term, BytesRef prefix, int editCount, Bits skippedOrdinals, ObjIntConsumer<BytesRef> visitor)
            throws IOException {
        int fromOrdinal = 0;
        int toOrdinal = header.termCount();
        if (prefix.length > 0) {
            BytesRefBuilder afterPrefix = new BytesRefBuilder();
            afterPrefix.append(prefix);
            // UTF-8 has no such byte.
            afterPrefix.append((byte) 0xFF);
            TermDictionary.Entry scratch = new TermDictionary.Entry();
            toOrdinal = dictionary.findCeilingOrdinal(afterPrefix.get(), 0, header.termCount(), scratch);
            fromOrdinal = dictionary.findCeilingOrdinal(prefix, 0, header.termCount(), scratch);
        }
        dictionary.visitSimilarTerms(term, editCount, fromOrdinal, toOrdinal, skippedOrdinals, visitor);
    }

    /**
     * Returns bits, by ordinal, in which callers mark the terms that {@code other} has too. The marks last until a call with
     * another argument. A race between two threads can only lose a mark.
     */
    @SuppressWarnings("ReferenceEquality")
    public FixedBitSet getSharedTermBits(MappedTerms other) {
        SharedTerms shared = sharedTerms;
        if (shared == null || shared.otherHeader() != other.header) {
            shared = new SharedTerms(other.header, new FixedBitSet(header.termCount()));
            sharedTerms = shared;
        }
        return shared.ordinals();
    }

    @Override
    public MappedTermsEnum iterator() {
        return new MappedTermsEnum(this, dictionary, header.termCount());
    }

    MappedPostings openPostings(TermDictionary.Entry entry) throws IOException {
        return new MappedPostings(files, entry.ordinal, entry.getHeader(), options);
    }

    @Override
    public long size() {
        return header.termCount();
    }

    @Override
    public long getSumTotalTermFreq() {
        return header.sumTotalTermFreq();
    }

    @Override
    public long getSumDocFreq() {
        return header.sumDocFreq();
    }

    @Override
    public int getDocCount() {
        return header.docCount();
    }

    @Override
    public boolean hasFreqs() {
        return MappedPostingsFormat.hasFrequencies(options);
    }

    @Override
    public boolean hasPositions() {
        return MappedPostingsFormat.hasPositions(options);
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

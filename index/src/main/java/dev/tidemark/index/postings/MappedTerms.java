package dev.tidemark.index.postings;

import java.io.IOException;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** One field of a segment. Thread-safe. */
public final class MappedTerms extends Terms {
    private final SegmentFiles files;
    private final TermDictionary dictionary;
    private final FieldHeader header;
    private final IndexOptions options;

    /** The files that a segment's fields share. They are mapped, so reads at an absolute offset are thread-safe. */
    record SegmentFiles(MappedFile lists, String listsName, RandomAccessInput positions, int maxDoc) {}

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
    public static @Nullable MappedPostings[] findPostings(@Nullable MappedTerms[] fields, BytesRef[] terms)
            throws IOException {
        int[] hashes = new int[fields.length];
        long[] offsets = new long[fields.length];
        for (int i = 0; i < fields.length; i++) {
            MappedTerms field = fields[i];
            hashes[i] = FieldHeader.hashTerm(terms[i]);
            offsets[i] = field == null ? 0 : field.dictionary.getBucketOffset(hashes[i]);
        }
        prefetchOffsets(fields, offsets);
        for (int i = 0; i < fields.length; i++) {
            MappedTerms field = fields[i];
            offsets[i] = field == null ? 0 : field.dictionary.guessEntryOffset(hashes[i]);
        }
        prefetchOffsets(fields, offsets);
        @Nullable MappedPostings[] lists = new MappedPostings[fields.length];
        TermDictionary.Entry entry = new TermDictionary.Entry();
        for (int i = 0; i < fields.length; i++) {
            MappedTerms field = fields[i];
            if (field != null && field.dictionary.findEntry(terms[i], hashes[i], entry)) {
                lists[i] = field.openPostings(entry);
            }
        }
        return lists;
    }

    /** Overwrites {@code offsets}, because the compiler would remove a load whose result is unused. */
    private static void prefetchOffsets(@Nullable MappedTerms[] fields, long[] offsets) {
        for (int i = 0; i < fields.length; i++) {
            MappedTerms field = fields[i];
            if (field != null && offsets[i] != 0) {
                offsets[i] = field.dictionary.prefetchByte(offsets[i]);
            }
        }
    }

    /**
     * Passes at least the terms with {@code prefix} within {@code editCount} edits of {@code term} to {@code visitor},
     * which must not keep them.
     */
    public void visitSimilarTerms(BytesRef term, BytesRef prefix, int editCount, Consumer<BytesRef> visitor)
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
        dictionary.visitSimilarTerms(term, editCount, fromOrdinal, toOrdinal, visitor);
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

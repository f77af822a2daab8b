package dev.tidemark.index.search.cache;

import static dev.tidemark.index.search.cache.CachedPostings.BLOCK_SIZE;
import static dev.tidemark.index.search.cache.CachedPostings.HEADER_WORDS;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.tidemark.index.runtime.CpuScheduler;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/** Builds one {@link CachedPostings}. Not thread-safe. */
final class PostingsCopier {
    /** Bit sets add about a fifth to the 4 bytes of a posting, and at most triple them. */
    private static final int ESTIMATED_BYTES_PER_POSTING = 5;

    private static final int ESTIMATED_BYTES_PER_TERM = 44;
    private static final int NORM_COUNT = 256;
    private static final int MAX_FREQUENCY = 1 << 10;

    private final MemorySegment memory;
    private final int slotCount;
    private final int impactBits;
    private final byte[] norms;

    /** The offset of each term's first posting. */
    private final int[] starts;

    /** In the order of their first use, which numbers them until {@link #rankImpacts}. */
    private final List<Integer> impacts = new ArrayList<>(List.of(0));

    /** By frequency above norm; 0 for an impact that has not occurred. */
    private short[] impactNumbers = new short[2 * NORM_COUNT];

    private PostingsCopier(MemorySegment memory, int termCount, byte[] norms) {
        this.memory = memory;
        this.norms = norms;
        slotCount = CachedPostings.countSlots(termCount);
        starts = new int[termCount];
        impactBits = Math.min(ImpactTable.IMPACT_BITS, Integer.SIZE - 1 - PackedInts.bitsRequired(norms.length));
    }

    static long estimateBytes(Terms terms) throws IOException {
        return terms.getSumDocFreq() * ESTIMATED_BYTES_PER_POSTING
                + terms.size() * ESTIMATED_BYTES_PER_TERM
                + TermLookups.PADDING_WORDS * Integer.BYTES;
    }

    /** Returns null if the copy would exceed {@code maxBytes}, or if the field has too many distinct impacts. */
    @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
    static @Nullable CachedPostings copyField(LeafReader segment, String fieldName, long maxBytes) throws IOException {
        Terms terms = Terms.getTerms(segment, fieldName);
        int maxDoc = segment.maxDoc();
        long wordCount = TermLookups.PADDING_WORDS;
        int termCount = 0;
        for (TermsEnum iterator = terms.iterator(); iterator.next() != null; termCount++) {
            wordCount += TermKey.countWords(iterator.term().length)
                    + HEADER_WORDS
                    + countListWords(iterator.docFreq(), maxDoc);
        }
        wordCount += 2L * CachedPostings.countSlots(termCount) + 2L * termCount;
        if (wordCount > Math.min(maxBytes / Integer.BYTES, Integer.MAX_VALUE / 2)) {
            return null;
        }
        Arena arena = Arena.ofShared();
        CachedPostings copy = null;
        try {
            MemorySegment memory = HugePages.allocateMemory(arena, wordCount * Integer.BYTES);
            PostingsCopier copier = new PostingsCopier(memory, termCount, readNorms(segment, fieldName));
            if (copier.tryAddTerms(terms.iterator())) {
                int[] impacts =
                        copier.rankImpacts(new LengthNormalization(terms.getSumTotalTermFreq(), terms.getDocCount()));
                copy = new CachedPostings(arena, memory, termCount, copier.impactBits, maxDoc, impacts);
            }
            return copy;
        } finally {
            if (copy == null) {
                arena.close();
            }
        }
    }

    private static long countListWords(int docFreq, int maxDoc) {
        long bitSetWords = CachedPostings.hasBitSet(docFreq, maxDoc) ? 3L * FixedBitSet.bits2words(maxDoc) : 0;
        return bitSetWords + docFreq + docFreq / BLOCK_SIZE;
    }

    private static byte[] readNorms(LeafReader segment, String fieldName) throws IOException {
        byte[] norms = new byte[segment.maxDoc()];
        NumericDocValues values = segment.getNormValues(fieldName);
        for (int docId = 0; docId < norms.length; docId++) {
            norms[docId] = (byte) CachedSegment.readNorm(values, docId);
        }
        return norms;
    }

    private boolean tryAddTerms(TermsEnum terms) throws IOException {
        PostingsEnum postings = null;
        int offset = 2 * slotCount + 2 * starts.length;
        for (int ordinal = 0; terms.next() != null; ordinal++) {
            writeWord(2 * slotCount + ordinal, offset);
            writeWord(2 * slotCount + starts.length + ordinal, TermSignature.computeSignature(terms.term()));
            offset = addKey(terms.term(), offset) + HEADER_WORDS;
            CpuScheduler.yieldCpu();
            starts[ordinal] = offset;
            writeWord(offset - 1, terms.docFreq());
            postings = terms.postings(postings, PostingsEnum.FREQS);
            if (!tryAddPostings(postings, offset)) {
                return false;
            }
            offset += (int) countListWords(terms.docFreq(), norms.length);
        }
        return true;
    }

    private boolean tryAddPostings(PostingsEnum postings, int start) throws IOException {
        int offset = start;
        for (int docId = postings.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; docId = postings.nextDoc()) {
            int frequency = postings.freq();
            if (frequency > MAX_FREQUENCY) {
                return false;
            }
            int impact = (frequency << Byte.SIZE) | Byte.toUnsignedInt(norms[docId]);
            if (impact >= impactNumbers.length || impactNumbers[impact] == 0) {
                if (impacts.size() == 1 << impactBits) {
                    return false;
                }
                impactNumbers = ArrayUtil.grow(impactNumbers, impact + 1);
                impactNumbers[impact] = (short) impacts.size();
                impacts.add(impact);
            }
            writeWord(offset++, (docId << impactBits) | impactNumbers[impact]);
        }
        return true;
    }

    /** Returns the offset after the key. */
    private int addKey(BytesRef term, int offset) {
        int[] words = TermKey.packBytes(term);
        int hash = TermKey.hashWords(words);
        int slot = CachedPostings.selectFirstSlot(hash, slotCount);
        while (memory.getAtIndex(JAVA_LONG_UNALIGNED, slot) != 0) {
            slot = CachedPostings.selectNextSlot(slot, slotCount);
        }
        memory.setAtIndex(JAVA_LONG_UNALIGNED, slot, ((long) hash << Integer.SIZE) | offset);
        for (int i = 0; i < words.length; i++) {
            writeWord(offset + i, words[i]);
        }
        return offset + words.length;
    }

    /** Renumbers the impacts by their scores in this segment alone, and returns them in that order. */
    private int[] rankImpacts(LengthNormalization normalization) {
        impacts.subList(1, impacts.size())
                .sort(Comparator.comparingDouble(impact -> normalization.computeFactor(impact >>> Byte.SIZE, impact)));
        int[] ranks = new int[impacts.size()];
        for (int rank = 0; rank < ranks.length; rank++) {
            ranks[impactNumbers[impacts.get(rank)]] = rank;
        }
        for (int start : starts) {
            int docFreq = readWord(start - 1);
            CpuScheduler.yieldCpu();
            renumberImpacts(start, docFreq, ranks);
            if (CachedPostings.hasBitSet(docFreq, norms.length)) {
                addBitSet(start, docFreq);
            }
        }
        return impacts.stream().mapToInt(Integer::intValue).toArray();
    }

    private void renumberImpacts(int start, int docFreq, int[] ranks) {
        int impactMask = (1 << impactBits) - 1;
        int maximum = 0;
        for (int first = 0; first < docFreq; first += BLOCK_SIZE) {
            int blockMaximum = 0;
            int end = start + Math.min(docFreq, first + BLOCK_SIZE);
            for (int offset = start + first; offset < end; offset++) {
                int posting = readWord(offset);
                int rank = ranks[posting & impactMask];
                writeWord(offset, (posting & ~impactMask) | rank);
                blockMaximum = Math.max(blockMaximum, rank);
            }
            if (first + BLOCK_SIZE <= docFreq) {
                writeWord(start + docFreq + first / BLOCK_SIZE, blockMaximum);
            }
            maximum = Math.max(maximum, blockMaximum);
        }
        writeWord(start - HEADER_WORDS, maximum);
    }

    private void addBitSet(int start, int docFreq) {
        int offset = start + docFreq + docFreq / BLOCK_SIZE;
        int longCount = FixedBitSet.bits2words(norms.length);
        int index = 0;
        for (int i = 0; i < longCount; i++) {
            writeWord(offset + 2 * longCount + i, index);
            long bits = 0;
            for (int docId; index < docFreq && (docId = readWord(start + index) >>> impactBits) >> 6 == i; index++) {
                bits |= 1L << docId;
            }
            memory.set(JAVA_LONG_UNALIGNED, (offset + 2L * i) * Integer.BYTES, bits);
        }
    }

    private int readWord(int offset) {
        return memory.getAtIndex(JAVA_INT_UNALIGNED, offset);
    }

    private void writeWord(int offset, int word) {
        memory.setAtIndex(JAVA_INT_UNALIGNED, offset, word);
    }
}

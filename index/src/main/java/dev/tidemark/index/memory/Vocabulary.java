package dev.tidemark.index.memory;

import dev.tidemark.mapping.AsciiTokenizer;
import dev.tidemark.mapping.StandardTextField;
import dev.tidemark.mapping.WordTextField;
import java.io.IOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/**
 * The terms of one field, and a cache from each word of a {@link WordTextField} to its term, so that the analyzer runs
 * once per distinct word. A short word is stored in its slot, and its lookup is one cache miss. Not thread-safe.
 */
final class Vocabulary {
    private static final int BATCH_WORD_COUNT = 128;
    private static final int MAX_INLINE_BYTES = Long.BYTES + Integer.BYTES;
    private static final long TAIL_MASK = 0xffff_ffffL;

    private final ArrayAllocator allocator;
    private final TermTable terms;
    private final TermTable longWords;
    private int[] longWordTermIds = new int[0];

    /**
     * Open addressing, with two longs per slot: the first eight bytes of a word, and its term id above its next four
     * bytes. No word has a zero byte, so zeros pad a word and mark an empty slot.
     */
    private long[] slots = new long[32];

    private int inlineWordCount;

    private final int[] wordOffsets = new int[BATCH_WORD_COUNT];
    private final int[] wordLengths = new int[BATCH_WORD_COUNT];
    private final long[] wordHeads = new long[BATCH_WORD_COUNT];
    private final long[] wordTails = new long[BATCH_WORD_COUNT];
    private final int[] termIds = new int[BATCH_WORD_COUNT];

    Vocabulary(ArrayAllocator allocator) {
        this.allocator = allocator;
        terms = new TermTable(allocator);
        longWords = new TermTable(allocator);
    }

    TermTable getTerms() {
        return terms;
    }

    /** Returns the term id of a word of the last batch, or {@link TermTable#ABSENT} if the analyzer removes it. */
    int getTermId(int word) {
        return termIds[word];
    }

    /** Resolves the next batch of words of {@code field}, and returns their count: 0 at the end. */
    int resolveWords(AsciiTokenizer tokenizer, WordTextField field, Analyzer analyzer) throws IOException {
        byte[] text = tokenizer.getText();
        int count = 0;
        for (BytesRef word; count < BATCH_WORD_COUNT && (word = tokenizer.readTerm()) != null; count++) {
            wordOffsets[count] = word.offset;
            wordLengths[count] = word.length;
            wordHeads[count] = TermTable.packBytes(text, word.offset, Math.min(word.length, Long.BYTES));
            wordTails[count] = TermTable.packBytes(
                    text, word.offset + Long.BYTES, Math.clamp(word.length - Long.BYTES, 0, Integer.BYTES));
        }
        // This loop has no branch, so the processor overlaps its cache misses.
        for (int word = 0; word < count; word++) {
            termIds[word] = (int) slots[TermTable.computeHomeSlot(slots, wordHeads[word], wordTails[word])];
        }
        for (int word = 0; word < count; word++) {
            int slot = findSlot(wordHeads[word], wordTails[word], slots);
            termIds[word] = slots[slot] != 0 && wordLengths[word] <= MAX_INLINE_BYTES
                    ? (int) (slots[slot + 1] >> Integer.SIZE)
                    : resolveOtherWord(word, new BytesRef(text, wordOffsets[word], wordLengths[word]), field, analyzer);
        }
        return count;
    }

    private int resolveOtherWord(int word, BytesRef text, WordTextField field, Analyzer analyzer) throws IOException {
        if (text.length > MAX_INLINE_BYTES) {
            int wordId = longWords.findTermId(text);
            if (wordId == TermTable.ABSENT) {
                int termId = analyzeWord(text, field, analyzer);
                wordId = longWords.addTerm(text);
                longWordTermIds = allocator.ensureLength(longWordTermIds, wordId + 1);
                longWordTermIds[wordId] = termId;
            }
            return longWordTermIds[wordId];
        }
        int termId = analyzeWord(text, field, analyzer);
        storeSlot(wordHeads[word], (long) termId << Integer.SIZE | wordTails[word], slots);
        if (++inlineWordCount * 3L > slots.length) {
            growSlots();
        }
        return termId;
    }

    private int analyzeWord(BytesRef word, WordTextField field, Analyzer analyzer) throws IOException {
        if (field instanceof StandardTextField) {
            return terms.addTerm(word);
        }
        try (TokenStream tokens = analyzer.tokenStream(field.name(), word.utf8ToString())) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            tokens.reset();
            int termId = tokens.incrementToken() ? terms.addTerm(term.getBytesRef()) : TermTable.ABSENT;
            tokens.end();
            return termId;
        }
    }

    private void growSlots() {
        allocator.addBytes((long) slots.length * Long.BYTES);
        long[] grown = new long[slots.length * 2];
        for (int slot = 0; slot < slots.length; slot += 2) {
            if (slots[slot] != 0) {
                storeSlot(slots[slot], slots[slot + 1], grown);
            }
        }
        slots = grown;
    }

    private static void storeSlot(long head, long termIdAndTail, long[] table) {
        int slot = findSlot(head, termIdAndTail & TAIL_MASK, table);
        table[slot] = head;
        table[slot + 1] = termIdAndTail;
    }

    /** Returns the index of the word's slot, or of the empty slot that it would take. */
    private static int findSlot(long head, long tail, long[] table) {
        int slot = TermTable.computeHomeSlot(table, head, tail);
        while (((table[slot] ^ head) | ((table[slot + 1] & TAIL_MASK) ^ tail)) != 0 && table[slot] != 0) {
            slot = (slot + 2) & (table.length - 1);
        }
        return slot;
    }
}

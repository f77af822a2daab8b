package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.CombinedPostings;
import dev.tidemark.index.combined.PostingArray;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link TextShape} in one segment, with its exact test and the bounds of its scores. Documents may come in any order. Not thread-safe. */
final class SegmentText {
    /** A term that the segment has. {@code number} is its position in the shape. */
    record Term(int number, CombinedPostings postings) {
        PostingArray getUnion() {
            return postings.union();
        }

        /** Returns the column with the impacts of {@code field} in {@code list}, which is the union or that field's own. */
        int getColumn(PostingArray list, int field) {
            return list.equals(getUnion()) ? field : 0;
        }

        CombinedPostings.Field getField(int field) {
            return postings.fields().get(field);
        }
    }

    /** Stands for no term of the shape. */
    static final int NO_TERM = -1;

    final Workspace workspace;
    final TextShape shape;

    /** In the order of the shape. */
    final List<Term> terms = new ArrayList<>();

    final List<Term> rarestFirst;

    /** By {@link #getSlot}. Computed on first use, since weights need the terms' live documents counted. */
    private float @Nullable [] maxScores;

    private float maxScore = Float.NaN;

    /** {@code postings} has one element for each term of {@code shape}, which is null if the segment lacks it. */
    SegmentText(Workspace workspace, TextShape shape, @Nullable CombinedPostings[] postings) {
        this.workspace = workspace;
        this.shape = shape;
        for (int term = 0; term < postings.length; term++) {
            CombinedPostings lists = postings[term];
            if (lists != null) {
                terms.add(new Term(term, lists));
            }
        }
        rarestFirst = new ArrayList<>(terms);
        rarestFirst.sort(Comparator.comparingInt(term -> term.getUnion().getSize()));
    }

    /** A <em>slot</em> is a term in a field. A set of slots has one bit for each. */
    int getSlot(Term term, int field) {
        return term.number * shape.getFieldCount() + field;
    }

    long getSlots(Term term) {
        return ((1L << shape.getFieldCount()) - 1) << getSlot(term, 0);
    }

    /** Returns the slots of {@code field} that have postings. */
    long findFieldSlots(int field) {
        long slots = 0;
        for (Term term : terms) {
            slots |= term.getField(field).docFreq() > 0 ? 1L << getSlot(term, field) : 0;
        }
        return slots;
    }

    long findAllSlots() {
        long slots = 0;
        for (int field = 0; field < shape.getFieldCount(); field++) {
            slots |= findFieldSlots(field);
        }
        return slots;
    }

    int countTerms(long slots) {
        int count = 0;
        for (Term term : terms) {
            count += (slots & getSlots(term)) == 0 ? 0 : 1;
        }
        return count;
    }

    /** Returns a list with at least the documents that have {@code term} in any of {@code slots}. */
    PostingArray findShortestList(Term term, long slots) {
        long fields = (slots & getSlots(term)) >>> getSlot(term, 0);
        PostingArray ownList = Long.bitCount(fields) == 1
                ? term.getField(Long.numberOfTrailingZeros(fields)).ownList()
                : null;
        return ownList == null ? term.getUnion() : ownList;
    }

    TermWeight getWeight(Term term, int field) throws IOException {
        return shape.getPlan(term.number, field).getWeight();
    }

    private float[] getMaxScores() throws IOException {
        if (maxScores == null) {
            float[] scores = new float[shape.getTermCount() * shape.getFieldCount()];
            for (Term term : terms) {
                for (int field = 0; field < shape.getFieldCount(); field++) {
                    for (int impact : term.getField(field).maxImpacts()) {
                        int slot = getSlot(term, field);
                        scores[slot] =
                                Math.max(scores[slot], getWeight(term, field).computeScore(impact));
                    }
                }
            }
            maxScores = scores;
        }
        return maxScores;
    }

    /** Returns the highest score of {@code term} in any of {@code slots}. */
    float findMaxScore(Term term, long slots) throws IOException {
        float[] scores = getMaxScores();
        float best = 0;
        for (long remaining = slots & getSlots(term); remaining != 0; remaining &= remaining - 1) {
            best = Math.max(best, scores[Long.numberOfTrailingZeros(remaining)]);
        }
        return best;
    }

    /** Bounds the score of a document that has only {@code slots}. It rounds as {@link TextScorer} does. */
    float sumMaxScores(long slots) throws IOException {
        double sum = 0;
        for (Term term : terms) {
            sum += findMaxScore(term, slots);
        }
        return (float) sum;
    }

    /** Returns sets of slots. A document's score is its highest in any of them. */
    long[] listSlotGroups() {
        if (!shape.perField() && terms.size() > 1) {
            return new long[] {findAllSlots()};
        }
        long[] groups = new long[shape.getFieldCount()];
        Arrays.setAll(groups, this::findFieldSlots);
        return groups;
    }

    float getMaxScore() throws IOException {
        if (Float.isNaN(maxScore)) {
            float best = 0;
            for (long slots : listSlotGroups()) {
                best = Math.max(best, countTerms(slots) < shape.minTermCount() ? 0 : sumMaxScores(slots));
            }
            maxScore = best;
        }
        return maxScore;
    }

    /** Keeps the matches among the first {@code count} {@code docIds}, which are known to have {@code knownTerm}; returns their number. */
    int retainMatches(int[] docIds, int count, int knownTerm) {
        boolean readsFields = shape.perField() && shape.minTermCount() > 1;
        int[] indexes = workspace.ints.acquireElement();
        int[] impacts = workspace.ints.acquireElement();
        // One byte for each field. Its highest bit is set once there are enough terms.
        int[] termCounts = workspace.ints.acquireElement();
        Arrays.fill(
                termCounts,
                0,
                count,
                (0x80 - shape.minTermCount()) * 0x01010101 + (readsFields || knownTerm == NO_TERM ? 0 : 1));
        for (Term term : terms) {
            if (readsFields || term.number != knownTerm) {
                workspace.maybeCheckDeadline();
                findIndexes(term.getUnion(), docIds, count, indexes);
                for (int field = 0; readsFields && field < shape.getFieldCount(); field++) {
                    term.getUnion().readImpacts(field, indexes, count, impacts);
                    addPresence(impacts, 0, count, termCounts, field * Byte.SIZE);
                }
                if (!readsFields) {
                    addPresence(indexes, term.getUnion().getSize(), count, termCounts, 0);
                }
            }
        }
        for (int i = 0; i < count; i++) {
            termCounts[i] &= 0x80808080;
            termCounts[i] = (termCounts[i] >>> 1) - 1;
        }
        int matchCount = IntBatches.retainAtLeast(docIds, count, termCounts, 0);
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        return matchCount;
    }

    /** Adds {@code 1 << shift} to the element of {@code counts} for each of {@code values} other than {@code absentValue}. None is negative. */
    static void addPresence(int[] values, int absentValue, int count, int[] counts, int shift) {
        for (int i = 0; i < count; i++) {
            counts[i] += (-(values[i] ^ absentValue) >>> (Integer.SIZE - 1)) << shift;
        }
    }

    /** As {@link PostingArray#findIndexes}, but unless all terms are required, it looks up only the documents that pass the filter. */
    void findIndexes(PostingArray list, int[] docIds, int count, int[] indexes) {
        if (shape.minTermCount() < terms.size()) {
            PostingScan.findSparseIndexes(workspace, list, docIds, count, indexes);
        } else {
            list.findIndexes(docIds, count, indexes, workspace.ints.acquireElement());
            workspace.ints.releaseElement();
        }
    }
}

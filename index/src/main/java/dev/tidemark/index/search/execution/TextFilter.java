package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.PostingArray;
import dev.tidemark.index.postings.MappedPostings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drops documents that cannot have enough terms or reach a minimum score, by probing the filters of the lists. Each document has a
 * <em>slack</em>: the terms and the score that it may still lack, as two counters in one int. A list that lacks the document subtracts
 * its <em>loss</em>, and a counter that becomes negative clears the guard bit above it.
 */
final class TextFilter {
    private static final int TERM_LOSS = 1 << 24;
    private static final int SCORE_GUARD = 1 << 23;
    private static final int GUARDS = (1 << 30) | SCORE_GUARD;

    /** The sum of all maximum scores, in the unit of the score counter. */
    private static final int SCORE_RANGE = 1 << 21;

    /** Covers the rounding of scores and of their sum, in the same unit. */
    private static final int SCORE_MARGIN = 4;

    /** The impacts in {@code column} of the {@code list} that the documents come from. Other fields give its term at most {@code otherScore}. */
    record LeadImpacts(PostingArray list, int column, TermWeight weight, float otherScore) {}

    private record Probe(PostingArray list, int loss) {}

    private final Workspace workspace;

    /** Those that drop every absent document come first, and then the highest losses. */
    private final List<Probe> probes = new ArrayList<>();

    private final int initialSlack;
    private final double minScore;
    private final float scale;
    private final float leadMaxScore;
    private final boolean singleTerm;
    private int requiredCount;

    /** Tests the part of a match that is in {@code slots}. Every document has {@code leadTerm}, unless that is null. */
    TextFilter(SegmentText text, long slots, SegmentText.@Nullable Term leadTerm, double minScore) throws IOException {
        workspace = text.workspace;
        this.minScore = minScore;
        float maxScore = minScore > 0 ? text.sumMaxScores(slots) : 0;
        // The scale would overflow.
        scale = maxScore > SCORE_RANGE * Float.MIN_NORMAL && Float.isFinite(maxScore) ? SCORE_RANGE / maxScore : 0;
        leadMaxScore = scale > 0 && leadTerm != null ? text.findMaxScore(leadTerm, slots) : 0;
        singleTerm = text.countTerms(slots) == 1;
        int spareTermCount = Math.max(0, text.countTerms(slots) - text.shape.minTermCount());
        int spareScore = scale > 0 ? (int) Math.ceil(Math.max(0, maxScore - minScore) * scale) + SCORE_MARGIN : 0;
        initialSlack = GUARDS + spareTermCount * TERM_LOSS + spareScore;
        int totalLoss = 0;
        for (SegmentText.Term term : text.rarestFirst) {
            if ((slots & text.getSlots(term)) != 0 && (leadTerm == null || term.number() != leadTerm.number())) {
                totalLoss += addProbes(text, term, slots & text.getSlots(term));
            }
        }
        if (!dropsDocument(totalLoss + convertLoss(leadMaxScore))) {
            probes.clear();
        }
        probes.sort(Comparator.comparingLong(probe -> dropsDocument(probe.loss)
                ? (long) probe.list.getSize() + Integer.MIN_VALUE
                : SCORE_GUARD - probe.loss % TERM_LOSS));
        probes.forEach(probe -> requiredCount += dropsDocument(probe.loss) ? 1 : 0);
    }

    /** Probes for the term, and for its best field if that has a list of its own. Returns the sum of the losses. */
    private int addProbes(SegmentText text, SegmentText.Term term, long slots) throws IOException {
        float maxScore = scale > 0 ? text.findMaxScore(term, slots) : 0;

        int fieldLoss = 0;
        for (int field = 0; field < text.shape.getFieldCount(); field++) {
            PostingArray ownList = term.getField(field).ownList();
            long slot = 1L << text.getSlot(term, field);
            if (ownList != null && slots != slot && scale > 0 && fieldLoss == 0) {
                fieldLoss = convertLoss(maxScore - text.findMaxScore(term, slots & ~slot));
                if (fieldLoss > 0) {
                    probes.add(new Probe(ownList, fieldLoss));
                }
            }
        }
        int loss = TERM_LOSS + convertLoss(maxScore);
        if (!dropsDocument(fieldLoss)) {
            probes.add(new Probe(text.findShortestList(term, slots), loss - fieldLoss));
        }
        return loss;
    }

    private int convertLoss(float score) {
        return (int) (score * scale);
    }

    private boolean dropsDocument(int loss) {
        return ((initialSlack - loss) & GUARDS) != GUARDS;
    }

    /** Returns the argument of {@link PostingArray#markImpacts} that drops only postings of {@code lead} that fail; null if it drops few. */
    short @Nullable [] findNormLimits(LeadImpacts lead) {
        double minLeadScore = singleTerm ? minScore : leadMaxScore - (initialSlack % SCORE_GUARD + 1) / (double) scale;
        if (scale == 0 || lead.otherScore >= minLeadScore) {
            return null;
        }
        short[] limits = new short[3];
        for (int i = 0; i < limits.length; i++) {
            for (int step = 0x100; step > 0; step >>= 1) {
                int norm = limits[i] + step - 1;
                if (norm <= 0xFF
                        && lead.weight.computeScore(MappedPostings.encodeImpact(i + 1, norm)) >= minLeadScore) {
                    limits[i] = (short) (norm + 1);
                }
            }
        }
        return limits[0] > 0xFF ? null : limits;
    }

    /**
     * Keeps those of the first {@code count} {@code docIds} that may pass, with their elements of {@code indexes}, and returns their number.
     * With a {@code lead}, the indexes are those in its list.
     */
    int retainCandidates(int[] docIds, int[] indexes, int count, @Nullable LeadImpacts lead) {
        int[] slacks = workspace.ints.acquireElement();
        int[] losses = workspace.ints.acquireElement();
        Arrays.fill(slacks, 0, count, initialSlack);
        int retainedCount = count;
        for (int step = 0; step <= probes.size() && retainedCount > 0; step++) {
            workspace.maybeCheckDeadline();
            if (step == requiredCount && lead != null && scale > 0) {
                computeLeadLosses(lead, indexes, retainedCount, losses);
                retainedCount = IntBatches.subtractLosses(slacks, losses, -1, GUARDS, docIds, indexes, retainedCount);
            }
            if (step < probes.size()) {
                Probe probe = probes.get(step);
                probe.list.testFilter(docIds, retainedCount, losses);
                retainedCount =
                        IntBatches.subtractLosses(slacks, losses, probe.loss, GUARDS, docIds, indexes, retainedCount);
            }
        }
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        return retainedCount;
    }

    private void computeLeadLosses(LeadImpacts lead, int[] indexes, int count, int[] losses) {
        float[] scores = workspace.floats.acquireElement();
        lead.list.readImpacts(lead.column, indexes, count, losses);
        lead.weight.computeScores(losses, count, scores);
        if (singleTerm) {
            // Without a margin, the many ties of the threshold fail. The bits of floats that are not negative compare
            // as the floats do.
            int minBits = lead.otherScore >= minScore ? 0 : IntBatches.computeCeilingBits(minScore);
            for (int i = 0; i < count; i++) {
                losses[i] = (((Float.floatToRawIntBits(scores[i]) & Integer.MAX_VALUE) - minBits) >> (Integer.SIZE - 1))
                        & SCORE_GUARD;
            }
        } else {
            float otherScore = lead.otherScore;
            for (int i = 0; i < count; i++) {
                losses[i] = (int) ((leadMaxScore - Math.max(scores[i], otherScore)) * scale);
            }
        }
        workspace.floats.releaseElement();
    }
}

package dev.tidemark.index.search.execution;

import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.PositionCursor;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.cache.ShardTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;

/**
 * A precondition of a phrase: documents in which its terms may be near enough. It compares positions modulo 64, as one word of bits per
 * document, so Lucene's scorer sees few documents that do not match.
 */
final class ProximityPlan extends Plan {
    /** A wider range of positions rejects too few documents. */
    static final int MAX_SLOP = 8;

    private final List<ShardTerm> terms = new ArrayList<>();
    private final int[] termPositions;
    private final int slop;

    ProximityPlan(LiveSearcher searcher, PhraseQuery phrase) throws IOException {
        super(0);
        for (Term term : phrase.getTerms()) {
            terms.add(searcher.findTerm(term));
        }
        termPositions = phrase.getPositions();
        slop = phrase.getSlop();
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return OpeningOrder.LUCENE;
    }

    @Override
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        List<TermPositions> lists = new ArrayList<>(terms.size());
        for (int i = 0; i < terms.size(); i++) {
            MappedPostings postings = terms.get(i).findMappedPostings(range.segment());
            PositionCursor positions = postings == null ? null : postings.openPositions();
            if (postings == null || positions == null) {
                return new IntervalMatcher(workspace, range.start(), range.end());
            }
            lists.add(new TermPositions(new TermMatcher(workspace, postings), positions, termPositions[i]));
        }
        return new Matcher(workspace, Matcher.VERIFICATION_COST - 1) {
            @Override
            public int retainMatches(int[] docIds, int count) throws IOException {
                long[] starts = workspace.longs.acquireElement();
                Arrays.fill(starts, 0, count, -1);
                int retainedCount = count;
                for (int i = 0; i < lists.size() && retainedCount > 0; i++) {
                    workspace.maybeCheckDeadline();
                    retainedCount = retainNearDocuments(lists.get(i), docIds, retainedCount, starts);
                }
                workspace.longs.releaseElement();
                return retainedCount;
            }
        };
    }

    private record TermPositions(TermMatcher matcher, PositionCursor cursor, int phrasePosition) {}

    /** {@code starts} has, for each document, a bit for each position at which the phrase may start. */
    private int retainNearDocuments(TermPositions term, int[] docIds, int count, long[] starts) throws IOException {
        int[] batchIndexes = workspace.ints.acquireElement();
        int[] postingIndexes = workspace.ints.acquireElement();
        int matchCount = term.matcher().findPostings(docIds, count, batchIndexes, postingIndexes);
        int retainedCount = 0;
        for (int i = 0; i < matchCount; i++) {
            long remainingStarts = starts[batchIndexes[i]] & readStarts(term, postingIndexes[i]);
            docIds[retainedCount] = docIds[batchIndexes[i]];
            starts[retainedCount] = remainingStarts;
            retainedCount += remainingStarts == 0 ? 0 : 1;
        }
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        return retainedCount;
    }

    /** Less their positions in the phrase, the positions of a match are at most {@code slop} above the lowest of them. */
    private long readStarts(TermPositions term, int postingIndex) throws IOException {
        int frequency = term.cursor().seekPosting(postingIndex);
        if (frequency > Long.SIZE) {
            return -1;
        }
        long starts = 0;
        for (int i = 0; i < frequency; i++) {
            starts |=
                    Long.rotateLeft((2L << slop) - 1, term.cursor().readNextPosition() - term.phrasePosition() - slop);
        }
        return starts;
    }
}

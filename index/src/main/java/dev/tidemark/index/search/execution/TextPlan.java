package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.CombinedPostings;
import dev.tidemark.index.combined.CombinedTerms;
import dev.tidemark.index.combined.PostingsCombiner;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.ShardTerm;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The clauses of a {@link TextShape} as one operator on {@link CombinedPostings}. In a segment that lacks those, it is the tree of
 * the clauses' own plans, which has the same matches and scores.
 */
final class TextPlan extends Plan {
    /** The estimated saving for each posting of a term. */
    private static final int SAVED_NANOS_PER_POSTING = 1;

    final TextShape shape;
    final Plan tree;

    // The last result of findText, and its argument.
    private @Nullable CachedSegment currentSegment;
    private @Nullable SegmentText currentText;

    TextPlan(TextShape shape, Plan tree) {
        super(tree.constantScore);
        this.shape = shape;
        this.tree = tree;
    }

    @Override
    boolean hasOnlyTerms() {
        return true;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return OpeningOrder.TERM;
    }

    @Override
    public int countLiveMatches(CachedSegment segment) throws IOException {
        return tree.countLiveMatches(segment);
    }

    @Override
    public int getMinMatchCount() throws IOException {
        return tree.getMinMatchCount();
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        // A pure test may get dense batches, which the tree searches for its few postings.
        SegmentText text = leadCost == 0 ? null : findText(range.segment());
        return text == null
                ? tree.createMatcher(range, leadCost, minScore)
                : TextMatcher.openMatcher(text, range, minScore);
    }

    @Override
    float computeMaxScore(DocRange range) throws IOException {
        SegmentText text = findText(range.segment());
        return text == null ? tree.computeMaxScore(range) : text.getMaxScore();
    }

    @Override
    float getSecondMaxScore(DocRange range) throws IOException {
        return tree.getSecondMaxScore(range);
    }

    @Override
    BatchScorer createScorer(CachedSegment segment) throws IOException {
        SegmentText text = findText(segment);
        return text == null ? tree.createScorer(segment) : new TextScorer(text);
    }

    @Override
    @Nullable
    BatchScorer createOptionalScorer(CachedSegment segment) throws IOException {
        return tree.createOptionalScorer(segment);
    }

    private @Nullable SegmentText findText(CachedSegment segment) throws IOException {
        if (!segment.equals(currentSegment)) {
            currentText = segment.getRarePostingCount() >= 0 ? openText(segment) : null;
            currentSegment = segment;
        }
        return currentText;
    }

    /** Returns null unless combined postings pay, and each frequent term has them. It credits those. */
    private @Nullable SegmentText openText(CachedSegment segment) throws IOException {
        @Nullable MappedPostings[][] lists = new MappedPostings[shape.getTermCount()][shape.getFieldCount()];
        int[] bands = new int[lists.length];
        int frequentCount = 0;
        boolean pays = false;
        for (int term = 0; term < lists.length; term++) {
            if (!tryFindLists(segment, term, lists[term])) {
                return null;
            }
            long postingCount = PostingsCombiner.sumDocFreqs(lists[term]);
            bands[term] = CombinedTerms.computeBand(postingCount, segment.getMaxDoc(), segment.getRarePostingCount());
            if (bands[term] == CombinedTerms.DENSE) {
                return null;
            }
            frequentCount += bands[term] == CombinedTerms.RARE ? 0 : 1;
            pays |= CombinedTerms.isLong(postingCount, segment.getMaxDoc(), segment.getRarePostingCount());
        }
        // With too few frequent terms, every match has a rare one, through which the tree leads as fast.
        return pays && frequentCount >= shape.minTermCount() ? findPostings(segment, lists, bands) : null;
    }

    /** Writes the lists of {@code term} by field, and returns whether they can be combined. */
    private boolean tryFindLists(CachedSegment segment, int term, @Nullable MappedPostings[] lists) throws IOException {
        for (int field = 0; field < lists.length; field++) {
            ShardTerm fieldTerm = shape.getPlan(term, field).getTerm();
            MappedPostings list = fieldTerm.findMappedPostings(segment);
            if (list == null ? fieldTerm.getDocFreq(segment) > 0 : !list.hasFrequencies()) {
                return false;
            }
            lists[field] = list;
        }
        return PostingsCombiner.canCombine(lists);
    }

    private @Nullable SegmentText findPostings(CachedSegment segment, @Nullable MappedPostings[][] lists, int[] bands)
            throws IOException {
        @Nullable CombinedPostings[] postings = new CombinedPostings[lists.length];
        boolean complete = true;
        for (int term = 0; term < lists.length; term++) {
            if (bands[term] != CombinedTerms.RARE) {
                PathKey path = PathKey.createCombined(shape.fieldNames(), bands[term]);
                segment.addCredit(path, SAVED_NANOS_PER_POSTING * PostingsCombiner.sumDocFreqs(lists[term]));
                CombinedTerms band = segment.findCombinedTerms(path);
                postings[term] = band == null ? null : band.findPostings(lists[term]);
                complete &= postings[term] != null;
            }
        }
        for (int term = 0; complete && term < lists.length; term++) {
            if (bands[term] == CombinedTerms.RARE && PostingsCombiner.sumDocFreqs(lists[term]) > 0) {
                postings[term] = workspace.rareTerms.tryCombineLists(lists[term], segment.getMaxDoc());
                complete = postings[term] != null;
            }
        }
        return complete ? new SegmentText(workspace, shape, postings) : null;
    }
}

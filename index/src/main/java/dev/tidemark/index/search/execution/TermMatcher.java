package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.PostingList;

/** The cached postings of a term. It may omit those whose impact number is below a minimum. */
final class TermMatcher extends Matcher {
    private final PostingList postings;
    private final int minImpact;

    TermMatcher(Workspace workspace, PostingList postings, int minImpact) {
        super(workspace, postings.getDocFreq());
        this.postings = postings;
        this.minImpact = minImpact;
    }

    @Override
    public int findWindowEnd(int from, int maxCount) {
        return postings.skipPostings(from, maxCount);
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) {
        return postings.readDocuments(from, to, minImpact, docIds);
    }

    @Override
    boolean canMarkMatches() {
        return minImpact <= 1;
    }

    @Override
    void markMatches(int from, int to, long[] words) {
        postings.markDocuments(from, to, words);
    }

    @Override
    public int retainMatches(int[] docIds, int count) {
        int[] presence = workspace.ints.acquireElement();
        int retainedCount = postings.readPresence(docIds, count, workspace.impactTable, presence)
                ? retainByValue(docIds, count, presence, 1, Integer.MAX_VALUE)
                : 0;
        workspace.ints.releaseElement();
        return retainedCount;
    }

    @Override
    void countMatches(int[] docIds, int count, int[] matchCounts) {
        int[] presence = workspace.ints.acquireElement();
        if (postings.readPresence(docIds, count, workspace.impactTable, presence)) {
            for (int i = 0; i < count; i++) {
                matchCounts[i] += Math.min(1, presence[i]);
            }
        }
        workspace.ints.releaseElement();
    }
}

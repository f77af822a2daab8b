package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the live matches of a matcher by {@link Lead#listPartitions}, without merging those. Each is read once. Not thread-safe. */
public final class UnorderedScan {
    // A second pass for the ranking costs less than scoring so many matches, if they are such a share of the lead's
    // postings.
    private static final int MIN_UNSCORED_MATCH_COUNT = 8192;
    private static final int MAX_COST_PER_UNSCORED_MATCH = 6;

    public interface DocumentVisitor {
        /** {@code count} is positive, and it may overwrite {@code docIds}. Returns whether it needs more matches. */
        boolean visitDocuments(int[] docIds, int count) throws IOException;
    }

    public interface WordVisitor {
        /** {@code count} may be 0, and it may overwrite {@code words}. */
        void visitWords(long[] words, int count) throws IOException;
    }

    private final Workspace workspace;
    private final Matcher matcher;
    private final DocRange range;
    private final List<Lead> partitions;

    private UnorderedScan(Matcher matcher, DocRange range, List<Lead> partitions) {
        workspace = matcher.workspace;
        this.matcher = matcher;
        this.range = range;
        this.partitions = partitions;
        workspace.usedMethods.add(AccessMethod.UNORDERED_SCAN);
    }

    /** Follows {@link Matcher#planLead}. Returns null if there are few matches or no partitions. */
    public static @Nullable UnorderedScan openScan(Matcher matcher, DocRange range) throws IOException {
        List<Lead> partitions = matcher.estimateMatchCount(range) < Matcher.MIN_COUNTED_MATCH_COUNT
                ? List.of()
                : matcher.listPartitions();
        return partitions.isEmpty() ? null : new UnorderedScan(matcher, range, partitions);
    }

    /** As {@link #openScan}, for matches that would otherwise all be scored. If they are many, the matcher itself serves as a partition. */
    public static @Nullable UnorderedScan openUnscoredScan(Matcher matcher, DocRange range) throws IOException {
        UnorderedScan scan = openScan(matcher, range);
        double matchCount = matcher.estimateMatchCount(range);
        boolean pays = matchCount
                >= Math.max(MIN_UNSCORED_MATCH_COUNT, (double) matcher.getCost() / MAX_COST_PER_UNSCORED_MATCH);
        return scan == null && pays && matcher.isStreamed()
                ? new UnorderedScan(matcher, range, List.of(matcher))
                : scan;
    }

    public int getPartitionCount() {
        return partitions.size();
    }

    /** Returns the number of matches, or at least {@code limit} of them. */
    int countMatches(long limit) throws IOException {
        int[] total = {0};
        for (int partition = 0; partition < partitions.size() && total[0] < limit; partition++) {
            visitDocuments(partition, (_, count) -> {
                total[0] += count;
                return total[0] < limit;
            });
        }
        return total[0];
    }

    /** Passes the matches of one partition in ascending order. */
    public void visitDocuments(int partition, DocumentVisitor visitor) throws IOException {
        Lead lead = partitions.get(partition);
        int[] docIds = workspace.ints.acquireElement();
        boolean needsMatches = true;
        for (int from = range.start(), to; from < range.end() && needsMatches; from = to) {
            workspace.maybeCheckDeadline();
            to = Math.min(range.end(), lead.findWindowEnd(from, Workspace.BATCH_SIZE));
            int count = lead.readMatches(from, to, docIds);
            count = matcher.omitsDeletedDocuments() ? count : range.segment().retainLiveDocuments(docIds, count);
            needsMatches = count == 0 || visitor.visitDocuments(docIds, count);
        }
        workspace.ints.releaseElement();
    }

    /** Passes the words in {@code column} of the table of all matches. */
    public void visitWords(ColumnVersion column, WordVisitor visitor) throws IOException {
        long[] words = workspace.longs.acquireElement();
        for (int partition = 0; partition < partitions.size(); partition++) {
            if (!partitions.get(partition).tryVisitWords(range.start(), range.end(), column, visitor)) {
                visitDocuments(partition, (docIds, count) -> {
                    workspace.readWords(column, docIds, count, words);
                    visitor.visitWords(words, count);
                    return true;
                });
            }
        }
        workspace.longs.releaseElement();
    }
}

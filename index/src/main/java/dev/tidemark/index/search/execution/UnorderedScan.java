package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the live matches of a matcher by {@link Lead#listPartitions}, without merging those. Each is read once. Not thread-safe. */
public final class UnorderedScan {
    public interface DocumentVisitor {
        /** {@code count} is positive, and it may overwrite {@code docIds}. Returns whether it needs more matches. */
        boolean visitDocuments(int[] docIds, int count) throws IOException;
    }

    public interface WordVisitor {
        /** {@code count} is positive, and it may overwrite {@code words}. */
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
            to = findWindowEnd(lead, from);
            int count = readLiveMatches(lead, from, to, docIds);
            needsMatches = count == 0 || visitor.visitDocuments(docIds, count);
        }
        workspace.ints.releaseElement();
    }

    /** Passes the words in {@code column} of the table of all matches. */
    public void visitWords(ColumnVersion column, WordVisitor visitor) throws IOException {
        int[] docIds = workspace.ints.acquireElement();
        long[] words = workspace.longs.acquireElement();
        for (Lead lead : partitions) {
            for (int from = range.start(), to; from < range.end(); from = to) {
                to = findWindowEnd(lead, from);
                int count = lead.tryReadWords(from, to, column, words);
                if (count < 0) {
                    count = readLiveMatches(lead, from, to, docIds);
                    workspace.readWords(column, docIds, count, words);
                }
                if (count > 0) {
                    visitor.visitWords(words, count);
                }
            }
        }
        workspace.longs.releaseElement();
        workspace.ints.releaseElement();
    }

    private int findWindowEnd(Lead lead, int from) throws IOException {
        workspace.maybeCheckDeadline();
        return Math.min(range.end(), lead.findWindowEnd(from, Workspace.BATCH_SIZE));
    }

    private int readLiveMatches(Lead lead, int from, int to, int[] docIds) throws IOException {
        int count = lead.readMatches(from, to, docIds);
        return matcher.omitsDeletedDocuments() ? count : range.segment().retainLiveDocuments(docIds, count);
    }
}

package dev.tidemark.index.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;

/** Checks each result of a matcher against the contract of {@link Matcher} and {@link Lead}, and against the expected documents. */
public final class AssertingMatcher extends Matcher {
    private final Matcher delegate;
    private final DocRange range;
    private final BitSet required;
    private final BitSet permitted;

    /** The results must have all {@code required} documents that they cover, and no live one that is not {@code permitted}. */
    public AssertingMatcher(Matcher delegate, DocRange range, BitSet required, BitSet permitted) {
        super(delegate.workspace, delegate.getCost());
        this.delegate = delegate;
        this.range = range;
        this.required = required;
        this.permitted = permitted;
    }

    @Override
    public int findWindowEnd(int from, int maxCount) throws IOException {
        int windowEnd = delegate.findWindowEnd(from, maxCount);
        assertThat(windowEnd).isGreaterThan(from);
        return windowEnd;
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        int count = delegate.readMatches(from, to, docIds);
        checkResult(docIds, count, IntStream.range(from, to), delegate.omitsDeletedDocuments());
        return count;
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        int[] tested = Arrays.copyOf(docIds, count);
        int retainedCount = delegate.retainMatches(docIds, count);
        checkResult(docIds, retainedCount, IntStream.of(tested), false);
        return retainedCount;
    }

    private void checkResult(int[] docIds, int count, IntStream coveredIds, boolean onlyLive) {
        int[] result = Arrays.copyOf(docIds, count);
        BitSet covered = collectBits(coveredIds);
        BitSet listed = collectBits(IntStream.of(result));
        assertThat(result)
                .as("strictly ascending and in the batch")
                .isEqualTo(listed.stream().filter(covered::get).toArray());
        int[] live = Arrays.copyOf(result, range.segment().retainLiveDocuments(result, count));
        assertThat(onlyLive ? count : live.length).as("only live documents").isEqualTo(live.length);
        assertThat(IntStream.of(live).filter(docId -> !permitted.get(docId)).toArray())
                .as("false matches")
                .isEmpty();
        covered.and(required);
        covered.andNot(listed);
        assertThat(covered.stream().toArray()).as("omitted matches").isEmpty();
    }

    private static BitSet collectBits(IntStream docIds) {
        return docIds.collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Uses the matcher in one random way that its contract permits: as a test, a lead, a count or an {@link UnorderedScan}. */
    public void runRandomCalls(Random random) throws IOException {
        int use = random.nextInt(5);
        if (use > 1) {
            delegate.planLead(range, random.nextBoolean() ? Long.MAX_VALUE : 1 + random.nextInt(1000));
        }
        if (use == 0) {
            testBatches(random);
        } else if (!(use == 3 && tryCheckCount()) && !(use == 4 && tryCheckPartitions())) {
            readWindows(random);
        }
    }

    private void testBatches(Random random) throws IOException {
        int[] docIds = new int[Workspace.BATCH_SIZE];
        for (int docId = range.start(); docId < range.end(); ) {
            int maxCount = pickCount(random);
            int maxGap = 1 + random.nextInt(8);
            int count = 0;
            for (; count < maxCount && docId < range.end(); docId += 1 + random.nextInt(maxGap)) {
                docIds[count++] = docId;
            }
            retainMatches(docIds, count);
        }
    }

    /** It shortens some windows, reads some that it has not asked for, and skips documents between some. */
    private void readWindows(Random random) throws IOException {
        int[] docIds = new int[Workspace.BATCH_SIZE];
        for (int from = range.start(); from < range.end(); ) {
            int maxCount = pickCount(random);
            int to = Math.min(range.end(), random.nextInt(8) == 0 ? from + maxCount : findWindowEnd(from, maxCount));
            to = random.nextInt(4) == 0 ? 1 + random.nextInt(from, to) : to;
            assertThat(readMatches(from, to, docIds))
                    .as("the matches of a window")
                    .isLessThanOrEqualTo(maxCount);
            from = to + (random.nextInt(8) == 0 ? pickCount(random) : 0);
        }
    }

    private static int pickCount(Random random) {
        return (int) Math.pow(Workspace.BATCH_SIZE + 1, random.nextDouble());
    }

    private boolean tryCheckCount() throws IOException {
        int count = delegate.countLiveMatches(range, Long.MAX_VALUE);
        if (count >= 0) {
            assertThat(count).isBetween(countInRange(required), countInRange(permitted));
        }
        return count >= 0;
    }

    private int countInRange(BitSet documents) {
        return documents.get(range.start(), range.end()).cardinality();
    }

    private boolean tryCheckPartitions() throws IOException {
        UnorderedScan scan = UnorderedScan.openScan(delegate, range);
        if (scan == null) {
            return false;
        }
        IntStream.Builder matches = IntStream.builder();
        for (int partition = 0; partition < scan.getPartitionCount(); partition++) {
            scan.visitDocuments(partition, (docIds, count) -> {
                assertThat(Arrays.copyOf(docIds, count)).isNotEmpty().isSorted();
                Arrays.stream(docIds, 0, count).forEach(matches);
                return true;
            });
        }
        int[] docIds = matches.build().sorted().toArray();
        checkResult(docIds, docIds.length, IntStream.range(range.start(), range.end()), true);
        return true;
    }
}

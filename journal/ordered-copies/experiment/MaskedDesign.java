import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.FixedBitSet;

/**
 * Immutable copies. A write masks its row in a bit set that is copied per tick, and adds the new row to a sorted delta.
 * Deltas are merged geometrically, and a background thread folds them into a new base.
 */
final class MaskedDesign implements Design {
    /** A fold starts once the deltas have this ratio of the base's rows. */
    private static final double FOLD_RATIO = Double.parseDouble(System.getProperty("foldRatio", "0.02"));

    private static final int MERGE_FACTOR = 4;

    /** The entry ids of deltas are the complements of a counter. Their mask is a ring of this many bits. */
    private static final int RING_SIZE = 1 << 22;

    private record Base(Listings listings, List<SortedRun> copies) {}

    /** {@code starts} has the first index in {@code byDocId} of each value of {@code docId >> shift}. */
    private record Delta(SortedRun byDocId, List<SortedRun> copies, int[] starts, int shift) {}

    private final int rowCount;
    private final int[] entryIdsByDocId;
    private final List<Delta> deltas = new ArrayList<>();
    private final FixedBitSet maskedDeltaRows = new FixedBitSet(RING_SIZE);
    private final Search buffers = new Search();
    private FixedBitSet maskedBaseRows;
    private Base base;
    private State state;
    private int entryCount;
    private long writeCount;

    private CompletableFuture<Base> fold;
    private int foldedDeltaCount;
    private long foldedWriteCount;
    private volatile long foldNanos;
    private int foldCount;

    MaskedDesign(Listings listings) {
        rowCount = listings.rows().length;
        int[] docIds = IntStream.range(0, rowCount).toArray();
        SortedRun byDocId = new SortedRun(null, rowCount, docIds, docIds, listings.rows(), listings.views());
        base = new Base(listings.copyListings(), sortCopies(byDocId));
        entryIdsByDocId = new int[rowCount];
        maskedBaseRows = new FixedBitSet(rowCount);
        publishState();
    }

    @Override
    public void applyTick(Workload.Tick tick) {
        writeCount += tick.docIds().length;
        SortedRun changed = readChangedRows(tick);
        for (int i = 0; i < changed.count(); i++) {
            int docId = changed.docIds()[i];
            if (maskedBaseRows.getAndSet(docId)) {
                maskedDeltaRows.set(~entryIdsByDocId[docId] % RING_SIZE);
            }
            maskedDeltaRows.clear(entryCount % RING_SIZE);
            entryIdsByDocId[docId] = ~entryCount++;
            changed.entryIds()[i] = entryIdsByDocId[docId];
        }
        deltas.add(createDelta(changed, sortCopies(changed)));
        if (fold != null && fold.isDone()) {
            adoptFold();
        }
        mergeDeltas();
        publishState();
        if (fold == null && countDeltaRows() >= FOLD_RATIO * rowCount) {
            startFold();
        }
    }

    @Override
    public Snapshot getSnapshot() {
        return state;
    }

    /** A run that is too short for a fold is charged the share of one that its deltas have reached. */
    @Override
    public double finishBackgroundNanos() {
        double share = foldCount > 0 ? 1 : countDeltaRows() / (FOLD_RATIO * rowCount);
        if (foldCount == 0) {
            startFold();
        }
        if (fold != null) {
            fold.join();
        }
        return share * foldNanos / foldedWriteCount;
    }

    @Override
    public String describeState() {
        return "%dx%dms".formatted(foldCount, foldNanos / foldCount / 1_000_000);
    }

    private int countDeltaRows() {
        return deltas.stream().mapToInt(delta -> delta.byDocId.count()).sum();
    }

    private SortedRun readChangedRows(Workload.Tick tick) {
        long[] order = new long[tick.docIds().length];
        Arrays.setAll(order, i -> ((long) tick.docIds()[i] << 32) | i);
        Arrays.sort(order);
        int[] docIds = IntStream.range(0, order.length)
                .filter(i -> i == 0 || order[i] >> 32 != order[i - 1] >> 32)
                .map(i -> (int) (order[i] >> 32))
                .toArray();
        Listings rows = new Listings(new long[docIds.length], new int[docIds.length]);
        for (int start = 0; start < docIds.length; start += Search.BATCH_SIZE) {
            int count = Math.min(Search.BATCH_SIZE, docIds.length - start);
            System.arraycopy(docIds, start, buffers.docIds, 0, count);
            state.gatherRows(count, true, buffers);
            for (int i = 0; i < count; i++) {
                rows.rows()[start + i] = buffers.rows[i];
                rows.views()[start + i] = (int) buffers.views[i];
            }
        }
        int index = 0;
        for (long entry : order) {
            index += docIds[index] == entry >> 32 ? 0 : 1;
            rows.setCode(index, tick.fields()[(int) entry], tick.codes()[(int) entry]);
        }
        return new SortedRun(null, docIds.length, docIds, new int[docIds.length], rows.rows(), rows.views());
    }

    private static List<SortedRun> sortCopies(SortedRun byDocId) {
        return Stream.of(Listings.Order.values()).map(byDocId::sortBy).toList();
    }

    private static List<SortedRun> mergeCopies(List<SortedRun> larger, List<SortedRun> smaller, State masks) {
        return IntStream.range(0, larger.size())
                .mapToObj(i -> larger.get(i).mergeWith(smaller.get(i), masks::isCurrent))
                .toList();
    }

    private Delta createDelta(SortedRun byDocId, List<SortedRun> copies) {
        int shift = 31 - Integer.numberOfLeadingZeros(rowCount / (byDocId.count() + 1) + 1);
        int[] starts = new int[(rowCount >> shift) + 2];
        for (int i = 0; i < byDocId.count(); i++) {
            starts[(byDocId.docIds()[i] >> shift) + 1]++;
        }
        for (int i = 1; i < starts.length; i++) {
            starts[i] += starts[i - 1];
        }
        return new Delta(byDocId, copies, starts, shift);
    }

    private Delta mergeTwoDeltas(Delta older, Delta newer, State masks) {
        return createDelta(
                older.byDocId.mergeWith(newer.byDocId, masks::isCurrent),
                mergeCopies(older.copies, newer.copies, masks));
    }

    private void mergeDeltas() {
        State masks = new State(base, List.of(), maskedBaseRows, maskedDeltaRows);
        while (deltas.size() >= foldedDeltaCount + 2
                && deltas.get(deltas.size() - 2).byDocId.count()
                        < MERGE_FACTOR * deltas.getLast().byDocId.count()) {
            Delta newer = deltas.removeLast();
            deltas.add(mergeTwoDeltas(deltas.removeLast(), newer, masks));
        }
    }

    private void startFold() {
        State folded = state;
        foldedDeltaCount = deltas.size();
        foldedWriteCount = writeCount;
        foldCount++;
        fold = CompletableFuture.supplyAsync(() -> foldDeltas(folded), task -> new Thread(task).start());
    }

    private Base foldDeltas(State folded) {
        Delta delta = folded.deltas.reversed().stream()
                .reduce((newer, older) -> mergeTwoDeltas(older, newer, folded))
                .orElseThrow();
        Listings listings = folded.base.listings.copyListings();
        for (int i = 0; i < delta.byDocId.count(); i++) {
            listings.rows()[delta.byDocId.docIds()[i]] = delta.byDocId.rows()[i];
            listings.views()[delta.byDocId.docIds()[i]] = delta.byDocId.views()[i];
        }
        Base result = new Base(listings, mergeCopies(folded.base.copies, delta.copies, folded));
        foldNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        return result;
    }

    private void adoptFold() {
        base = fold.join();
        fold = null;
        deltas.subList(0, foldedDeltaCount).clear();
        foldedDeltaCount = 0;
        maskedBaseRows = new FixedBitSet(rowCount);
        for (Delta delta : deltas) {
            for (int i = 0; i < delta.byDocId.count(); i++) {
                maskedBaseRows.set(delta.byDocId.docIds()[i]);
            }
        }
    }

    private void publishState() {
        state = new State(base, List.copyOf(deltas), maskedBaseRows.clone(), maskedDeltaRows.clone());
    }

    private record State(Base base, List<Delta> deltas, FixedBitSet maskedBaseRows, FixedBitSet maskedDeltaRows)
            implements Snapshot {
        boolean isCurrent(int entryId) {
            return !(entryId >= 0 ? maskedBaseRows.get(entryId) : maskedDeltaRows.get(~entryId & (RING_SIZE - 1)));
        }

        @Override
        public void readDocuments(int count, Search search) {
            gatherRows(count, search.readsViews(), search);
            search.collectSelection(search.selectRows(count));
        }

        void gatherRows(int count, boolean readsViews, Search search) {
            for (int i = 0; i < count; i++) {
                search.rows[i] = base.listings.rows()[search.docIds[i]];
            }
            for (int i = 0; readsViews && i < count; i++) {
                search.views[i] = base.listings.views()[search.docIds[i]];
            }
            long[] maskWords = maskedBaseRows.getBits();
            int movedCount = 0;
            for (int i = 0, end = deltas.isEmpty() ? 0 : count; i < end; i++) {
                search.intBuffer[movedCount] = i;
                movedCount += (int) (maskWords[search.docIds[i] >> 6] >>> search.docIds[i]) & 1;
            }
            // A newer delta overwrites the row from an older one.
            for (Delta delta : deltas) {
                for (int i = 0; i < movedCount; i++) {
                    search.selection[i] = delta.starts[search.docIds[search.intBuffer[i]] >> delta.shift];
                }
                SortedRun run = delta.byDocId;
                for (int i = 0; i < movedCount; i++) {
                    int target = search.intBuffer[i];
                    int index = search.selection[i];
                    while (index < run.count() && run.docIds()[index] < search.docIds[target]) {
                        index++;
                    }
                    if (index < run.count() && run.docIds()[index] == search.docIds[target]) {
                        search.rows[target] = run.rows()[index];
                        search.views[target] = run.views()[index];
                    }
                }
            }
        }

        @Override
        public void scanCopy(Listings.Order order, long minCode, long maxCode, boolean descending, Search search) {
            scanRun(base.copies.get(order.ordinal()), minCode, maxCode, descending, search);
            for (Delta delta : deltas) {
                scanRun(delta.copies.get(order.ordinal()), minCode, maxCode, descending, search);
            }
        }

        private void scanRun(SortedRun run, long minCode, long maxCode, boolean descending, Search search) {
            int low = run.findCeilingIndex(minCode);
            int high = run.findCeilingIndex(maxCode + 1);
            while (low < high) {
                int next = descending ? high - 1 : low;
                if (search.isComplete(run.getCode(next), run.docIds()[next])) {
                    return;
                }
                int count = Math.min(Search.BATCH_SIZE, high - low);
                scanBatch(run, descending ? high - count : low, count, search);
                low += descending ? 0 : count;
                high -= descending ? count : 0;
            }
        }

        private void scanBatch(SortedRun run, int start, int count, Search search) {
            System.arraycopy(run.rows(), start, search.rows, 0, count);
            int selectedCount = search.selectRows(count);
            if (!deltas.isEmpty()) {
                selectedCount = retainCurrentRows(run, start, selectedCount, search.selection);
            }
            if (selectedCount > 0) {
                System.arraycopy(run.docIds(), start, search.docIds, 0, count);
                for (int i = 0, end = search.readsViews() ? count : 0; i < end; i++) {
                    search.views[i] = run.views()[start + i];
                }
                search.collectSelection(selectedCount);
            }
        }

        private int retainCurrentRows(SortedRun run, int start, int selectedCount, int[] selection) {
            boolean isBase = run.entryIds() == run.docIds();
            long[] maskWords = (isBase ? maskedBaseRows : maskedDeltaRows).getBits();
            int retainedCount = 0;
            for (int i = 0; i < selectedCount; i++) {
                int entryId = run.entryIds()[start + selection[i]];
                int bit = isBase ? entryId : ~entryId & (RING_SIZE - 1);
                selection[retainedCount] = selection[i];
                retainedCount += (int) (~maskWords[bit >> 6] >>> bit) & 1;
            }
            return retainedCount;
        }
    }
}

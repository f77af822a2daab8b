import dev.tidemark.index.rows.BlockDirectory;
import dev.tidemark.index.rows.GroupedCopy;
import dev.tidemark.index.rows.OrderedCopy;
import dev.tidemark.index.rows.RowChanges;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.index.rows.SlotTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The classes of ../rows: with undo sets, or with the columns of ../copy-on-write first on the class path. */
final class VersionedDesign implements Design {
    private final RowTable table;
    private final List<GroupedCopy> groupedCopies = new ArrayList<>();
    private final List<OrderedCopy> orderedCopies = new ArrayList<>();

    VersionedDesign(Listings listings) {
        table = new RowTable(
                listings.rows().length,
                List.of(Long.BYTES, Integer.BYTES),
                (column, docId) -> column == 0 ? listings.rows()[docId] : listings.views()[docId],
                AnonymousMemory::allocateMemory);
        Map<Integer, Integer> wordBytes = Map.of(0, Long.BYTES, 1, Integer.BYTES);
        RowTable.Version rows = table.getVersion();
        for (Listings.Order order : Listings.Order.values()) {
            if (order.compareTo(Listings.Order.BY_PRICE) < 0) {
                groupedCopies.add(new GroupedCopy(rows, order.field, wordBytes, AnonymousMemory::allocateMemory));
            } else {
                orderedCopies.add(new OrderedCopy(rows, order.field, wordBytes, AnonymousMemory::allocateMemory));
            }
        }
    }

    @Override
    public void applyTick(Workload.Tick tick) {
        for (int i = 0; i < tick.docIds().length; i++) {
            table.setCode(tick.docIds()[i], tick.fields()[i], tick.codes()[i]);
        }
        RowChanges changes = table.publishChanges();
        groupedCopies.forEach(copy -> copy.applyChanges(changes));
        orderedCopies.forEach(copy -> copy.applyChanges(changes));
    }

    @Override
    public Snapshot getSnapshot() {
        return new Versions(
                table.getVersion(),
                groupedCopies.stream().map(GroupedCopy::getVersion).toList(),
                orderedCopies.stream().map(OrderedCopy::getVersion).toList());
    }

    @Override
    public String describeState() {
        double slotsPerBlockAndRow =
                (double) OrderedCopy.BLOCK_SIZE / table.getVersion().rowCount();
        return "%.2f/%.2f"
                .formatted(orderedCopies.stream()
                        .map(copy -> copy.getVersion().directory().getBlockCount() * slotsPerBlockAndRow)
                        .toArray());
    }

    private record Versions(RowTable.Version rows, List<GroupedCopy.Version> grouped, List<OrderedCopy.Version> ordered)
            implements Snapshot {
        @Override
        public void readDocuments(int count, Search search) {
            rows.columns().get(0).readValues(search.docIds, count, search.rows);
            if (search.readsViews()) {
                rows.columns().get(1).readValues(search.docIds, count, search.views);
            }
            search.collectSelection(search.selectRows(count));
        }

        @Override
        public void scanCopy(Listings.Order order, long minCode, long maxCode, boolean descending, Search search) {
            if (order.ordinal() < grouped.size()) {
                GroupedCopy.Version copy = grouped.get(order.ordinal());
                int end = copy.getStartSlot((int) maxCode + 1);
                for (int slot = copy.getStartSlot((int) minCode); slot < end; slot += Search.BATCH_SIZE) {
                    int count = Math.min(Search.BATCH_SIZE, end - slot);
                    if (scanSlots(copy.getSlots(), slot, count, search)
                            && search.isComplete(minCode, search.docIds[search.selection[0]])) {
                        return;
                    }
                }
                return;
            }
            OrderedCopy.Version copy = ordered.get(order.ordinal() - grouped.size());
            BlockDirectory directory = copy.directory();
            int first = directory.findPosition(minCode, 0);
            int last = directory.findPosition(maxCode, Integer.MAX_VALUE);
            for (int step = 0; step <= last - first; step++) {
                int position = descending ? last - step : first + step;
                int bound = descending ? position + 1 : position;
                if (step > 0 && search.isComplete(directory.getMinCode(bound), directory.getMinDocId(bound))) {
                    return;
                }
                scanSlots(copy.slots(), directory.getStartSlot(position), OrderedCopy.BLOCK_SIZE, search);
            }
        }

        /** Returns whether any row was selected. */
        private static boolean scanSlots(SlotTable.Version slots, int start, int count, Search search) {
            slots.columns().get(0).readRange(start, count, search.rows);
            int selectedCount = search.selectRows(count);
            if (selectedCount == 0) {
                return false;
            }
            slots.docIds().readRange(start, count, search.longBuffer);
            for (int i = 0; i < count; i++) {
                search.docIds[i] = (int) search.longBuffer[i];
            }
            if (search.readsViews()) {
                slots.columns().get(1).readRange(start, count, search.views);
            }
            search.collectSelection(selectedCount);
            return true;
        }
    }
}

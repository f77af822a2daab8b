package dev.tidemark.rig.audit;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** For any key, such as a time, finds the item that has the highest value among those with a lower key. Immutable. */
final class RunningMaximum<T> {
    /** The values rise with the keys. */
    private final NavigableMap<Long, T> itemsByKey = new TreeMap<>();

    private final ToLongFunction<T> valueFunction;

    RunningMaximum(List<T> items, ToLongFunction<T> keyFunction, ToLongFunction<T> valueFunction) {
        this.valueFunction = valueFunction;
        items.stream().sorted(Comparator.comparingLong(keyFunction)).forEachOrdered(item -> {
            if (itemsByKey.isEmpty()
                    || valueFunction.applyAsLong(item)
                            > valueFunction.applyAsLong(itemsByKey.lastEntry().getValue())) {
                itemsByKey.put(keyFunction.applyAsLong(item), item);
            }
        });
    }

    @Nullable
    T findItemBefore(long key) {
        Map.Entry<Long, T> entry = itemsByKey.lowerEntry(key);
        return entry == null ? null : entry.getValue();
    }

    long getValueBefore(long key, long defaultValue) {
        T item = findItemBefore(key);
        return item == null ? defaultValue : valueFunction.applyAsLong(item);
    }
}

package dev.tidemark.index.apply;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The exact snapshots of one replica, by tick. {@link #acquireTick} is thread-safe; the rest is for the event loop. */
public final class HeldTicks {
    /**
     * By level; the last count is for all higher ones. Every tick thus stays for 24 more, in which a relay can publish
     * it, and every eighth for 128, in which a shard that is behind can reach it.
     */
    private static final int[] TICK_COUNTS = {12, 8, 8, 8, 4, 2};

    private final ConcurrentNavigableMap<Long, HeldTick> ticks = new ConcurrentSkipListMap<>();
    private final Consumer<HeldTick> releaser;

    /** Creates an empty set that passes each reference that it drops to {@code releaser}. */
    public HeldTicks(Consumer<HeldTick> releaser) {
        this.releaser = releaser;
    }

    /** Takes over the reference {@code held}. */
    public void addTick(HeldTick held) {
        HeldTick replaced = ticks.put(held.getSeqNo(), held);
        if (replaced != null) {
            releaser.accept(replaced);
        }
    }

    /** Returns a new reference to the snapshot at exactly {@code seqNo}. */
    public Optional<HeldTick> acquireTick(long seqNo) {
        HeldTick held = ticks.get(seqNo);
        return held != null && held.snapshot().tryAcquire() ? Optional.of(held) : Optional.empty();
    }

    public boolean containsTick(long seqNo) {
        return ticks.containsKey(seqNo);
    }

    /** Returns the newest snapshot at or before {@code seqNo}, without adding a reference. */
    public Optional<HeldTick> findNewest(long seqNo) {
        return Optional.ofNullable(ticks.floorEntry(seqNo)).map(Map.Entry::getValue);
    }

    /** Returns the epoch of the last of {@code listedTicks}, or null if that tick is not held. */
    public History.@Nullable Epoch findLastEpoch(List<Tick> listedTicks) {
        HeldTick held =
                listedTicks.isEmpty() ? null : ticks.get(listedTicks.getLast().seqNo());
        List<History.Epoch> epochs =
                held == null ? List.of() : held.state().history().epochs();
        return epochs.isEmpty() ? null : epochs.getLast();
    }

    /** Returns the ticks before {@code endSeqNo}, ascending. */
    public List<Tick> listTicks(long endSeqNo) {
        return listTicks(endSeqNo, _ -> true);
    }

    public List<Tick> listTicks(long endSeqNo, Predicate<HeldTick> filter) {
        return ticks.headMap(endSeqNo).values().stream()
                .filter(filter)
                .map(held -> held.state().tick())
                .toList();
    }

    /**
     * Keeps the newest ticks of each level above the point, the newest tick at or before the point, and the ticks
     * from {@code recentPointSeqNo} to the point, which reads in flight may use.
     */
    public void pruneTicks(long recentPointSeqNo, long pointSeqNo) {
        int[] countByLevel = new int[Long.SIZE + 1];
        boolean newestAtPoint = true;
        for (HeldTick held : new ArrayList<>(ticks.descendingMap().values())) {
            boolean kept;
            if (held.getSeqNo() > pointSeqNo) {
                int level = held.state().tick().getLevel();
                kept = ++countByLevel[level] <= TICK_COUNTS[Math.min(level, TICK_COUNTS.length - 1)];
            } else {
                kept = newestAtPoint || held.getSeqNo() >= recentPointSeqNo;
                newestAtPoint = false;
            }
            if (!kept) {
                ticks.remove(held.getSeqNo());
                releaseTick(held);
            }
        }
    }

    /** Closing a reference blocks only if it is the last one, and the ticks of an idle shard share one snapshot. */
    private void releaseTick(HeldTick held) {
        Map.Entry<Long, HeldTick> next = ticks.higherEntry(held.getSeqNo());
        if (next != null && next.getValue().snapshot().equals(held.snapshot())) {
            held.close();
        } else {
            releaser.accept(held);
        }
    }

    public void releaseAll() {
        List<HeldTick> released = new ArrayList<>(ticks.values());
        ticks.clear();
        released.forEach(releaser);
    }
}

package dev.tidemark.channel.readpoint;

import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** When the latest ticks passed each stage at one relay, which shows where lag arises. Confined to the loop. */
public final class TickTimeline {
    private static final int MAX_EVENTS_PER_STAGE = 64;

    public enum Stage {
        /** The relay has received and synced its log through the tick. */
        SYNCED,
        /** Every shard has reported a reader at the tick. */
        OPENED,
        /** The relay has learnt that the read point is at the tick. */
        PUBLISHED
    }

    /** Idempotent. */
    public record TimelineRequest() implements Request<Timeline> {
        @Override
        public Class<Timeline> getResponseType() {
            return Timeline.class;
        }
    }

    public record Timeline(List<Event> events) {}

    /** An age needs no synchronized clocks. It counts back from the time of the response. */
    public record Event(Stage stage, long seqNo, long ageMicros) {}

    private record Entry(long seqNo, long nanoTime) {}

    private final EventLoop loop;
    private final Map<Stage, Deque<Entry>> entriesByStage = new EnumMap<>(Stage.class);

    TickTimeline(EventLoop loop) {
        this.loop = loop;
    }

    /** Ignores a tick that is not newer than the last one of its stage. */
    void recordTick(Stage stage, Tick tick) {
        Deque<Entry> entries = entriesByStage.computeIfAbsent(stage, _ -> new ArrayDeque<>());
        if (entries.isEmpty() || entries.getLast().seqNo() < tick.seqNo()) {
            entries.addLast(new Entry(tick.seqNo(), loop.getNanoTime()));
        }
        if (entries.size() > MAX_EVENTS_PER_STAGE) {
            entries.removeFirst();
        }
    }

    Timeline getTimeline() {
        long nanoTime = loop.getNanoTime();
        List<Event> events = new ArrayList<>();
        entriesByStage.forEach((stage, entries) -> entries.forEach(
                entry -> events.add(new Event(stage, entry.seqNo(), (nanoTime - entry.nanoTime()) / 1_000))));
        return new Timeline(events);
    }
}

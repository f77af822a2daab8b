package dev.tidemark.simulator;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A single-threaded, seeded scheduler with a virtual clock. The same seed and calls give the same run. */
public final class Simulation {
    private static final long TIME_SLICE_NANOS = Duration.ofMillis(3).toNanos();

    private final PriorityQueue<Event> futureEvents = new PriorityQueue<>();

    /** The events that were scheduled without a delay. They follow every future event that is due. */
    private final Queue<Event> immediateEvents = new ArrayDeque<>();

    private final List<Runnable> invariants = new ArrayList<>();
    private final SplittableRandom random;
    private final int timerScale;
    private Consumer<String> tracer = _ -> {};
    private long nanoTime;
    private long eventCount;

    public Simulation(long seed) {
        this(seed, 1);
    }

    /** Creates a simulation whose event loops apply {@code timerScale} as the setting {@code timer_scale}. */
    public Simulation(long seed, int timerScale) {
        this.random = new SplittableRandom(seed);
        this.timerScale = timerScale;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public long getNanoTime() {
        return nanoTime;
    }

    /** Returns the count of events that have been scheduled. */
    public long getEventCount() {
        return eventCount;
    }

    /** Adds a check that runs after every event and throws on a violation. */
    public void addInvariant(Runnable invariant) {
        invariants.add(invariant);
    }

    /** Throws {@code failure} after the current event, out of reach of any future or handler that would catch it. */
    public void reportFailure(AssertionError failure) {
        addInvariant(() -> {
            throw failure;
        });
    }

    /** Sets the listener that receives, before each event, the name of the process in which it runs, or "". */
    public void setTracer(Consumer<String> tracer) {
        this.tracer = tracer;
    }

    public void schedule(long delayNanos, Runnable task) {
        addEvent(delayNanos, new Event(null, task, 0));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs events until {@code condition} holds or {@code timeout} has passed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadline = nanoTime + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event next = futureEvents.peek();
            if (next != null && next.dueNanos <= (immediateEvents.isEmpty() ? deadline : nanoTime)) {
                nanoTime = next.dueNanos;
                futureEvents.remove().runTask();
            } else if (!immediateEvents.isEmpty()) {
                immediateEvents.remove().runTask();
            } else {
                nanoTime = deadline;
                return false;
            }
            for (int i = 0; i < invariants.size(); i++) {
                invariants.get(i).run();
            }
        }
        return true;
    }

    /** Creates the event loop of a simulated process, whose clock has a random origin. */
    public ProcessLoop createLoop() {
        return createLoop("");
    }

    ProcessLoop createLoop(String name) {
        return new ProcessLoop(name, random.nextLong(-(1L << 50), 1L << 50));
    }

    private Event addEvent(long delayNanos, Event event) {
        event.dueNanos = nanoTime + delayNanos;
        event.sequence = eventCount++;
        (delayNanos > 0 ? futureEvents : immediateEvents).add(event);
        return event;
    }

    /** A task of {@code process}, or of no process. It repeats if {@code periodNanos} is positive. */
    private final class Event implements Comparable<Event>, EventLoop.Timer {
        private final @Nullable ProcessLoop process;
        private final long periodNanos;
        private @Nullable Runnable task;
        private long dueNanos;
        private long sequence;

        Event(@Nullable ProcessLoop process, Runnable task, long periodNanos) {
            this.process = process;
            this.task = task;
            this.periodNanos = periodNanos;
        }

        @Override
        public int compareTo(Event other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(sequence, other.sequence);
        }

        @Override
        public void cancel() {
            task = null;
        }

        void runTask() {
            Runnable current = task;
            if (current == null || (process != null && process.killed)) {
                return;
            }
            if (process != null && (process.paused || process.descheduled)) {
                process.deferredEvents.add(this);
                return;
            }
            if (periodNanos > 0) {
                addEvent(periodNanos, this);
            }
            tracer.accept(process == null ? "" : process.name);
            current.run();
        }
    }

    /** The event loop of a process that can be paused and killed. */
    public final class ProcessLoop implements EventLoop {
        private final String name;
        private final long clockOffset;
        private final List<Event> deferredEvents = new ArrayList<>();
        private boolean paused;
        private boolean killed;
        private boolean descheduled;
        private long maxSchedulingDelayNanos;
        private boolean timeSliced;

        private ProcessLoop(String name, long clockOffset) {
            this.name = name;
            this.clockOffset = clockOffset;
        }

        @Override
        public void execute(Runnable task) {
            addEvent(0, new Event(this, task, 0));
        }

        /** A simulation has one thread, on which its test also calls the processes directly. */
        @Override
        public boolean inEventLoop() {
            return true;
        }

        @Override
        public long getNanoTime() {
            return nanoTime + clockOffset;
        }

        @Override
        public long scaleTimeout(long timeoutNanos) {
            return timerScale * timeoutNanos;
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return addEvent(delay.toNanos(), new Event(this, task, 0));
        }

        @Override
        public Timer schedulePeriodically(Duration interval, Runnable task) {
            long periodNanos = timerScale * interval.toNanos();
            return addEvent(periodNanos, new Event(this, task, periodNanos));
        }

        public void pause() {
            paused = true;
        }

        public void resume() {
            paused = false;
            releaseDeferredEvents();
        }

        /** Lets the process wait up to {@code maxDelay} for a CPU after each time slice. Zero ends that. */
        public void setSchedulingDelay(Duration maxDelay) {
            maxSchedulingDelayNanos = maxDelay.toNanos();
            if (!timeSliced) {
                endTimeSlice();
            }
        }

        private void endTimeSlice() {
            timeSliced = maxSchedulingDelayNanos > 0 && !killed;
            descheduled = timeSliced;
            if (timeSliced) {
                Simulation.this.schedule(random.nextLong(maxSchedulingDelayNanos), () -> {
                    descheduled = false;
                    releaseDeferredEvents();
                    Simulation.this.schedule(TIME_SLICE_NANOS, this::endTimeSlice);
                });
            }
        }

        private void releaseDeferredEvents() {
            deferredEvents.forEach(event -> addEvent(0, event));
            deferredEvents.clear();
        }

        public void kill() {
            killed = true;
        }

        public boolean isKilled() {
            return killed;
        }

        public boolean isRunning() {
            return !killed && !paused;
        }
    }
}

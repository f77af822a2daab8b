package dev.tidemark.transport.simulation;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A single-threaded, seeded scheduler with a virtual clock. The same seed and calls give the same run. */
public final class Simulation {
    private record Event(long nanoTime, long sequence, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanoTime).thenComparingLong(Event::sequence));
    private final List<Runnable> invariants = new ArrayList<>();
    private final SplittableRandom random;
    private long nanoTime;
    private long eventCount;

    public Simulation(long seed) {
        random = new SplittableRandom(seed);
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public long getNanoTime() {
        return nanoTime;
    }

    /** Adds a check that runs after every event and throws on a violation. */
    public void addInvariant(Runnable invariant) {
        invariants.add(invariant);
    }

    public void schedule(long delayNanos, Runnable task) {
        events.add(new Event(nanoTime + Math.max(0, delayNanos), eventCount++, task));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs events until {@code condition} holds or {@code timeout} has passed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadline = nanoTime + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.nanoTime() > deadline) {
                nanoTime = deadline;
                return false;
            }
            events.remove();
            nanoTime = event.nanoTime();
            event.task().run();
            invariants.forEach(Runnable::run);
        }
        return true;
    }

    /** Creates the event loop of a simulated process, whose clock has a random origin. */
    public ProcessLoop createLoop() {
        return new ProcessLoop(random.nextLong(-(1L << 50), 1L << 50));
    }

    /** The event loop of a process that can be paused and killed. */
    public final class ProcessLoop implements EventLoop {
        private final long clockOffset;
        private final List<Runnable> deferredTasks = new ArrayList<>();
        private boolean paused;
        private boolean killed;

        private ProcessLoop(long clockOffset) {
            this.clockOffset = clockOffset;
        }

        @Override
        public void execute(Runnable task) {
            schedule(Duration.ZERO, task);
        }

        @Override
        public long getNanoTime() {
            return nanoTime + clockOffset;
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            boolean[] cancelled = {false};
            Simulation.this.schedule(
                    delay.toNanos(),
                    () -> runTask(() -> {
                        if (!cancelled[0]) {
                            task.run();
                        }
                    }));
            return () -> cancelled[0] = true;
        }

        @Override
        public Timer schedulePeriodically(Duration interval, Runnable task) {
            Timer[] next = new Timer[1];
            next[0] = schedule(interval, new Runnable() {
                @Override
                public void run() {
                    next[0] = schedule(interval, this);
                    task.run();
                }
            });
            return () -> next[0].cancel();
        }

        public void pause() {
            paused = true;
        }

        public void resume() {
            paused = false;
            deferredTasks.forEach(this::execute);
            deferredTasks.clear();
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

        private void runTask(Runnable task) {
            if (isRunning()) {
                task.run();
            } else if (!killed) {
                deferredTasks.add(task);
            }
        }
    }
}

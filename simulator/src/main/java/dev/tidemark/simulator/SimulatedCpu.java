package dev.tidemark.simulator;

import dev.tidemark.core.resources.CpuScheduler;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The cores of a simulated node and its kernel, which gives them to the runnable threads in turn. After each quantum, a
 * thread does what the node's {@link CpuScheduler} tells it.
 */
final class SimulatedCpu {
    private static final long TIME_SLICE_NANOS = Duration.ofMillis(3).toNanos();

    private final EventLoop loop;
    private final Queue<SimulatedThread> runQueue = new ArrayDeque<>();
    private int idleCoreCount;

    SimulatedCpu(EventLoop loop, int coreCount) {
        this.loop = loop;
        idleCoreCount = coreCount;
    }

    SimulatedThread createThread(CpuScheduler.Task task) {
        return new SimulatedThread(task);
    }

    private void dispatchThreads() {
        while (idleCoreCount > 0 && !runQueue.isEmpty()) {
            idleCoreCount--;
            loop.execute(runQueue.remove()::beginTimeSlice);
        }
    }

    final class SimulatedThread {
        private final CpuScheduler.Task task;
        private Runnable continuation = () -> {};
        private long remainingNanos;
        private long quantumNanos;
        private long sliceEndNanos;
        private long waitStartNanos;
        private boolean sleeping;

        private SimulatedThread(CpuScheduler.Task task) {
            this.task = task;
        }

        /** Runs {@code body} once the thread has a core. It must call {@link #compute} or {@link #exit}. */
        void start(Runnable body) {
            task.start(() -> !sleeping);
            continuation = body;
            awaitCore();
        }

        /** Uses {@code cpuNanos} of a core, and then runs {@code next}, which must call this method or {@link #exit}. */
        void compute(long cpuNanos, Runnable next) {
            remainingNanos = cpuNanos;
            continuation = next;
            runQuantum();
        }

        void exit() {
            task.close();
            releaseCore();
        }

        private void awaitCore() {
            sleeping = false;
            waitStartNanos = loop.getNanoTime();
            runQueue.add(this);
            dispatchThreads();
        }

        private void releaseCore() {
            idleCoreCount++;
            dispatchThreads();
        }

        private void beginTimeSlice() {
            sliceEndNanos = loop.getNanoTime() + TIME_SLICE_NANOS;
            quantumNanos = task.beginQuantum(loop.getNanoTime() - waitStartNanos);
            if (remainingNanos == 0) {
                continuation.run();
            } else {
                runQuantum();
            }
        }

        private void runQuantum() {
            long usedNanos = Math.min(remainingNanos, quantumNanos);
            loop.schedule(Duration.ofNanos(usedNanos), () -> {
                task.recordCpuTime(usedNanos);
                remainingNanos -= usedNanos;
                quantumNanos -= usedNanos;
                if (quantumNanos > 0) {
                    continuation.run();
                } else {
                    endQuantum();
                }
            });
        }

        private void endQuantum() {
            long sleepNanos = task.endQuantum();
            if (sleepNanos > 0) {
                sleeping = true;
                releaseCore();
                loop.schedule(Duration.ofNanos(sleepNanos), this::awaitCore);
            } else if (!runQueue.isEmpty()
                    && (sleepNanos == CpuScheduler.Task.YIELD || loop.getNanoTime() - sliceEndNanos >= 0)) {
                releaseCore();
                awaitCore();
            } else {
                quantumNanos = task.beginQuantum(0);
                runQuantum();
            }
        }
    }
}

package dev.tidemark.core.resources;

import dev.tidemark.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which reads get a worker, and which of them are shed. Each cost class of {@link ReadCosts} has a flow, and the
 * flows share the workers' time equally. So only those that need more than their share have a lasting queue, and the {@link
 * DelayLimit} of each sheds from the largest consumer first. Within a flow with a backlog, the reads that are late already
 * give way to those that can still be answered in time. Not thread-safe.
 */
final class FairQueue<T extends FairQueue.Read> {
    /** A queued read. */
    interface Read {
        int getShape();

        long getSubmittedNanos();
    }

    private final ReadCosts costs = new ReadCosts();
    private final List<Flow> flows;
    private final int backlogSize;

    /** The work that all workers together do within {@link DelayLimit#MAX_DELAY}. */
    private final long timelyWorkNanos;

    /** The highest service time at which a flow has been selected. */
    private long virtualNanos;

    private int size;

    FairQueue(EventLoop loop, int workerCount) {
        backlogSize = workerCount * DelayLimit.BACKLOG_FACTOR;
        timelyWorkNanos = workerCount * DelayLimit.MAX_DELAY.toNanos();
        flows = IntStream.range(0, ReadCosts.CLASS_COUNT)
                .mapToObj(costClass -> new Flow(new DelayLimit(loop), ReadCosts.estimateCostNanos(costClass)))
                .toList();
    }

    int getSize() {
        return size;
    }

    /** Returns false if the flow of {@code shape} is overloaded, and a new read would wait too long. Its gateway can then try another node in time. */
    boolean admitsRead(int shape, long nowNanos) {
        if (size <= backlogSize) {
            return true;
        }
        Flow flow = getFlow(shape);
        return !flow.isOverloaded(nowNanos) || flow.timelyReads.size() < flow.decayTakeCount(nowNanos);
    }

    void addRead(T read) {
        Flow flow = getFlow(read.getShape());
        if (flow.isEmpty()) {
            flow.delayLimit.recordDelay(read.getSubmittedNanos(), 0);
            // An idle flow saves up this much, so that it catches up after slow reads have had every worker.
            flow.servedNanos = Math.max(flow.servedNanos, virtualNanos - timelyWorkNanos);
        }
        flow.timelyReads.add(read);
        size++;
    }

    /** Removes the next read of the flow that has had the least time. The queue must not be empty. */
    T takeRead(long nowNanos) {
        while (true) {
            Flow flow = selectFlow();
            flow.markLateReads(nowNanos);
            boolean skipsLateReads = !flow.timelyReads.isEmpty() && size > backlogSize;
            T read = (skipsLateReads ? flow.timelyReads : flow.getOldestReads()).remove();
            size--;
            if (flow.equals(getFlow(read.getShape()))) {
                virtualNanos = Math.max(virtualNanos, flow.servedNanos);
                flow.servedNanos += flow.meanCostNanos;
                flow.recentTakeCount++;
                return read;
            }
            // The cost of its shape has become known while it waited.
            addRead(read);
        }
    }

    /** Counts the time of a read that has bypassed the queue against the share of its flow. */
    void chargeRead(int shape) {
        Flow flow = getFlow(shape);
        flow.servedNanos += flow.isEmpty() ? 0 : flow.meanCostNanos;
    }

    void recordCost(int shape, long costNanos) {
        Flow flow = getFlow(shape);
        flow.meanCostNanos = ReadCosts.updateMean(flow.meanCostNanos, costNanos);
        costs.recordCost(shape, costNanos);
    }

    /** Returns the time for which the oldest read has waited. */
    long getDelayNanos(long nowNanos) {
        long delayNanos = 0;
        for (Flow flow : flows) {
            delayNanos = Math.max(delayNanos, flow.getDelayNanos(nowNanos));
        }
        return delayNanos;
    }

    boolean isOverloaded(long nowNanos) {
        return size > backlogSize && flows.stream().anyMatch(flow -> flow.isOverloaded(nowNanos));
    }

    /** Moves the late reads of the overloaded flows to {@code shedReads}, if there is a backlog. Call it every few milliseconds. */
    void shedLateReads(long nowNanos, List<T> shedReads) {
        boolean hasBacklog = size > backlogSize;
        for (Flow flow : flows) {
            flow.delayLimit.recordDelay(nowNanos, flow.getDelayNanos(nowNanos));
            flow.decayTakeCount(nowNanos);
            if (hasBacklog && flow.isOverloaded(nowNanos)) {
                flow.markLateReads(nowNanos);
                size -= flow.lateReads.size();
                shedReads.addAll(flow.lateReads);
                flow.lateReads.clear();
            }
        }
    }

    /**
     * Makes space in a full queue for a read of {@code shape}. Returns the oldest read of the flow with the most queued time,
     * or null if the new read would belong to that flow, and none of its reads is late.
     */
    @Nullable
    T evictRead(int shape, long nowNanos) {
        Flow largest = flows.stream()
                .max(Comparator.comparingLong(Flow::computeQueuedNanos))
                .orElseThrow();
        largest.markLateReads(nowNanos);
        if (largest.isEmpty() || (largest.lateReads.isEmpty() && largest.equals(getFlow(shape)))) {
            return null;
        }
        size--;
        return largest.getOldestReads().remove();
    }

    private Flow selectFlow() {
        Flow selected = null;
        for (Flow flow : flows) {
            selected =
                    !flow.isEmpty() && (selected == null || flow.servedNanos < selected.servedNanos) ? flow : selected;
        }
        return Objects.requireNonNull(selected, "the queue is empty");
    }

    private Flow getFlow(int shape) {
        return flows.get(costs.getCostClass(shape));
    }

    private final class Flow {
        final Queue<T> timelyReads = new ArrayDeque<>();
        final Queue<T> lateReads = new ArrayDeque<>();
        final DelayLimit delayLimit;
        long servedNanos;
        long meanCostNanos;
        double recentTakeCount;
        long lastDecayNanos;

        Flow(DelayLimit delayLimit, long meanCostNanos) {
            this.meanCostNanos = meanCostNanos;
            this.delayLimit = delayLimit;
        }

        boolean isEmpty() {
            return timelyReads.isEmpty() && lateReads.isEmpty();
        }

        boolean isOverloaded(long nowNanos) {
            return !isEmpty() && delayLimit.isOverloaded(nowNanos);
        }

        Queue<T> getOldestReads() {
            return lateReads.isEmpty() ? timelyReads : lateReads;
        }

        long getDelayNanos(long nowNanos) {
            return isEmpty() ? 0 : nowNanos - getOldestReads().element().getSubmittedNanos();
        }

        long computeQueuedNanos() {
            return (timelyReads.size() + lateReads.size()) * meanCostNanos;
        }

        /** Returns about the count of reads that this flow starts within the delay limit. */
        double decayTakeCount(long nowNanos) {
            recentTakeCount *=
                    Math.exp(-Math.abs((double) (nowNanos - lastDecayNanos)) / delayLimit.getMaxDelayNanos());
            lastDecayNanos = nowNanos;
            return recentTakeCount;
        }

        void markLateReads(long nowNanos) {
            while (!timelyReads.isEmpty()
                    && delayLimit.isLate(nowNanos - timelyReads.element().getSubmittedNanos())) {
                lateReads.add(timelyReads.remove());
            }
        }
    }
}

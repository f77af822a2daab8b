package dev.tidemark.protocol.home;

import dev.tidemark.protocol.home.WriteFlow.Admission;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Chooses the priority of a gateway's write requests that name none. It groups them by {@link WriteShape}. Thread-safe.
 */
public final class WriteClassifier {
    private static final int MAX_FLOW_COUNT = 1_024;
    private static final int BYTES_PER_WRITE = 1_024;

    /** One classified request. Pass it to {@link WriteSender}, or call {@link #recordRefusal}. */
    public final class Ticket {
        private final WriteFlow flow;
        private final long cost;
        private final WritePriority priority;

        private Ticket(WriteFlow flow, long cost) {
            this.flow = flow;
            this.cost = cost;
            priority = flow.startRequest(cost, getTime());
        }

        public WritePriority getPriority() {
            return priority;
        }

        public void recordRefusal() {
            recordAdmission(Admission.REFUSED);
        }

        void recordAdmission(Admission admission) {
            synchronized (WriteClassifier.this) {
                double time = getTime();
                if (flow.finishRequest(cost, priority, admission, time)) {
                    flow.endInterval(
                            flows.values().stream()
                                    .mapToLong(WriteFlow::getNormalPendingCost)
                                    .reduce(0, Math::max),
                            time);
                }
            }
        }
    }

    private final LongSupplier nanoClock;
    private final long startNanos;

    /** In the order of their last requests. */
    private final SequencedMap<WriteShape, WriteFlow> flows = new LinkedHashMap<>(16, 0.75f, true);

    public WriteClassifier(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        startNanos = nanoClock.getAsLong();
    }

    /** {@code operations} must not be empty. */
    public Ticket classifyRequest(List<WriteOperation> operations) {

        long cost = 0;
        for (WriteOperation operation : operations) {

            cost += Math.max(1, operation.body().length / BYTES_PER_WRITE);
        }
        return createTicket(WriteShape.ofOperations(operations), cost);
    }

    private synchronized Ticket createTicket(WriteShape shape, long cost) {
        // The first large bulks of a job are seconds of work, and are all sent before any response.
        WriteFlow.State initialState =
                shape.sizeClass() == WriteShape.SizeClass.LARGE ? WriteFlow.State.UNTHROTTLED : WriteFlow.State.PACED;
        WriteFlow flow = flows.computeIfAbsent(shape, _ -> new WriteFlow(initialState, getTime()));
        if (flows.size() > MAX_FLOW_COUNT) {
            flows.pollFirstEntry();
        }
        return new Ticket(flow, cost);
    }

    private double getTime() {
        return (nanoClock.getAsLong() - startNanos) / 1e9;
    }
}

package dev.tidemark.channel.stream;

import dev.tidemark.channel.stream.StreamMessages.Credit;
import dev.tidemark.channel.stream.StreamMessages.EndReason;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.channel.stream.StreamMessages.Subscribe;
import dev.tidemark.channel.stream.StreamMessages.Unsubscribe;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.LivenessTimeouts;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;

/** The receiving end of one subscription to one source. Confined to the event loop. */
public final class InboundStream {
    private static final long CREDIT_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
    private static final long LOSS_CREDIT_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
    private static final long CREDIT_INTERVAL_BYTES = 256 << 10;

    /** Consumes a stream. It may close the stream in any callback. */
    public interface Sink {
        /** Returns how many more bytes the sink can take now. */
        long getAvailableBytes();

        /** Receives consecutive batches. */
        void onBatch(InboundStream stream, Batch batch);

        /** The stream has ended, other than by {@link InboundStream#close}. */
        void onEnd(InboundStream stream, EndReason reason);

        /** Observes each message before reordering: its timestamp on the source's clock, and its payload size. */
        default void onArrival(InboundStream stream, long sentNanos, long payloadBytes) {}
    }

    private final RoleContext context;
    private final Address source;
    private final Subscribe request;
    private final Sink sink;
    private final ReorderBuffer reorderBuffer = new ReorderBuffer();
    private History history;
    private long deliveredSeqNo;
    private long deliveredBytes;
    private long receivedBytes;
    private long acknowledgedBytes;
    private long echoNanos;
    private long lastCreditNanos;
    private long lastReceivedNanos;
    private boolean established;
    private boolean closed;

    InboundStream(RoleContext context, Address source, Subscribe request, Sink sink) {
        this.context = context;
        this.source = source;
        this.request = request;
        this.sink = sink;
        this.history = request.history();
        this.deliveredSeqNo = request.afterSeqNo();
        this.lastReceivedNanos = context.loop().getNanoTime();
        this.lastCreditNanos = lastReceivedNanos;
    }

    public Address getSource() {
        return source;
    }

    /** Returns the history of the delivered records. */
    public History getHistory() {
        return history;
    }

    public boolean isClosed() {
        return closed;
    }

    public void close() {
        if (!closed) {
            closed = true;
            context.endpoint().send(source, Lane.CONTROL, new Unsubscribe(request.subscriptionId()));
        }
    }

    /** Repeats the request until it is answered, and ends a stream that has timed out. */
    void checkProgress() {
        if (context.loop().getNanoTime() - lastReceivedNanos > LivenessTimeouts.STREAM_TIMEOUT.toNanos()) {
            endStream(EndReason.TIMEOUT);
        } else if (!established && !closed) {
            context.endpoint().send(source, Lane.CONTROL, request);
        }
    }

    void handleHeartbeat(long sentNanos) {
        recordArrival(sentNanos, 0);
        sendCredit();
    }

    void handleFrame(Frame frame) {
        recordArrival(frame.sentNanos(), frame.batch().payload().length);
        boolean wasIncomplete = !reorderBuffer.isEmpty();
        if (reorderBuffer.addFrame(frame.frameNumber(), frame.batch())) {
            receivedBytes += StreamMessages.getCreditBytes(frame.batch());
        }
        for (Batch batch = reorderBuffer.pollBatch(); batch != null && !closed; batch = reorderBuffer.pollBatch()) {
            deliverBatch(batch);
        }
        long intervalNanos =
                wasIncomplete || !reorderBuffer.isEmpty() ? LOSS_CREDIT_INTERVAL_NANOS : CREDIT_INTERVAL_NANOS;
        if (lastReceivedNanos - lastCreditNanos >= intervalNanos
                || receivedBytes - acknowledgedBytes >= CREDIT_INTERVAL_BYTES) {
            sendCredit();
        }
    }

    void endStream(EndReason reason) {
        if (!closed) {
            close();
            sink.onEnd(this, reason);
        }
    }

    private void deliverBatch(Batch batch) {
        // A delayed duplicate of the request can restart the frame numbers, so the intervals decide, not the numbers.
        if (batch.firstSeqNo() != deliveredSeqNo + 1) {
            endStream(EndReason.UNKNOWN_SUBSCRIPTION);
            return;
        }
        deliveredSeqNo = batch.lastSeqNo();
        deliveredBytes += StreamMessages.getCreditBytes(batch);
        history = batch.findCatalog().map(Catalog::history).orElse(history);
        sink.onBatch(this, batch);
    }

    private void recordArrival(long sentNanos, long payloadBytes) {
        if (!established || sentNanos - echoNanos > 0) {
            echoNanos = sentNanos;
        }
        established = true;
        lastReceivedNanos = context.loop().getNanoTime();
        sink.onArrival(this, sentNanos, payloadBytes);
    }

    private void sendCredit() {
        if (closed) {
            return;
        }
        lastCreditNanos = lastReceivedNanos;
        acknowledgedBytes = receivedBytes;
        Credit credit = new Credit(
                request.subscriptionId(),
                reorderBuffer.getNextFrameNumber(),
                reorderBuffer.encodeBufferedFrames(),
                receivedBytes,
                deliveredBytes + sink.getAvailableBytes(),
                echoNanos);
        context.endpoint().send(source, Lane.CONTROL, credit);
    }
}

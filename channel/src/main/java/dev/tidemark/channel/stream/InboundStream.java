package dev.tidemark.channel.stream;

import dev.tidemark.channel.stream.StreamMessages.BlockSymbol;
import dev.tidemark.channel.stream.StreamMessages.Credit;
import dev.tidemark.channel.stream.StreamMessages.EndReason;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.channel.stream.StreamMessages.Subscribe;
import dev.tidemark.channel.stream.StreamMessages.Unsubscribe;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;

/** The receiving end of one subscription to one source. Confined to the event loop. */
public final class InboundStream {
    private static final long CREDIT_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
    private static final long LOSS_CREDIT_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
    private static final long CREDIT_INTERVAL_BYTES = 256 << 10;

    /** A queue or a lost packet delays a message by more than this. */
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(150).toNanos();

    /** A message counts as late if one that was sent this much later has overtaken it. A queue delays all connections alike. */
    private static final long LATE_MESSAGE_NANOS = Duration.ofMillis(100).toNanos();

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
    private final BatchAssembler assembler = new BatchAssembler();
    private final RunningMinimum baseDelay = new RunningMinimum();
    private final BlockCodec blockCodec = new BlockCodec();
    private History history;
    private long lateMessageCount;
    private long deliveredSeqNo;
    private long deliveredBytes;
    private long receivedBytes;
    private long acknowledgedBytes;
    private long echoNanos;
    private long echoQueueNanos;
    private long lastCreditNanos;
    private long lastReceivedNanos;
    private long congestionEndNanos;
    private long lastFrameNanos;
    private long queueDelayNanos;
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
        this.congestionEndNanos = lastReceivedNanos;
        this.lastFrameNanos = lastReceivedNanos;
    }

    public Address getSource() {
        return source;
    }

    /** Returns the history of the delivered records. */
    public History getHistory() {
        return history;
    }

    /** Returns how much longer the last message took than the fastest recent one. */
    public long getQueueDelayNanos() {
        return queueDelayNanos;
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

    /** Returns the arrival of the last frame. Heartbeats also arrive from a source that no longer receives anything. */
    long getLastFrameNanos() {
        return lastFrameNanos;
    }

    /** Returns whether the stream is open, and a message has arrived late within its timeout. */
    boolean isCongested() {
        return !closed && context.loop().getNanoTime() - congestionEndNanos < 0;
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
        acceptFrame(frame);
    }

    /** Returns the frames that {@code symbol} completes, for {@link #acceptFrame}. */
    List<Frame> handleSymbol(BlockSymbol symbol) {
        recordArrival(symbol.block().sentNanos(), symbol.data().length);
        return blockCodec.addSymbol(symbol, reorderBuffer.getNextFrameNumber());
    }

    void acceptFrame(Frame frame) {
        context.loop().checkInEventLoop();
        lastFrameNanos = lastReceivedNanos;
        boolean wasIncomplete = !reorderBuffer.isEmpty();
        if (reorderBuffer.addFrame(frame)) {
            receivedBytes += StreamMessages.getCreditBytes(frame.batch());
        }
        for (Frame next = reorderBuffer.pollFrame(); next != null && !closed; next = reorderBuffer.pollFrame()) {
            deliverFrame(next);
        }
        long intervalNanos =
                wasIncomplete || !reorderBuffer.isEmpty() ? LOSS_CREDIT_INTERVAL_NANOS : CREDIT_INTERVAL_NANOS;
        if (lastReceivedNanos - lastCreditNanos >= intervalNanos
                || receivedBytes - acknowledgedBytes >= CREDIT_INTERVAL_BYTES) {
            sendCredit();
        }
    }

    void endStream(EndReason reason) {
        context.loop().checkInEventLoop();
        if (!closed) {
            close();
            sink.onEnd(this, reason);
        }
    }

    private void deliverFrame(Frame frame) {
        // A delayed duplicate of the request can restart the frame numbers, so the intervals decide, not the numbers.
        if (frame.batch().firstSeqNo() != deliveredSeqNo + 1 || !assembler.isNextFragment(frame)) {
            endStream(EndReason.UNKNOWN_SUBSCRIPTION);
            return;
        }
        deliveredBytes += StreamMessages.getCreditBytes(frame.batch());
        Batch batch = assembler.addFragment(frame);
        if (batch == null) {
            return;
        }
        deliveredSeqNo = batch.lastSeqNo();
        history = batch.findCatalog().map(Catalog::history).orElse(history);
        sink.onBatch(this, batch);
    }

    private void recordArrival(long sentNanos, long payloadBytes) {
        if (!established || sentNanos - echoNanos > 0) {
            echoNanos = sentNanos;
        } else if (echoNanos - sentNanos > context.loop().scaleTimeout(LATE_MESSAGE_NANOS)) {
            lateMessageCount++;
        }
        established = true;
        lastReceivedNanos = context.loop().getNanoTime();
        long delayNanos = lastReceivedNanos - sentNanos;
        queueDelayNanos = delayNanos - baseDelay.addSample(delayNanos, lastReceivedNanos);
        echoQueueNanos = sentNanos == echoNanos ? queueDelayNanos : echoQueueNanos;
        if (queueDelayNanos > context.loop().scaleTimeout(MAX_DELAY_NANOS)) {
            congestionEndNanos = lastReceivedNanos + LivenessTimeouts.STREAM_TIMEOUT.toNanos();
        }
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
                echoNanos,
                lateMessageCount,
                echoQueueNanos);
        context.endpoint().send(source, Lane.CONTROL, credit);
    }
}

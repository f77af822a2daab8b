package dev.tidemark.transport.netty;

import dev.tidemark.transport.CallException;
import dev.tidemark.transport.SendBatch;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The calls of one node that await a response. Thread-safe. */
final class PendingCalls implements AutoCloseable {
    private static final long TIMEOUT_RESOLUTION_MILLIS = 20;

    private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
    private final HashedWheelTimer timer;
    private final Executor ioExecutor;

    /** Starts at random: a forwarded response to an earlier process of this node must match no call of this one. */
    private final AtomicLong nextCallId =
            new AtomicLong(ThreadLocalRandom.current().nextLong());

    PendingCalls(Executor ioThreads, int timerScale) {
        timer = new HashedWheelTimer(
                new DefaultThreadFactory("call-timeouts", true),
                TIMEOUT_RESOLUTION_MILLIS * timerScale,
                TimeUnit.MILLISECONDS);
        ioExecutor = task -> {
            try {
                ioThreads.execute(task);
            } catch (RejectedExecutionException shutdown) {
                Thread.startVirtualThread(task);
            }
        };
    }

    <R> Call<R> startCall(String destinationNode, Class<R> responseType, Duration timeout) {
        Call<R> call = new Call<>(nextCallId.incrementAndGet(), responseType);
        calls.put(call.id, call);
        try {
            call.expiry = timer.newTimeout(
                    _ -> call.abortCall(
                            "no response from node [" + destinationNode + "] in " + timeout.toMillis() + " ms"),
                    timeout.toNanos(),
                    TimeUnit.NANOSECONDS);
        } catch (IllegalStateException stopped) {
            call.abortCall("the transport is closed");
        }
        return call;
    }

    @Nullable
    Call<?> findCall(long callId) {
        return calls.get(callId);
    }

    int getCallCount() {
        return calls.size();
    }

    void failCalls(Connection connection) {
        for (Call<?> call : calls.values()) {
            if (call.wasWrittenTo(connection)) {
                call.abortCall("lost the connection to node [" + connection.getPeerName() + "]");
            }
        }
    }

    @Override
    public void close() {
        timer.stop();
        calls.values().forEach(call -> call.abortCall("the transport is closed"));
    }

    /** One call. Its request is either handed over or abandoned first, which decides {@code possiblyDelivered}. */
    final class Call<R> implements Connection.WriteObserver {
        private final long id;
        private final Class<R> responseType;
        private final CompletableFuture<R> future = new CompletableFuture<>();
        private volatile @Nullable Timeout expiry;
        private @Nullable Connection connection;
        private boolean handedOver;
        private boolean abandoned;

        private Call(long id, Class<R> responseType) {
            this.id = id;
            this.responseType = responseType;
        }

        long getId() {
            return id;
        }

        Class<R> getResponseType() {
            return responseType;
        }

        CompletableFuture<R> getFuture() {
            return future;
        }

        /** Returns whether the request may go to a socket or to a local handler. */
        synchronized boolean tryHandOver() {
            handedOver = !abandoned;
            return handedOver;
        }

        @Override
        public synchronized boolean tryStartWrite(Connection target) {
            connection = target;
            return tryHandOver();
        }

        @Override
        public void onDiscarded(String reason) {
            failCall(new CallException(reason, false));
        }

        /** Completes the future on the calling thread. */
        void completeCall(Object response) {
            unregisterCall();
            future.complete(responseType.cast(response));
        }

        void completeOnIoThread(Object response) {
            SendBatch.submitTask(ioExecutor, () -> completeCall(response));
        }

        /** Fails the future on an I/O thread, so that a caller that retries at once does not recurse. */
        void failCall(RuntimeException failure) {
            unregisterCall();
            ioExecutor.execute(() -> future.completeExceptionally(failure));
        }

        private synchronized boolean wasWrittenTo(Connection target) {
            return target.equals(connection);
        }

        private void abortCall(String reason) {
            boolean possiblyDelivered;
            synchronized (this) {
                abandoned = true;
                possiblyDelivered = handedOver;
            }
            failCall(new CallException(reason, possiblyDelivered));
        }

        private void unregisterCall() {
            calls.remove(id);
            Timeout current = expiry;
            if (current != null) {
                current.cancel();
            }
        }
    }
}

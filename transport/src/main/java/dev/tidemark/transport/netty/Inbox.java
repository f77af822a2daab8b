package dev.tidemark.transport.netty;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;

/** The handlers of one role, and the limit on the messages that wait for their executors. Thread-safe. */
final class Inbox {
    private static final Logger LOGGER = LoggerFactory.getLogger(Inbox.class);

    /** What a waiting message costs beside its body. It makes the limit on bytes a limit on the count as well. */
    private static final int MESSAGE_OVERHEAD_BYTES = 1024;

    /** Receives the outcome of a delivery. A one-way message has only the rejection. */
    interface Responder {
        default void respond(Object response) {}

        default void fail(ApiException failure) {}

        /** No handler has received the message. */
        void reject(String reason);
    }

    private interface Invoker {
        void invoke(Address sender, Object payload, Responder responder);
    }

    private record Handler(ObjectReader reader, Executor executor, Invoker invoker) {}

    private final String description;
    private final long maxWaitingBytes;
    private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
    private final Map<Lane, AtomicLong> waitingBytesByLane = new ConcurrentHashMap<>();

    Inbox(String node, Role role, long maxWaitingBytes, MeterRegistry metrics) {
        this.description = "role [" + role + "] of node [" + node + "]";
        this.maxWaitingBytes = maxWaitingBytes;
        for (Lane lane : Lane.values()) {
            Tags tags = Tags.of("role", role.toString(), "lane", lane.name().toLowerCase(Locale.ROOT));
            metrics.gauge("tidemark.transport.inbound.queue.bytes", tags, getWaitingBytes(lane));
        }
    }

    <M> void registerMessageHandler(Class<M> type, Executor executor, BiConsumer<Address, M> handler) {
        registerInvoker(type, executor, (sender, payload, _) -> handler.accept(sender, type.cast(payload)));
    }

    <R, Q> void registerRequestHandler(
            Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler) {
        registerInvoker(type, executor, (sender, payload, responder) -> {
            CompletableFuture<R> result;
            try {
                result = handler.apply(sender, type.cast(payload));
            } catch (RuntimeException e) {
                result = CompletableFuture.failedFuture(e);
            }
            result.thenAccept(responder::respond).exceptionally(failure -> {
                responder.fail(toApiException(type.getSimpleName(), failure));
                return null;
            });
        });
    }

    /** Makes every later delivery a rejection, which tells the sender that nothing was executed. */
    void removeHandlers() {
        handlers.clear();
    }

    /** Decodes the frame on the calling thread, and submits it to its handler. */
    void deliverFrame(Frame frame, Lane lane, Responder responder) {
        Handler handler = handlers.get(frame.type());
        if (handler == null) {
            rejectUnhandled(frame.type(), responder);
            return;
        }
        Object payload;
        try {
            payload = handler.reader().readValue(frame.body());
        } catch (JacksonException e) {
            responder.fail(toApiException(frame.type(), e));
            return;
        }
        submit(handler, lane, frame.body().length, responder, frame.getSender(), payload);
    }

    /** Submits a message of this node, which is not serialized, to its handler. */
    void deliverObject(Address sender, Object payload, Lane lane, Responder responder) {
        String type = payload.getClass().getSimpleName();
        Handler handler = handlers.get(type);
        if (handler == null) {
            rejectUnhandled(type, responder);
        } else {
            submit(handler, lane, 0, responder, sender, payload);
        }
    }

    private void registerInvoker(Class<?> type, Executor executor, Invoker invoker) {
        Handler handler = new Handler(Json.BINARY_MAPPER.readerFor(type), executor, invoker);
        if (handlers.putIfAbsent(type.getSimpleName(), handler) != null) {
            throw new IllegalStateException(description + " already has a handler for " + type.getSimpleName());
        }
    }

    private AtomicLong getWaitingBytes(Lane lane) {
        return waitingBytesByLane.computeIfAbsent(lane, _ -> new AtomicLong());
    }

    private void rejectUnhandled(String type, Responder responder) {
        responder.reject(description + " has no handler for " + type);
    }

    private void submit(
            Handler handler, Lane lane, int bodyBytes, Responder responder, Address sender, Object payload) {
        AtomicLong waitingBytes = getWaitingBytes(lane);
        Delivery delivery = new Delivery(
                waitingBytes,
                (long) bodyBytes + MESSAGE_OVERHEAD_BYTES,
                () -> handler.invoker().invoke(sender, payload, responder));
        if (waitingBytes.getAndAdd(delivery.size) >= maxWaitingBytes || !delivery.trySubmit(handler.executor())) {
            waitingBytes.addAndGet(-delivery.size);
            responder.reject(description + " is overloaded");
        }
    }

    private ApiException toApiException(String type, Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        if (cause instanceof ApiException apiException) {
            return apiException;
        }
        LOGGER.error("{} failed on a {}", description, type, cause);
        return new ApiException(500, "internal_server_error", description + " failed on a " + type + ": " + cause);
    }

    private static final class Delivery implements Runnable {
        private final AtomicLong waitingBytes;
        private final long size;
        private final Runnable invocation;
        private boolean started;

        Delivery(AtomicLong waitingBytes, long size, Runnable invocation) {
            this.waitingBytes = waitingBytes;
            this.size = size;
            this.invocation = invocation;
        }

        boolean trySubmit(Executor executor) {
            try {
                executor.execute(this);
                return true;
            } catch (RejectedExecutionException e) {
                // With a direct executor, the exception may be the handler's own.
                return started;
            }
        }

        @Override
        public void run() {
            started = true;
            waitingBytes.addAndGet(-size);
            invocation.run();
        }
    }
}

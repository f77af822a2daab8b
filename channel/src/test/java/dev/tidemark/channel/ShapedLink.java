package dev.tidemark.channel;

import dev.tidemark.channel.backfill.PacedBackfillRequest.TimedChunk;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.transport.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** Gives all that the log nodes send to other regions one capacity and one queue, and a round trip of 250 ms. */
public final class ShapedLink {
    private static final long EXTRA_DELAY_NANOS = Duration.ofMillis(130).toNanos();

    private final Simulation simulation;
    private double bytesPerSecond;
    private long busyUntilNanos;
    private long maxQueueNanos;

    public ShapedLink(Simulation simulation, double megabitsPerSecond) {
        this.simulation = simulation;
        setCapacity(megabitsPerSecond);
    }

    public void setCapacity(double megabitsPerSecond) {
        bytesPerSecond = megabitsPerSecond * 1e6 / 8;
    }

    /** Returns the longest queueing delay since the last call. */
    public long pollMaxQueueMillis() {
        long millis = Duration.ofNanos(maxQueueNanos).toMillis();
        maxQueueNanos = 0;
        return millis;
    }

    RoleContext wrapContext(RoleContext context) {
        return new RoleContext(
                context.node(),
                context.membership(),
                context.settings(),
                new ShapedEndpoint(context, context.endpoint()),
                context.loop(),
                context.random(),
                context.metrics());
    }

    private void transmit(Object payload, Runnable departure) {
        int bytes = switch (payload) {
            case Frame frame -> frame.batch().payload().length;
            case TimedChunk timed -> timed.chunk().payload().length;
            default -> 100;
        };
        long nowNanos = simulation.getNanoTime();
        maxQueueNanos = Math.max(maxQueueNanos, busyUntilNanos - nowNanos);
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + (long) (bytes * 1e9 / bytesPerSecond);
        simulation.schedule(busyUntilNanos - nowNanos + EXTRA_DELAY_NANOS, departure);
    }

    private final class ShapedEndpoint implements Endpoint {
        private final RoleContext context;
        private final Endpoint delegate;

        ShapedEndpoint(RoleContext context, Endpoint delegate) {
            this.context = context;
            this.delegate = delegate;
        }

        @Override
        public Address getAddress() {
            return delegate.getAddress();
        }

        @Override
        public void send(Address destination, Lane lane, Message message) {
            if (context.isInRegion(destination.node())) {
                delegate.send(destination, lane, message);
            } else {
                transmit(message, () -> delegate.send(destination, lane, message));
            }
        }

        @Override
        public <R> CompletableFuture<R> call(Address destination, Lane lane, Request<R> request, Duration timeout) {
            return delegate.call(destination, lane, request, timeout);
        }

        @Override
        public <M extends Message> void onMessage(Class<M> type, Executor executor, BiConsumer<Address, M> handler) {
            delegate.onMessage(type, executor, handler);
        }

        @Override
        public <R, Q extends Request<R>> void onRequest(
                Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler) {
            delegate.onRequest(
                    type,
                    executor,
                    (sender, request) -> handler.apply(sender, request).thenCompose(response -> {
                        if (context.isInRegion(sender.node())) {
                            return CompletableFuture.completedFuture(response);
                        }
                        CompletableFuture<R> delayed = new CompletableFuture<>();
                        transmit(response, () -> delayed.complete(response));
                        return delayed;
                    }));
        }

        @Override
        public boolean isResponsive(String node) {
            return delegate.isResponsive(node);
        }
    }
}

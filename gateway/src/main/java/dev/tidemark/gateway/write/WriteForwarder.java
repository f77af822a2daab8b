package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteAuthorization;
import dev.tidemark.protocol.home.WriteClassifier;
import dev.tidemark.protocol.home.WriteClassifier.Ticket;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends writes to home, each at most once. Its futures never fail: a failure is the result of each write, with a 4xx
 * status only if that write is certainly not saved. Thread-safe.
 */
final class WriteForwarder {
    /**
     * The first single write is sent at once; those that follow within an interval share the next request. An interval
     * lasts one step for each write of the request before it.
     */
    private static final Duration COALESCING_STEP = Duration.ofMillis(1);

    private static final int MAX_COALESCING_STEP_COUNT = 4;
    private static final int MAX_COALESCED_BYTES = 256 * 1024;

    /** Home answers the writes of a request together, and the analysis of a larger document can take seconds. */
    private static final int MAX_COALESCED_BODY_BYTES = 8 * 1024;

    /** A write that has used this much of its timeout would shorten that of the others in its request. */
    private static final Duration MAX_COALESCED_DELAY = Duration.ofMillis(250);

    private final WriteSender sender;
    private final EventLoop loop;
    private final WriteClassifier classifier;
    private final Counter lowPriorityCounter;
    private final Duration defaultTimeout;

    /** {@code tickets} is empty if the client has named the priority. */
    private record Classification(WritePriority priority, List<Ticket> tickets) {}

    private record SingleWrite(
            WriteOperation operation,
            WriteOptions options,
            List<Ticket> tickets,
            CompletableFuture<List<WriteResult>> results) {}

    /** The revocation of an API key stops a whole request, which therefore has the writes of one key. */
    private record RequestKey(WritePriority priority, String credentials) {}

    /** Single writes that share one request for each key. The HTTP request budget bounds them. */
    private static final class Group {
        final Map<RequestKey, List<SingleWrite>> writesByKey = new LinkedHashMap<>();
        int writeCount;
        long byteCount;
    }

    // Guarded by this, which is cheaper than waking the loop for each write.
    private Group pending = new Group();
    private long intervalEndNanos;

    WriteForwarder(WriteSender sender, RoleContext context, Duration defaultTimeout) {
        this.sender = sender;
        loop = context.loop();
        classifier = new WriteClassifier(loop::getNanoTime);
        lowPriorityCounter = context.metrics().counter("tidemark.write.low.priority");
        this.defaultTimeout = defaultTimeout;
        intervalEndNanos = loop.getNanoTime();
    }

    CompletableFuture<List<WriteResult>> sendRequest(WriteRequest request, WriteOptions options) {
        if (options.isExpired(loop.getNanoTime())) {
            return CompletableFuture.completedFuture(
                    createFailures(request.operations().size(), options.createExpiryFailure()));
        }
        Classification classification = classifyRequest(request.operations(), options);
        return admitWrites(
                request.operations().size(),
                options,
                classification,
                () -> transmitRequest(
                        request.withPriority(classification.priority()), options, classification.tickets()));
    }

    private Classification classifyRequest(List<WriteOperation> operations, WriteOptions options) {
        if (options.priority() != null) {
            return new Classification(options.priority(), List.of());
        }
        Ticket ticket = classifier.classifyRequest(operations);
        return new Classification(ticket.getPriority(), List.of(ticket));
    }

    /** Calls {@code transmitter}, unless the writes have low priority and the gateway's share for those is in use. */
    private CompletableFuture<List<WriteResult>> admitWrites(
            int operationCount,
            WriteOptions options,
            Classification classification,
            Supplier<CompletableFuture<List<WriteResult>>> transmitter) {
        if (classification.priority() == WritePriority.NORMAL) {
            return transmitter.get();
        }
        Runnable shareReleaser;
        try {
            shareReleaser = options.lowPriorityShare().get();
        } catch (ApiException e) {
            classification.tickets().forEach(Ticket::recordRefusal);
            return CompletableFuture.completedFuture(createFailures(operationCount, e));
        }
        lowPriorityCounter.increment(operationCount);
        return transmitter.get().whenComplete((_, _) -> shareReleaser.run());
    }

    private CompletableFuture<List<WriteResult>> transmitRequest(
            WriteRequest request, WriteOptions options, List<Ticket> tickets) {
        return sender.sendRequest(request, options.timeout(), options.startNanos(), tickets, options.authorization())
                .exceptionally(failure -> createFailures(request.operations().size(), failure));
    }

    private static List<WriteResult> createFailures(int operationCount, Throwable failure) {
        return Collections.nCopies(operationCount, WriteResult.ofFailure(classifyFailure(failure)));
    }

    private static ApiError classifyFailure(Throwable failure) {
        ApiException error = RestResponse.toApiException(failure);
        boolean outsideContract = error.getStatus() == 500 || error.getStatus() == HomeClient.NOT_LEADER_STATUS;
        return outsideContract
                ? ApiException.unavailable("the outcome of the write is unknown: " + error.getReason())
                        .toError()
                : error.toError();
    }

    /**
     * Sends {@code operation} together with other single writes, unless it is large, has a timeout of its own,
     * has waited or forces a refresh.
     */
    CompletableFuture<WriteResult> sendOperation(WriteOperation operation, WriteOptions options) {
        if (operation.body().length > MAX_COALESCED_BODY_BYTES
                || options.forcesRefresh()
                || !options.timeout().equals(defaultTimeout)
                || loop.getNanoTime() - options.startNanos() >= MAX_COALESCED_DELAY.toNanos()) {
            return sendRequest(new WriteRequest(List.of(operation), options.forcesRefresh()), options)
                    .thenApply(List::getFirst);
        }
        Classification classification = classifyRequest(List.of(operation), options);
        return admitWrites(1, options, classification, () -> coalesceWrite(operation, options, classification))
                .thenApply(List::getFirst);
    }

    private CompletableFuture<List<WriteResult>> coalesceWrite(
            WriteOperation operation, WriteOptions options, Classification classification) {
        SingleWrite write = new SingleWrite(operation, options, classification.tickets(), new CompletableFuture<>());
        Group due = null;
        synchronized (this) {
            Group group = pending;
            group.writesByKey
                    .computeIfAbsent(
                            new RequestKey(classification.priority(), options.credentials()), _ -> new ArrayList<>())
                    .add(write);
            group.writeCount++;
            group.byteCount += operation.body().length + operation.id().length();
            long delayNanos = intervalEndNanos - loop.getNanoTime();
            if (delayNanos <= 0 || group.byteCount >= MAX_COALESCED_BYTES) {
                due = takePending();
            } else if (group.writeCount == 1) {
                loop.schedule(Duration.ofNanos(delayNanos), () -> sendIfPending(group));
            }
        }
        if (due != null) {
            sendGroup(due);
        }
        return write.results();
    }

    private void sendIfPending(Group group) {
        synchronized (this) {
            if (!group.equals(pending)) {
                return;
            }
            takePending();
        }
        sendGroup(group);
    }

    /** Starts the next interval. */
    private synchronized Group takePending() {
        Group group = pending;
        pending = new Group();
        intervalEndNanos =
                loop.getNanoTime() + COALESCING_STEP.toNanos() * Math.min(group.writeCount, MAX_COALESCING_STEP_COUNT);
        return group;
    }

    private void sendGroup(Group group) {
        group.writesByKey.forEach((key, writes) -> sendCoalescedWrites(key.priority(), writes));
    }

    private record SharedAuthorization(List<SingleWrite> writes) implements WriteAuthorization {
        /** One client that disconnects must not stop the writes of the others. */
        @Override
        public void authorizeRequest() {
            for (SingleWrite write : writes.subList(1, writes.size())) {
                try {
                    write.options().authorization().authorizeRequest();
                    return;
                } catch (ApiException _) {
                    // If every write is refused, the first one's error is thrown below.
                }
            }
            writes.getFirst().options().authorization().authorizeRequest();
        }

        /** Home returns the writes of a shared request whose lease has ended, and each is then judged alone. */
        @Override
        public boolean isAwaited() {
            return writes.stream()
                    .allMatch(write -> write.options().authorization().isAwaited());
        }

        @Override
        public CompletableFuture<Void> pollConnections() {
            return CompletableFuture.allOf(writes.stream()
                    .map(write -> write.options().authorization().pollConnections())
                    .toArray(CompletableFuture<?>[]::new));
        }
    }

    private CompletableFuture<List<WriteResult>> repeatWriteAlone(SingleWrite write, WritePriority priority) {
        return write.options().authorization().isAwaited()
                ? transmitRequest(
                        new WriteRequest(List.of(write.operation())).withPriority(priority), write.options(), List.of())
                : CompletableFuture.completedFuture(
                        createFailures(1, ApiException.rejected("the connection is closed")));
    }

    private void sendCoalescedWrites(WritePriority priority, List<SingleWrite> writes) {
        WriteRequest request =
                new WriteRequest(writes.stream().map(SingleWrite::operation).toList(), false, writes.size() > 1, null);
        List<Ticket> tickets =
                writes.stream().flatMap(write -> write.tickets().stream()).toList();
        transmitRequest(
                        request.withPriority(priority),
                        writes.getFirst().options().withAuthorization(new SharedAuthorization(writes)),
                        tickets)
                .thenAccept(results -> {
                    for (int i = 0; i < results.size(); i++) {
                        SingleWrite write = writes.get(i);
                        if (results.get(i).equals(WriteResult.SEPARATE_REQUEST_REQUIRED)) {
                            repeatWriteAlone(write, priority).thenAccept(write.results()::complete);
                        } else {
                            write.results().complete(List.of(results.get(i)));
                        }
                    }
                });
    }
}

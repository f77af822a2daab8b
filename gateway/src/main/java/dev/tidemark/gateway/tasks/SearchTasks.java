package dev.tidemark.gateway.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.ApiException;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.search.ReadResponse;
import dev.tidemark.transport.RoleContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The searches that run on one gateway. Thread-safe. */
public final class SearchTasks {
    private static final int MAX_SOURCE_BYTES = 4_096;
    private static final int MAX_OPAQUE_ID_LENGTH = 256;

    /** The status that the slow log has for a search whose client has left. */
    private static final int CLIENT_CLOSED_STATUS = 499;

    private record Task(
            long id, String action, RestRequest request, long startNanos, CompletableFuture<ReadResponse> read) {}

    private final RoleContext context;
    private final Supplier<CompletableFuture<ReadPoint>> pointSource;
    private final SlowSearches slowSearches;
    private final Map<Long, Task> tasksById = new ConcurrentHashMap<>();

    /** Starts at the wall clock, so that an id from before a restart names no other search. */
    private final AtomicLong lastId = new AtomicLong(System.currentTimeMillis() * 1_000);

    public SearchTasks(RoleContext context, Supplier<CompletableFuture<ReadPoint>> pointSource, Executor logExecutor) {
        this.context = context;
        this.pointSource = pointSource;
        slowSearches = new SlowSearches(context, logExecutor);
    }

    /** Tracks {@code read} if it is a search, of {@code indexName} or first of that index. The result fails with status 400 if it is cancelled. */
    public CompletableFuture<ReadResponse> trackRead(
            RestRequest request, @Nullable String indexName, CompletableFuture<ReadResponse> read) {
        String action = switch (request.getRoute().segments().getLast()) {
            case "_search", "_count" -> "indices:data/read/search";
            case "_msearch" -> "indices:data/read/msearch";
            case "scroll", "{scroll_id}" -> "indices:data/read/scroll";
            default -> null;
        };
        if (action == null) {
            return read;
        }
        Task task = new Task(
                lastId.incrementAndGet(), action, request, context.loop().getNanoTime(), read);
        tasksById.put(task.id(), task);
        return read.handle((response, failure) -> {
            tasksById.remove(task.id());
            long durationNanos = context.loop().getNanoTime() - task.startNanos();
            if (failure == null) {
                recordSearch(
                        task,
                        response.indexName() == null ? indexName : response.indexName(),
                        response.point(),
                        response.status(),
                        durationNanos);
                return response;
            }
            if (read.isCancelled()) {
                int status = request.isDisconnected() ? CLIENT_CLOSED_STATUS : 400;
                var _ = pointSource
                        .get()
                        .thenAccept(point -> recordSearch(task, indexName, point, status, durationNanos));
            }
            throw read.isCancelled() && !request.isDisconnected()
                    ? new ApiException(
                            400, "task_cancelled_exception", "the search was cancelled by a request to [_tasks]")
                    : new CompletionException(failure);
        });
    }

    private void recordSearch(Task task, @Nullable String indexName, ReadPoint point, int status, long durationNanos) {
        if (indexName != null) {
            slowSearches.recordSearch(
                    point.catalog(),
                    indexName,
                    status,
                    task.request().findKeyName(),
                    durationNanos,
                    concreteName -> describeTask(task, concreteName, durationNanos));
        }
    }

    List<SearchInfo> executeRequest(TaskRequest request) {
        return switch (request.operation()) {
            case LIST_RUNNING ->
                tasksById.values().stream().map(this::describeRunningTask).toList();
            case LIST_SLOWEST -> slowSearches.listSlowest();
            case CANCEL -> {
                Task task = tasksById.get(request.taskId());
                yield task != null && task.read().cancel(false) ? List.of(describeRunningTask(task)) : List.of();
            }
        };
    }

    private SearchInfo describeRunningTask(Task task) {
        return describeTask(
                task,
                Objects.requireNonNullElse(task.request().findPathVariable("{index}"), ""),
                context.loop().getNanoTime() - task.startNanos());
    }

    private SearchInfo describeTask(Task task, String indexName, long durationNanos) {
        byte[] body = task.request().getBody();
        String opaqueId = Objects.requireNonNullElse(task.request().findHeader("X-Opaque-Id"), "");
        return new SearchInfo(
                context.node().name(),
                task.id(),
                task.action(),
                indexName,
                task.request().findKeyName(),
                opaqueId.substring(0, Math.min(opaqueId.length(), MAX_OPAQUE_ID_LENGTH)),
                new String(body, 0, Math.min(body.length, MAX_SOURCE_BYTES), UTF_8),
                System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(durationNanos),
                durationNanos);
    }
}

package dev.tidemark.gateway.verify;

import dev.tidemark.channel.uplink.CommitProbe;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The endpoints that run verifications. A verification lives in the memory of the gateway that started it. */
public final class VerifyRoutes implements AutoCloseable {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_RUNNING_TASK_COUNT = 4;

    private final RoleContext context;
    private final HomeClient home;

    /** The latest task of each existing index, by name. Guarded by this. */
    private final Map<String, VerifyTask> tasks = new HashMap<>();

    public VerifyRoutes(RoleContext context, HomeClient home) {
        this.context = context;
        this.home = home;
        VerifyTask.registerInconsistencyCounter(context);
    }

    public List<Route> listRoutes() {
        return List.of(
                Route.of(
                        "POST /{index}/_verify",
                        Access.ADMIN,
                        Set.of("repair", "wait_for_completion", "timeout"),
                        this::startVerification),
                Route.of(
                        "GET /{index}/_verify",
                        Access.ADMIN,
                        Set.of(),
                        request -> CompletableFuture.completedFuture(
                                RestResponse.ofJson(200, getTask(request).describeTask()))),
                Route.of("DELETE /{index}/_verify", Access.ADMIN, Set.of(), request -> {
                    VerifyTask task = getTask(request);
                    task.cancel();
                    return awaitTask(request, task);
                }));
    }

    private CompletableFuture<RestResponse> startVerification(RestRequest request) {
        String indexName = request.getIndexName();
        boolean repair = request.getBoolean("repair", false);
        boolean waits = request.getBoolean("wait_for_completion", true);
        Duration timeout = request.getDuration("timeout", DEFAULT_TIMEOUT);
        CompletableFuture<CommitPosition> commit = home.callLeader(Lane.CONTROL, new CommitProbe(), true, timeout);
        return home.callLeader(Lane.REQUEST, new GetCatalogRequest(), true, timeout)
                .thenCombine(
                        commit,
                        (response, position) ->
                                startTask(response.catalog(), indexName, position.seqNo(), timeout, repair))
                .thenCompose(task -> waits
                        ? awaitTask(request, task)
                        : CompletableFuture.completedFuture(RestResponse.ofJson(202, task.describeTask())));
    }

    private synchronized VerifyTask startTask(
            Catalog catalog, String indexName, long seqNo, Duration timeout, boolean repair) {
        IndexMetadata index = catalog.getIndex(indexName);
        tasks.entrySet()
                .removeIf(entry -> !isRunning(entry.getValue())
                        && (entry.getKey().equals(indexName)
                                || catalog.findIndex(entry.getKey()).isEmpty()));
        if (tasks.containsKey(indexName)) {
            throw new ApiException(
                    409, "resource_already_exists_exception", "index [" + indexName + "] is already being verified");
        }
        if (tasks.values().stream().filter(VerifyRoutes::isRunning).count() >= MAX_RUNNING_TASK_COUNT) {
            throw ApiException.rejected("this gateway already runs " + MAX_RUNNING_TASK_COUNT + " verifications");
        }
        VerifyPass.Options options =
                new VerifyPass.Options(index.id(), seqNo, timeout, timeout, () -> fetchTargets(index.id(), timeout));
        VerifyTask task = new VerifyTask(
                context, indexName, options, ReplicaTarget.listTargets(index, catalog.topology()), repair);
        tasks.put(indexName, task);
        task.start();
        return task;
    }

    /** Blocks. Returns nothing if home does not answer, or the index has been deleted. */
    private Optional<List<ReplicaTarget>> fetchTargets(long indexId, Duration timeout) {
        return home.callLeader(Lane.REQUEST, new GetCatalogRequest(), true, timeout)
                .thenApply(response -> response.catalog()
                        .findIndex(indexId)
                        .map(index -> ReplicaTarget.listTargets(
                                index, response.catalog().topology())))
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    private static boolean isRunning(VerifyTask task) {
        return !task.getCompletion().isDone();
    }

    private synchronized VerifyTask getTask(RestRequest request) {
        VerifyTask task = tasks.get(request.getIndexName());
        if (task == null) {
            throw new ApiException(
                    404,
                    "resource_not_found_exception",
                    "this gateway has no verification of index [" + request.getIndexName() + "]");
        }
        return task;
    }

    /** The task goes on if the client leaves. */
    private static CompletableFuture<RestResponse> awaitTask(RestRequest request, VerifyTask task) {
        return request.cancelOnDisconnect(
                task.getCompletion().thenApply(_ -> RestResponse.ofJson(200, task.describeTask())));
    }

    @Override
    public synchronized void close() {
        tasks.values().forEach(VerifyTask::cancel);
    }
}

package dev.tidemark.gateway.tasks;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.Wildcards;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.tasks.TaskRequest.Operation;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that list and cancel the searches of this region's gateways. Their bodies are clients' data, so they need the role {@code admin}. */
public record TaskRoutes(RoleContext context, Executor workers) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** Keeps a response within a few megabytes. */
    private static final int MAX_TASK_COUNT = 1_000;

    private record NodeResult(
            String node,
            List<SearchInfo> searches,
            @Nullable ApiException failure) {}

    public static TaskRoutes start(RoleContext context, SearchTasks tasks, Executor workers) {
        context.endpoint()
                .onRequest(
                        TaskRequest.class,
                        workers,
                        (_, request) -> CompletableFuture.completedFuture(
                                new TaskRequest.SearchList(tasks.executeRequest(request).stream()
                                        .sorted(SlowSearches.SLOWEST_FIRST)
                                        .limit(MAX_TASK_COUNT)
                                        .toList())));
        return new TaskRoutes(context, workers);
    }

    public List<Route> listRoutes() {
        return List.of(
                Route.of(
                        "GET /_tasks",
                        Access.ADMIN,
                        Set.of("actions", "nodes", "detailed", "group_by"),
                        this::listTasks),
                Route.of(
                        "GET /_tasks/{id}",
                        Access.ADMIN,
                        Set.of(),
                        request -> findTask(request, Operation.LIST_RUNNING)
                                .thenApply(task -> RestResponse.ofJson(
                                        200,
                                        Json.MAPPER
                                                .createObjectNode()
                                                .put("completed", false)
                                                .set("task", task.renderTask(true, false))))),
                Route.of(
                        "POST /_tasks/{id}/_cancel",
                        Access.ADMIN,
                        Set.of("wait_for_completion"),
                        request -> findTask(request, Operation.CANCEL).thenApply(task -> {
                            ObjectNode body = Json.MAPPER.createObjectNode();
                            addToNode(body, task, task.renderTask(false, true));
                            return RestResponse.ofJson(200, body);
                        })),
                Route.of("GET /_slow_searches", Access.ADMIN, Set.of(), _ -> listSlowest()));
    }

    private CompletableFuture<RestResponse> listTasks(RestRequest request) {
        boolean detailed = request.getBoolean("detailed", false);
        String grouping = request.getParameters().getOrDefault("group_by", "nodes");
        ObjectNode body = Json.MAPPER.createObjectNode();
        switch (grouping) {
            case "nodes" -> body.putObject("nodes");
            case "parents" -> body.putObject("tasks");
            case "none" -> body.putArray("tasks");
            default ->
                throw ApiException.illegalArgument("[group_by] must be nodes, parents or none, got [" + grouping + "]");
        }
        return collectSearches(Operation.LIST_RUNNING, body).thenApply(searches -> {
            for (SearchInfo search : searches) {
                if (matchesParameter(request, "actions", search.action())
                        && matchesParameter(request, "nodes", search.node())) {
                    ObjectNode task = search.renderTask(detailed, false);
                    switch (grouping) {
                        case "nodes" -> addToNode(body, search, task);
                        case "parents" -> body.withObjectProperty("tasks").set(search.getTaskId(), task);
                        default -> body.withArrayProperty("tasks").add(task);
                    }
                }
            }
            return RestResponse.ofJson(200, body);
        });
    }

    private static boolean matchesParameter(RestRequest request, String name, String value) {
        return Stream.of(request.getParameters().getOrDefault(name, "*").split(",", -1))
                .anyMatch(pattern -> Wildcards.matchesWildcard(pattern, value));
    }

    private static void addToNode(ObjectNode body, SearchInfo search, ObjectNode task) {
        body.withObjectProperty("nodes")
                .withObjectProperty(search.node())
                .put("name", search.node())
                .withObjectProperty("tasks")
                .set(search.getTaskId(), task);
    }

    private CompletableFuture<RestResponse> listSlowest() {
        ObjectNode body = Json.MAPPER.createObjectNode();
        return collectSearches(Operation.LIST_SLOWEST, body).thenApply(searches -> {
            body.putArray("searches")
                    .addAll(searches.stream()
                            .limit(SlowSearches.MAX_SLOWEST_COUNT)
                            .map(SearchInfo::renderEntry)
                            .toList());
            return RestResponse.ofJson(200, body);
        });
    }

    /** Returns the searches of all gateways, the slowest first, and adds those gateways that fail to {@code body}. */
    private CompletableFuture<List<SearchInfo>> collectSearches(Operation operation, ObjectNode body) {
        List<CompletableFuture<NodeResult>> calls = listGateways().stream()
                .map(node -> callGateway(node, new TaskRequest(operation, 0))
                        .handle((list, failure) -> failure == null
                                ? new NodeResult(node, list.searches(), null)
                                : new NodeResult(node, List.of(), RestResponse.toApiException(failure))))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> {
                            List<SearchInfo> searches = new ArrayList<>();
                            for (CompletableFuture<NodeResult> call : calls) {
                                NodeResult result = call.join();
                                searches.addAll(result.searches());
                                if (result.failure() != null) {
                                    body.withArrayProperty("node_failures")
                                            .addObject()
                                            .put("type", "failed_node_exception")
                                            .put("reason", result.failure().getReason())
                                            .put("node_id", result.node());
                                }
                            }
                            searches.sort(SlowSearches.SLOWEST_FIRST);
                            return searches;
                        },
                        workers);
    }

    private CompletableFuture<SearchInfo> findTask(RestRequest request, Operation operation) {
        String taskId = request.getPathVariable("{id}");
        if (!taskId.matches("[^:]+:\\d{1,18}")) {
            throw ApiException.illegalArgument("malformed task id [" + taskId + "]; expected NODE:NUMBER");
        }
        String node = taskId.substring(0, taskId.indexOf(':'));
        long id = Long.parseLong(taskId.substring(node.length() + 1));
        ApiException missing = new ApiException(
                404, "resource_not_found_exception", "task [" + taskId + "] is not running in this region");
        if (!listGateways().contains(node)) {
            throw missing;
        }
        return callGateway(node, new TaskRequest(operation, id))
                .thenApply(list -> list.searches().stream()
                        .filter(search -> search.id() == id)
                        .findFirst()
                        .orElseThrow(() -> missing));
    }

    private CompletableFuture<TaskRequest.SearchList> callGateway(String node, TaskRequest request) {
        return context.endpoint().call(new Address(node, Role.GATEWAY), Lane.BULK, request, CALL_TIMEOUT);
    }

    private List<String> listGateways() {
        return context.getTopology().listNodes(context.node().region(), Role.GATEWAY);
    }
}

package dev.tidemark.gateway.admin;

import static dev.tidemark.gateway.admin.HomeCalls.TIMEOUT_PARAMETERS;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import dev.tidemark.protocol.home.UpdateAliasesRequest.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that change and list aliases. */
final class AliasRoutes {
    private static final String ERROR_TYPE = "illegal_argument_exception";

    private final HomeCalls home;
    private final IndexRoutes indexes;

    AliasRoutes(HomeCalls home, IndexRoutes indexes) {
        this.home = home;
        this.indexes = indexes;
    }

    List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>();
        routes.add(
                createChangeRoute("POST /_aliases", AliasRoutes::parseActions).withBody());
        for (String path : List.of("/{index}/_alias/{alias}", "/{index}/_aliases/{alias}")) {
            routes.add(createChangeRoute(
                            "PUT|POST " + path,
                            request -> List.of(Action.parseAddition(
                                    request.getIndexName(),
                                    request.getPathVariable("{alias}"),
                                    new JsonObjectReader(request.parseBodyObject(), "alias", ERROR_TYPE))))
                    .withBody());
            routes.add(createChangeRoute(
                    "DELETE " + path,
                    request -> Stream.of(request.getPathVariable("{alias}").split(",", -1))
                            .map(alias -> new Action(false, request.getPathVariable("{index}"), alias))
                            .toList()));
        }
        for (String path :
                List.of("/_alias", "/_aliases", "/_alias/{alias}", "/{index}/_alias", "/{index}/_alias/{alias}")) {
            routes.add(indexes.createCatalogRoute("GET|HEAD " + path, Access.READ, AliasRoutes::describeAliases));
        }
        return routes;
    }

    private Route createChangeRoute(String signature, Function<RestRequest, List<Action>> parser) {
        return Route.of(
                signature,
                Access.ADMIN,
                Route.addParameters(TIMEOUT_PARAMETERS, HomeCalls.MAX_SEQ_NO_PARAMETER),
                request -> sendActions(request, parser.apply(request))
                        .thenCompose(changed -> indexes.awaitCatalog(request, changed, home.getTimeout(request)))
                        .thenApply(visible -> RestResponse.ofJson(
                                200, Json.MAPPER.createObjectNode().put("acknowledged", visible))));
    }

    private CompletableFuture<CatalogResponse> sendActions(RestRequest request, List<Action> actions) {
        return home.callOnce(request, new UpdateAliasesRequest(actions));
    }

    /** Returns the {@code aliases} object that describes those of {@code index}. */
    static ObjectNode renderAliases(IndexMetadata index, List<String> aliases) {
        ObjectNode descriptions = Json.MAPPER.createObjectNode();
        for (String alias : aliases) {
            ObjectNode description = descriptions.putObject(alias);
            Optional.ofNullable(index.writeFlagsByAlias().get(alias))
                    .ifPresent(writeFlag -> description.put(Action.WRITE_FLAG_KEY, writeFlag));
        }
        return descriptions;
    }

    private static List<Action> parseActions(RestRequest request) {
        JsonObjectReader body = new JsonObjectReader(request.parseBodyObject(), "aliases", ERROR_TYPE);
        List<Action> actions = new ArrayList<>();
        for (JsonNode element : body.listNodes("actions")) {
            String type = new JsonObjectReader(element, "actions", ERROR_TYPE).getOnlyUnreadKey("action");
            if (!type.equals("add") && !type.equals("remove")) {
                throw body.createError("does not support the action [" + type + "]");
            }
            JsonObjectReader action = new JsonObjectReader(element.get(type), type, ERROR_TYPE);
            List<String> indexNames = action.listStrings(element.get(type).has("index") ? "index" : "indices");
            List<String> aliases = action.listStrings(element.get(type).has("alias") ? "alias" : "aliases");
            if (indexNames.size() != 1 || aliases.isEmpty()) {
                throw action.createError("needs one [index] and an [alias]");
            }
            for (String alias : aliases) {
                actions.add(
                        type.equals("add")
                                ? Action.parseAddition(indexNames.getFirst(), alias, action)
                                : new Action(false, indexNames.getFirst(), alias));
            }
            action.rejectUnreadKeys();
        }
        body.rejectUnreadKeys();
        if (actions.isEmpty()) {
            throw body.createError("requires [actions]");
        }
        UpdateAliasesRequest.checkLimits(actions);
        return actions;
    }

    private static RestResponse describeAliases(
            RestRequest request, String region, List<IndexMetadata> selectedIndexes) {
        String expression = request.findPathVariable("{alias}");
        List<String> patterns =
                expression == null || expression.equals("_all") ? List.of("*") : List.of(expression.split(",", -1));
        Set<String> missingNames = patterns.stream()
                .filter(pattern -> !pattern.contains("*") && !pattern.startsWith("-") && isSelected(patterns, pattern))
                .collect(Collectors.toCollection(TreeSet::new));
        ObjectNode body = Json.MAPPER.createObjectNode();
        for (IndexMetadata index : selectedIndexes) {
            List<String> aliases = index.aliases().stream()
                    .filter(alias -> isSelected(patterns, alias))
                    .toList();
            aliases.forEach(missingNames::remove);
            if (expression == null || !aliases.isEmpty()) {
                body.putObject(index.name()).set("aliases", renderAliases(index, aliases));
            }
        }
        if (missingNames.isEmpty()) {
            return RestResponse.ofJson(200, body);
        }
        String error =
                (missingNames.size() == 1 ? "alias [" : "aliases [") + String.join(",", missingNames) + "] missing";
        return RestResponse.ofJson(404, body.put("error", error).put("status", 404));
    }

    /** The last matching pattern decides. One that starts with a minus, as no alias does, excludes. */
    private static boolean isSelected(List<String> patterns, String alias) {
        return patterns.reversed().stream()
                .filter(pattern -> Wildcards.matchesWildcard(pattern.substring(pattern.startsWith("-") ? 1 : 0), alias))
                .findFirst()
                .filter(pattern -> !pattern.startsWith("-"))
                .isPresent();
    }
}

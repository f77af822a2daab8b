package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the route of a request. Immutable. */
final class RouteTable {
    private final List<Route> routes;

    RouteTable(List<Route> routes) {
        this.routes = List.copyOf(routes);
    }

    @Nullable
    Route findRoute(String method, RequestTarget target) {
        for (Route route : routes) {
            if (route.matchesPath(target.segments()) && route.methods().contains(method)) {
                return route;
            }
        }
        return null;
    }

    /** Returns the response to a request that has no route. */
    RestResponse describeMissingRoute(String method, RequestTarget target) {
        List<String> allowedMethods = routes.stream()
                .filter(route -> route.matchesPath(target.segments()))
                .flatMap(route -> route.methods().stream())
                .toList();
        String request = "uri [" + target.path() + "] and method [" + method + "]";
        if (allowedMethods.isEmpty()) {
            return RestResponse.ofProtocolError(400, "no handler found for " + request);
        }
        return RestResponse.ofProtocolError(
                        405, "Incorrect HTTP method for " + request + ", allowed: " + allowedMethods)
                .withHeader("Allow", String.join(",", allowedMethods));
    }

    static void checkParameters(Route route, RequestTarget target) {
        for (String name : target.parameters().keySet()) {
            if (!route.acceptsParameter(name)) {
                throw ApiException.illegalArgument(
                        "request [" + target.path() + "] contains unrecognized parameter: [" + name + "]");
            }
        }
    }
}

package dev.tidemark.gateway.http;

import dev.tidemark.protocol.access.Access;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One endpoint.
 *
 * @param segments literal path segments, and variables such as {@code {index}}
 * @param exclusive whether a pipelined request waits for those before it, and those after it wait for it
 * @param parameters the query parameters that it accepts, besides those that every route accepts
 */
public record Route(
        List<String> methods,
        List<String> segments,
        Access access,
        boolean acceptsBody,
        boolean exclusive,
        Set<String> parameters,
        Handler handler) {

    /** The only path that needs no API key. */
    public static final String READINESS_PATH = "/_ready";

    /** The parameters that every route accepts. */
    public static final Set<String> COMMON_PARAMETERS = Set.of("pretty", "human", "error_trace", "filter_path");

    /** The {@code parameters} of a route whose handler itself refuses those that it does not know. */
    public static final Set<String> CHECKED_BY_HANDLER = Set.of("*");

    /** Answers a request without blocking. It may throw, or fail with, an {@code ApiException}. */
    public interface Handler {
        CompletableFuture<RestResponse> handleRequest(RestRequest request);
    }

    /** Creates a route that takes no body, from a {@code signature} such as {@code "GET|HEAD /{index}"}. */
    public static Route of(String signature, Access access, Set<String> parameters, Handler handler) {
        int space = signature.indexOf(' ');
        List<String> methods = List.of(signature.substring(0, space).split("\\|"));
        return new Route(
                methods,
                RequestTarget.parse(signature.substring(space + 1)).segments(),
                access,
                false,
                access != Access.READ,
                parameters,
                handler);
    }

    public static Set<String> addParameters(Set<String> parameters, String... names) {
        Set<String> union = new HashSet<>(parameters);
        union.addAll(List.of(names));
        return union;
    }

    boolean acceptsParameter(String name) {
        return parameters.contains(name) || COMMON_PARAMETERS.contains(name) || parameters.equals(CHECKED_BY_HANDLER);
    }

    public Route withBody() {
        return new Route(methods, segments, access, true, exclusive, parameters, handler);
    }

    public Route withExclusiveExecution() {
        return new Route(methods, segments, access, acceptsBody, true, parameters, handler);
    }

    /** Index names never start with an underscore, so {@code {index}} does not match such a segment. */
    boolean matchesPath(List<String> path) {
        if (path.size() != segments.size()) {
            return false;
        }
        for (int i = segments.size() - 1; i >= 0; i--) {
            String segment = segments.get(i);
            boolean matches = segment.charAt(0) == '{'
                    ? !path.get(i).isEmpty() && (i > 0 || path.get(i).charAt(0) != '_')
                    : segment.equals(path.get(i));
            if (!matches) {
                return false;
            }
        }
        return true;
    }
}

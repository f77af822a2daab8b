package dev.tidemark.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.ApiException;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.access.ApiKeys;
import dev.tidemark.transport.tls.SecurityDirectory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides from its header alone what a request may do. Thread-safe. */
final class AccessControl {
    private static final Logger LOGGER = LoggerFactory.getLogger(AccessControl.class);
    private static final String ERROR_TYPE = "security_exception";
    private static final Pattern READINESS_TARGET = Pattern.compile(Pattern.quote(Route.READINESS_PATH) + "/?(\\?.*)?");
    private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");
    private static final AsciiString FETCH_DESTINATION = AsciiString.cached("sec-fetch-dest");

    /** A file stays truncated for longer than any copy if an edit has removed its last line. Its revocations must still apply. */
    static final int MAX_TRUNCATED_RELOAD_COUNT = 30;

    private final @Nullable Path keyFile;
    private volatile @Nullable ApiKeys keys;
    private @Nullable ApiKeys lastReadKeys;
    private String lastReloadError = "";
    private int truncatedReloadCount;

    /** Without {@code keyFile} every request that names a loopback host is allowed. */
    AccessControl(@Nullable Path keyFile) {
        this.keyFile = keyFile;
        keys = keyFile == null ? null : ApiKeys.readFile(keyFile);
    }

    /** Keeps the current keys if the file is unreadable, malformed, empty or being copied. */
    synchronized void reloadKeys() {
        try {
            ApiKeys newKeys = keyFile == null ? null : ApiKeys.rereadFile(keyFile);
            ApiKeys previousKeys = lastReadKeys;
            lastReadKeys = newKeys;
            if (newKeys == null || !newKeys.isTruncated()) {
                truncatedReloadCount = 0;
            } else if (truncatedReloadCount < MAX_TRUNCATED_RELOAD_COUNT) {
                truncatedReloadCount++;
                throw new IllegalArgumentException(
                        keyFile + " lacks its last comment line, as during a copy; it applies after "
                                + MAX_TRUNCATED_RELOAD_COUNT + " further reloads");
            }
            // Nothing in a file of release 0.4.0 shows that it is whole, so it applies once two reloads agree.
            if (newKeys == null
                    || newKeys.hasLastLine()
                    || (previousKeys != null && newKeys.hasSameLines(previousKeys))) {
                keys = newKeys;
            }
            lastReloadError = "";
        } catch (IllegalArgumentException | UncheckedIOException e) {
            String error = String.valueOf(e.getMessage());
            if (!error.equals(lastReloadError)) {
                LOGGER.error("Keeping the previous API keys: {}", error);
            }
            lastReloadError = error;
        }
    }

    /** Returns the role of the request, or throws the API's 401 or 403. */
    Access authenticateRequest(HttpRequest request) {
        if (isPublic(request)) {
            return Access.READ;
        }
        HttpHeaders headers = request.headers();
        String host = headers.get(HttpHeaderNames.HOST, "localhost");
        if (isCrossOrigin(request, host)) {
            throw new ApiException(403, ERROR_TYPE, "requests from the pages of another origin are not allowed");
        }
        ApiKeys currentKeys = keys;
        if (currentKeys == null) {
            // A web page can make its own name resolve to a loopback address, and is then of the same origin.
            if (!SecurityDirectory.isLoopback(removePort(host))) {
                throw new ApiException(
                        403, ERROR_TYPE, "without TLS, the Host header must be localhost or a loopback address");
            }
            return Access.ADMIN;
        }
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        ApiKeys.Entry entry = authorization == null ? null : currentKeys.findEntry(extractKey(authorization));
        if (entry == null) {
            throw new ApiException(
                    401,
                    ERROR_TYPE,
                    (authorization == null ? "missing" : "unknown")
                            + " API key; send one as a Bearer token or as the password of Basic authentication");
        }
        return entry.role();
    }

    /** Returns the role of {@code request} under the current keys, or throws status 401 or 403 if {@code route} needs another. */
    Access authorizeRequest(HttpRequest request, Route route) {
        Access role = authenticateRequest(request);
        checkRole(role, route);
        return role;
    }

    /** Returns whether {@code request} needs no key. The whole undecoded path is compared, so no other route can match it. */
    static boolean isPublic(HttpRequest request) {
        return READINESS_TARGET.matcher(request.uri()).matches()
                && (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD))
                && HttpUtil.getContentLength(request, 0L) == 0
                && !HttpUtil.isTransferEncodingChunked(request);
    }

    /** Returns the name of the request's key, or an empty string without a valid one. */
    String findKeyName(HttpRequest request) {
        ApiKeys currentKeys = keys;
        ApiKeys.Entry entry = currentKeys == null
                ? null
                : currentKeys.findEntry(extractKey(request.headers().get(HttpHeaderNames.AUTHORIZATION, "")));
        return entry == null ? "" : entry.name();
    }

    static void checkRole(Access role, Route route) {
        if (role.compareTo(route.access()) < 0) {
            throw new ApiException(
                    403, ERROR_TYPE, "the API key has role [" + role + "]; the request needs [" + route.access() + "]");
        }
    }

    /** Browsers attach cached Basic credentials to the requests of any page, so this check applies with keys too. */
    private static boolean isCrossOrigin(HttpRequest request, String host) {
        String site = request.headers().get(FETCH_SITE);
        if (site != null) {
            boolean followsLink = request.method().equals(HttpMethod.GET)
                    && "document".equals(request.headers().get(FETCH_DESTINATION));
            return !(site.equals("same-origin") || site.equals("none") || followsLink);
        }
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        return origin != null && !origin.endsWith("://" + host);
    }

    private static String removePort(String host) {
        int colonIndex = host.lastIndexOf(':');
        return colonIndex > host.lastIndexOf(']') ? host.substring(0, colonIndex) : host;
    }

    /** Returns an empty string for a malformed header. The user name of Basic authentication is ignored. */
    private static String extractKey(String authorization) {
        if (authorization.regionMatches(true, 0, "Bearer ", 0, 7)) {
            return authorization.substring(7).strip();
        }
        if (!authorization.regionMatches(true, 0, "Basic ", 0, 6)) {
            return "";
        }
        try {
            String pair = new String(
                    Base64.getDecoder().decode(authorization.substring(6).strip()), UTF_8);
            return pair.substring(pair.indexOf(':') + 1);
        } catch (IllegalArgumentException malformed) {
            return "";
        }
    }
}

package dev.tidemark.gateway.monitoring;

import dev.tidemark.gateway.http.RestResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Assembles {@code /_ui} from three resources into one constant document, which contains no data of the cluster. */
final class StatusPage {
    private StatusPage() {}

    static RestResponse createResponse() {
        String style = readResource("ui.css");
        String script = readResource("ui.js");
        String page = readResource("ui.html")
                .replace("<style></style>", "<style>" + style + "</style>")
                .replace("<script type=\"module\"></script>", "<script type=\"module\">" + script + "</script>");
        // Only these two inline blocks apply, and Trusted Types make every assignment of markup from a string fail.
        String policy = "default-src 'none'; connect-src 'self'; img-src data:; style-src " + computeHashSource(style)
                + "; script-src " + computeHashSource(script)
                + "; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
                + "; require-trusted-types-for 'script'; trusted-types 'none'";
        return new RestResponse(
                200,
                "text/html; charset=utf-8",
                page.getBytes(StandardCharsets.UTF_8),
                List.of(
                        Map.entry("Content-Security-Policy", policy),
                        Map.entry("X-Content-Type-Options", "nosniff"),
                        Map.entry("Cache-Control", "no-cache")));
    }

    private static String computeHashSource(String text) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
            return "'sha256-" + Base64.getEncoder().encodeToString(hash) + "'";
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** A browser normalizes line endings before it computes a hash, so a checkout with CRLF must do the same. */
    private static String readResource(String name) {
        try (InputStream input = Objects.requireNonNull(StatusPage.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8).replace("\r\n", "\n");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the resource " + name, e);
        }
    }
}

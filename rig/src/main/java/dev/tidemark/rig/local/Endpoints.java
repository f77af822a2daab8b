package dev.tidemark.rig.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The contents of {@code endpoints.json}. Regions and nodes are in configuration order, home first. */
public record Endpoints(String home, Map<String, Region> regions, Map<String, Node> nodes) {
    /** {@code rttMs} is the round trip to the home region. */
    public record Region(
            List<URI> gateways, @JsonProperty("rtt_ms") long rttMs) {}

    /** {@code pid} is that of the node's latest process, which may have ended. */
    public record Node(
            String region,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String zone,

            List<Role> roles,
            long pid,
            @JsonProperty("data_dir") String dataDir) {}

    public static Endpoints readFile(Path file) {
        try {
            return Json.MAPPER.readValue(Files.readAllBytes(file), Endpoints.class);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e, e);
        }
    }

    public Region getRegion(String name) {
        return getEntry(regions, "region", name);
    }

    public Node getNode(String name) {
        return getEntry(nodes, "node", name);
    }

    private static <T> T getEntry(Map<String, T> entries, String kind, String name) {
        T entry = entries.get(name);
        if (entry == null) {
            throw new IllegalArgumentException(
                    "unknown " + kind + " [" + name + "]; expected one of " + entries.keySet());
        }
        return entry;
    }
}

package dev.tidemark.core.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** The contents of {@code cluster.yaml}, which every node of a cluster reads. */
public record ClusterConfig(String clusterId, Topology topology, Settings settings) {
    /** The key of the further names in the gateways' certificates. Only {@code tidemark init} reads it. */
    public static final String HTTP_NAMES_KEY = "http_names";

    /**
     * Throws {@link IllegalArgumentException}, with the key and the line, if the file is invalid.
     *
     * @param settingValidator throws {@link IllegalArgumentException} for a key and value that it does not accept
     */
    public static ClusterConfig readFile(Path file, BiConsumer<String, String> settingValidator) throws IOException {
        return parseText(file.toString(), Files.readString(file), settingValidator);
    }

    public static ClusterConfig parseText(String fileName, String text, BiConsumer<String, String> settingValidator) {
        return ClusterConfigParser.parseConfig(YamlValue.parseDocument(fileName, text), settingValidator);
    }

    public static List<String> parseHttpNames(String fileName, String text) {
        return ClusterConfigParser.parseHttpNames(YamlValue.parseDocument(fileName, text));
    }

    public String toYaml() {
        Map<String, Object> root = new LinkedHashMap<>();
        root.put("cluster_id", clusterId);
        root.put("home", topology.homeRegion());
        root.put(
                "nodes",
                topology.nodes().stream().map(ClusterConfig::describeNode).toList());
        root.put("settings", new TreeMap<>(settings.values()));
        return YAMLMapper.builder()
                .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
                .enable(YAMLWriteFeature.MINIMIZE_QUOTES)
                .build()
                .writeValueAsString(root);
    }

    /** Parses an object whose one key, {@code nodes}, is as in the file. Errors name {@code source} as their file. */
    public static List<NodeSpec> parseNodes(String source, String text) {
        YamlValue root = YamlValue.parseDocument(source, text);
        root.rejectUnknownKeys(List.of("nodes"));
        List<NodeSpec> nodes = ClusterConfigParser.parseNodes(root.getEntry("nodes"));
        nodes.forEach(NodeSpec::checkRaftHost);
        return nodes;
    }

    /** Returns the node's entry in the file. */
    public static Map<String, Object> describeNode(NodeSpec node) {
        Map<String, Object> entries = new LinkedHashMap<>();
        entries.put("name", node.name());
        entries.put("region", node.region());
        if (node.zone() != null) {
            entries.put("zone", node.zone());
        }
        entries.put("roles", node.roles());
        entries.put("host", node.host());
        entries.put("port", node.port());
        if (node.hasRole(Role.LOG)) {
            entries.put("raft_port", node.raftPort());
        }
        if (node.hasRole(Role.GATEWAY)) {
            entries.put("http_port", node.httpPort());
        }
        if (!node.proxyPorts().isEmpty()) {
            entries.put("proxy_ports", new TreeMap<>(node.proxyPorts()));
        }
        if (!node.raftProxyPorts().isEmpty()) {
            entries.put("raft_proxy_ports", new TreeMap<>(node.raftProxyPorts()));
        }
        if (node.weight() != null) {
            entries.put("weight", node.weight());
        }
        return entries;
    }
}

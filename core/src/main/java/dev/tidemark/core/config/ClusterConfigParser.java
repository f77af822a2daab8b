package dev.tidemark.core.config;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Parses and validates {@code cluster.yaml}. */
public final class ClusterConfigParser {
    public static final int DEFAULT_HTTP_PORT = 9200;
    public static final int DEFAULT_TRANSPORT_PORT = 9300;
    public static final int DEFAULT_RAFT_PORT = 9400;

    private ClusterConfigParser() {}

    static ClusterConfig parseConfig(YamlValue root, BiConsumer<String, String> settingValidator) {
        root.rejectUnknownKeys(List.of("cluster_id", "home", "nodes", "settings", ClusterConfig.HTTP_NAMES_KEY));
        String clusterId = root.getEntry("cluster_id").parseScalar(ClusterConfigParser::parseName);
        Topology topology = parseTopology(root.getEntry("home"), root.getEntry("nodes"));
        Map<String, String> settings = new TreeMap<>();
        root.findEntry("settings").ifPresent(value -> collectSettings(value, "", settingValidator, settings));
        return new ClusterConfig(clusterId, topology, new Settings(settings));
    }

    /** Nested mappings and dotted keys are equivalent. */
    private static void collectSettings(
            YamlValue mapping, String prefix, BiConsumer<String, String> validator, Map<String, String> settings) {
        mapping.listEntries().forEach((name, value) -> {
            String key = prefix + name;
            if (value.isMapping()) {
                collectSettings(value, key + ".", validator, settings);
                return;
            }
            String text = value.parseScalar(scalar -> {
                validator.accept(key, scalar);
                return scalar;
            });
            if (settings.put(key, text) != null) {
                throw value.createError("duplicate key");
            }
        });
    }

    static List<NodeSpec> parseNodes(YamlValue nodeList) {
        List<NodeSpec> nodes = new ArrayList<>();
        Map<String, String> ownersByAddress = new HashMap<>();
        for (YamlValue item : nodeList.listItems()) {
            NodeSpec node = parseNode(item);
            if (nodes.stream().anyMatch(other -> other.name().equals(node.name()))) {
                throw item.getEntry("name").createError("duplicate node name [" + node.name() + "]");
            }
            node.claimAddresses(ownersByAddress).ifPresent(conflict -> {
                throw item.createError(conflict);
            });
            nodes.add(node);
        }
        return List.copyOf(nodes);
    }

    private static Topology parseTopology(YamlValue home, YamlValue nodeList) {
        String homeRegion = home.parseScalar(ClusterConfigParser::parseName);
        Topology topology = new Topology(homeRegion, parseNodes(nodeList));
        if (!topology.listRegions().contains(homeRegion)) {
            throw home.createError("no node is in region [" + homeRegion + "]; regions: " + topology.listRegions());
        }
        topology.findUnmetRoleMinimum().ifPresent(unmetMinimum -> {
            throw nodeList.createError(unmetMinimum);
        });
        return topology;
    }

    private static NodeSpec parseNode(YamlValue item) {
        item.rejectUnknownKeys(List.of(
                "name",
                "region",
                "zone",
                "roles",
                "host",
                "port",
                "raft_port",
                "http_port",
                "proxy_ports",
                "raft_proxy_ports",
                "weight"));
        List<Role> roles = item.getEntry("roles").listItems().stream()
                .map(role -> role.parseScalar(ClusterConfigParser::parseRole))
                .distinct()
                .toList();
        if (roles.isEmpty()) {
            throw item.getEntry("roles").createError("expected at least one role");
        }
        return new NodeSpec(
                item.getEntry("name").parseScalar(ClusterConfigParser::parseName),
                item.getEntry("region").parseScalar(ClusterConfigParser::parseName),
                roles,
                item.getEntry("host").parseScalar(ClusterConfigParser::parseHost),
                readPort(item.findEntry("port"), DEFAULT_TRANSPORT_PORT),
                readRolePort(item.findEntry("raft_port"), roles, Role.LOG, DEFAULT_RAFT_PORT),
                readRolePort(item.findEntry("http_port"), roles, Role.GATEWAY, DEFAULT_HTTP_PORT),
                readPortsByRegion(item.findEntry("proxy_ports")),
                readPortsByRegion(item.findEntry("raft_proxy_ports")),
                item.findEntry("weight")
                        .map(weight -> readWeight(weight, roles))
                        .orElse(null),
                item.findEntry("zone")
                        .map(zone -> zone.parseScalar(ClusterConfigParser::parseName))
                        .orElse(null));
    }

    private static Map<String, Integer> readPortsByRegion(Optional<YamlValue> value) {
        Map<String, Integer> ports = new TreeMap<>();
        value.map(YamlValue::listEntries)
                .orElse(Map.of())
                .forEach((region, port) -> ports.put(region, port.parseScalar(ClusterConfigParser::parsePort)));
        return ports;
    }

    private static int readWeight(YamlValue value, List<Role> roles) {
        if (!roles.contains(Role.INDEX)) {
            throw value.createError("only a node with role [" + Role.INDEX + "] has a weight");
        }
        return value.parseScalar(text -> {
            if (!text.matches("[1-9]\\d{0,3}")) {
                throw new IllegalArgumentException("expected a weight from 1 to 9999, got [" + text + "]");
            }
            return Integer.parseInt(text);
        });
    }

    private static int readRolePort(Optional<YamlValue> value, List<Role> roles, Role role, int defaultPort) {
        if (roles.contains(role)) {
            return readPort(value, defaultPort);
        }
        if (value.isPresent()) {
            throw value.get().createError("only a node with role [" + role + "] has this port");
        }
        return 0;
    }

    private static int readPort(Optional<YamlValue> value, int defaultPort) {
        return value.map(port -> port.parseScalar(ClusterConfigParser::parsePort))
                .orElse(defaultPort);
    }

    private static int parsePort(String text) {
        int port = text.matches("\\d{1,5}") ? Integer.parseInt(text) : 0;
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("expected a port from 1 to 65535, got [" + text + "]");
        }
        return port;
    }

    public static String parseName(String text) {
        if (!text.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
            throw new IllegalArgumentException("expected 1 to 64 letters, digits, '.', '_' or '-', "
                    + "starting with a letter or digit, got [" + text + "]");
        }
        return text;
    }

    public static String parseHost(String text) {
        boolean wellFormed = text.matches("[A-Za-z0-9._-]{1,253}|[0-9A-Fa-f]*(:[0-9A-Fa-f.]*){2,7}");
        if (!wellFormed || text.equals("0.0.0.0") || text.equals("::")) {
            throw new IllegalArgumentException(
                    "expected the host name or IP address at which other nodes reach this one, got [" + text + "]");
        }
        return text;
    }

    /** Parses a name for the gateways' certificates, which may begin with a wildcard. */
    public static String parseHttpName(String text) {
        parseHost(text.replaceFirst("^\\*\\.", ""));
        return text;
    }

    static List<String> parseHttpNames(YamlValue root) {
        return root.findEntry(ClusterConfig.HTTP_NAMES_KEY).map(YamlValue::listItems).orElse(List.of()).stream()
                .map(item -> item.parseScalar(ClusterConfigParser::parseHttpName))
                .toList();
    }

    public static Role parseRole(String text) {
        return Arrays.stream(Role.values())
                .filter(role -> role.toString().equals(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "expected one of " + Arrays.toString(Role.values()) + ", got [" + text + "]"));
    }
}

package dev.tidemark.transport.tls;

import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Settings;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The paths of a cluster's certificates and keys. A host has the public files and its own node file only. */
public record SecurityDirectory(Path root) {
    /** Returns empty for the settings of a node that runs without TLS. */
    public static Optional<SecurityDirectory> fromSettings(Settings settings) {
        String path = settings.get(CoreSettings.SECURITY_DIRECTORY);
        return path.isEmpty() ? Optional.empty() : Optional.of(new SecurityDirectory(Path.of(path)));
    }

    /** Returns the directory that the nodes of {@code configFile} use. It may have no files yet. */
    public static SecurityDirectory locateDirectory(Path configFile, Settings settings) {
        String path = settings.get(CoreSettings.SECURITY_DIRECTORY);
        return new SecurityDirectory(
                configFile.toAbsolutePath().resolveSibling(path).normalize());
    }

    /**
     * Decides whether {@code node} uses TLS, and returns the settings to run it with. They have an absolute {@code
     * security.directory}, or none for a cluster that is wholly on loopback and has no certificates.
     *
     * @throws IllegalArgumentException if TLS is required and the node's certificates are missing
     */
    public static Settings resolveSettings(Path configFile, ClusterConfig config, NodeSpec node) {
        SecurityDirectory directory = locateDirectory(configFile, config.settings());
        Optional<String> requirement = directory.findTlsRequirement(config, node);
        if (requirement.isEmpty()) {
            return config.settings();
        }
        for (Path file : new Path[] {directory.getCaCertificateFile(), directory.getNodeFile(node.name())}) {
            if (Files.notExists(file)) {
                throw new IllegalArgumentException("node [" + node.name() + "] needs TLS, because " + requirement.get()
                        + ", but " + file + " does not exist. Run 'tidemark init --dir DIR' once, on the directory of "
                        + "cluster.yaml. Then copy ca.crt, api-keys.txt and nodes/" + node.name() + ".pem to "
                        + directory.root() + " on this host. See docs/deployment.md.");
            }
        }
        Map<String, String> values = new TreeMap<>(config.settings().values());
        values.put(CoreSettings.SECURITY_DIRECTORY.key(), directory.root().toString());
        return new Settings(values);
    }

    private Optional<String> findTlsRequirement(ClusterConfig config, NodeSpec node) {
        return Stream.concat(
                        Stream.of(node.resolveBindHost(config.settings()), node.host()),
                        config.topology().nodes().stream().map(NodeSpec::host))
                .filter(host -> !isLoopback(host))
                .findFirst()
                .map(host -> "[" + host + "] is not a loopback address")
                .or(() -> fromSettings(config.settings()).map(_ -> "[security.directory] is set"))
                .or(() -> Stream.of(getCaCertificateFile(), getNodeFile(node.name()))
                        .filter(Files::exists)
                        .findFirst()
                        .map(file -> file + " exists"));
    }

    /** Never resolves a name: what it resolves to differs between hosts, and can change. */
    public static boolean isLoopback(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address == null ? host.equalsIgnoreCase("localhost") : address.isLoopbackAddress();
    }

    public Path getCaCertificateFile() {
        return root.resolve("ca.crt");
    }

    public Path getApiKeyHashFile() {
        return root.resolve("api-keys.txt");
    }

    public Path getNodeDirectory() {
        return root.resolve("nodes");
    }

    /** The file has the node's certificate and its private key, so one rename replaces both. */
    public Path getNodeFile(String nodeName) {
        return getNodeDirectory().resolve(nodeName + ".pem");
    }

    public Path getCaKeyFile() {
        return root.resolve("secrets").resolve("ca.key");
    }

    public Path getApiKeyFile(String keyName) {
        return root.resolve("secrets").resolve(keyName + ".api-key");
    }
}

package dev.tidemark.cli;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.ClusterConfigParser;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.KnownSettings;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.tools.setup.CredentialIssuer;
import dev.tidemark.tools.setup.HostList;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "init",
        description = {
            "Writes cluster.yaml, certificates and API keys for a list of hosts.",
            "Without --region, it creates what is missing for DIR/cluster.yaml. Only --renew replaces files."
        },
        sortOptions = false,
        abbreviateSynopsis = true)
final class InitCommand implements Callable<Integer> {
    @Spec
    CommandSpec commandSpec;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The directory of cluster.yaml.")
    Path directory;

    @Option(
            names = "--region",
            paramLabel = "NAME=HOST,HOST...",
            description = "A region and its hosts, three or more. HOST/relay+index sets a host's roles. Repeatable.")
    List<String> regions = new ArrayList<>();

    @Option(names = "--home", paramLabel = "NAME", description = "The home region. Default: the first.")
    @Nullable
    String homeRegion;

    @Option(names = "--cluster-id", paramLabel = "ID", description = "Default: a random id.")
    @Nullable
    String clusterId;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Sets a cluster setting. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--http-name",
            paramLabel = "HOST",
            description = "A further name at which clients reach the gateways, such as a load balancer's. Repeatable.")
    List<String> httpNames = new ArrayList<>();

    @Option(
            names = "--add-node",
            paramLabel = "NAME=HOST",
            description = "Issues a certificate for a node that cluster.yaml does not list. Repeatable.")
    Map<String, String> addedNodes = new LinkedHashMap<>();

    @Option(
            names = "--add-key",
            paramLabel = "NAME=ROLE",
            description = "Issues an API key with the role read, write or admin. Repeatable.")
    Map<String, Access> addedKeys = new LinkedHashMap<>();

    @Option(names = "--renew", description = "Replaces the certificates of the nodes in cluster.yaml and --add-node.")
    boolean renew;

    @Override
    public Integer call() throws IOException {
        Path configFile = directory.resolve("cluster.yaml").toAbsolutePath().normalize();
        validateArguments(configFile);
        Set<Path> writtenFiles = new LinkedHashSet<>();
        try {
            if (!regions.isEmpty()) {
                writeConfig(configFile);
                writtenFiles.add(configFile);
            }
            ClusterConfig config = ClusterConfig.readFile(configFile, KnownSettings.REGISTRY::validateValue);
            SecurityDirectory security = SecurityDirectory.locateDirectory(configFile, config.settings());
            CredentialIssuer issuer = new CredentialIssuer(security, config.clusterId(), writtenFiles::add);
            List<NodeSpec> newNodes = config.topology().nodes().stream()
                    .filter(node -> !issuer.hasCertificate(node.name()))
                    .toList();
            newNodes.forEach(NodeSpec::checkRaftHost);
            if (mergeHttpNames(configFile)) {
                writtenFiles.add(configFile);
            }
            issueCredentials(config, issuer);
            if (!regions.isEmpty()) {
                config.topology().nodes().forEach(this::printNode);
            }
        } finally {
            writtenFiles.forEach(file -> getOutput().println("Wrote " + file));
        }
        getOutput()
                .println(
                        writtenFiles.isEmpty()
                                ? "Every certificate and key exists already."
                                : "Each host needs cluster.yaml, ca.crt, api-keys.txt and its own nodes/NAME.pem. "
                                        + "Keep secrets/ off the hosts.");
        if (!regions.isEmpty()) {
            getOutput().println("Once the nodes have started, run 'tidemark bootstrap' once.");
        }
        return ExitCode.OK;
    }

    private void validateArguments(Path configFile) {
        if (Files.exists(configFile)
                && (!regions.isEmpty() || homeRegion != null || clusterId != null || !settings.isEmpty())) {
            throw new IllegalArgumentException(configFile + " already exists. To change it, edit it, and run init "
                    + "without --region, --home, --cluster-id and --set.");
        }
        if (Files.notExists(configFile) && regions.isEmpty()) {
            throw new IllegalArgumentException(
                    configFile + " does not exist. List the hosts with --region NAME=HOST,HOST,HOST.");
        }
        settings.forEach(KnownSettings.REGISTRY::validateValue);
        addedKeys.keySet().forEach(ClusterConfigParser::parseName);
        addedNodes.keySet().forEach(ClusterConfigParser::parseName);
        addedNodes.values().forEach(ClusterConfigParser::parseHost);
        httpNames.forEach(ClusterConfigParser::parseHttpName);
    }

    private void writeConfig(Path configFile) throws IOException {
        String id = clusterId != null ? clusterId : UUID.randomUUID().toString();
        String text =
                new ClusterConfig(id, HostList.createTopology(regions, homeRegion), new Settings(settings)).toYaml();
        try {
            ClusterConfig.parseText("", text, KnownSettings.REGISTRY::validateValue)
                    .topology()
                    .nodes()
                    .forEach(NodeSpec::checkRaftHost);
        } catch (IllegalArgumentException e) {
            // The line number is that of a file that was never written.
            throw new IllegalArgumentException(String.valueOf(e.getMessage()).replaceFirst("^:\\d+: ", ""), e);
        }
        Files.createDirectories(directory);
        Files.writeString(configFile, text, StandardOpenOption.CREATE_NEW);
    }

    /** Gives {@code httpNames} and the file each other's names, for later certificates. Returns whether the file changed. */
    private boolean mergeHttpNames(Path configFile) throws IOException {
        String text = Files.readString(configFile);
        Set<String> names = new LinkedHashSet<>(ClusterConfig.parseHttpNames(configFile.toString(), text));
        boolean hasNewName = names.addAll(httpNames);
        httpNames = List.copyOf(names);
        if (hasNewName) {
            String otherLines = text.replaceFirst("(?m)^" + ClusterConfig.HTTP_NAMES_KEY + ": \\[[^]]*].*\\R?", "");
            String line = ClusterConfig.HTTP_NAMES_KEY + ": " + Json.MAPPER.writeValueAsString(names);
            String newText = otherLines.stripTrailing() + "\n" + line + "\n";
            try {
                ClusterConfig.parseHttpNames(configFile.toString(), newText);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(
                        "cannot add --http-name to " + configFile + "; edit it to have " + line, e);
            }
            Files.writeString(configFile, newText);
        }
        return hasNewName;
    }

    private void issueCredentials(ClusterConfig config, CredentialIssuer issuer) throws IOException {
        for (String name : addedNodes.keySet()) {
            if (!renew && issuer.hasCertificate(name)) {
                throw new IllegalArgumentException(
                        issuer.directory().getNodeFile(name) + " already exists; delete it to issue another");
            }
        }
        issuer.initializeDirectory();
        for (NodeSpec node : config.topology().nodes()) {
            if (!addedNodes.containsKey(node.name()) && (renew || !issuer.hasCertificate(node.name()))) {
                issuer.issueCertificate(node.name(), listHosts(node.host(), node.hasRole(Role.GATEWAY)));
            }
        }
        for (Map.Entry<String, String> node : addedNodes.entrySet()) {
            issuer.issueCertificate(node.getKey(), listHosts(node.getValue(), true));
        }
        for (Map.Entry<String, Access> key : addedKeys.entrySet()) {
            issuer.issueApiKey(key.getKey(), key.getValue());
        }
    }

    private List<String> listHosts(String host, boolean gateway) {
        List<String> hosts = new ArrayList<>(List.of(host));
        if (gateway) {
            hosts.addAll(httpNames);
            hosts.addAll(List.of("localhost", "127.0.0.1"));
        }
        return hosts;
    }

    private void printNode(NodeSpec node) {
        getOutput().printf("%-16s %-24s %s%n", node.name(), node.host(), node.roles());
    }

    private PrintWriter getOutput() {
        return commandSpec.commandLine().getOut();
    }
}

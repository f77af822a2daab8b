package dev.tidemark.rig.local;

import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.settings.ConsensusSettings;
import dev.tidemark.rig.local.ClusterDirectory.State;
import dev.tidemark.tools.setup.CredentialIssuer;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/** Writes the configuration of a local cluster and starts its processes. The caller holds the directory's lock. */
final class ClusterLauncher {
    /** The process of the nodes that share one. It is not a valid node name. */
    static final String SHARED_PROCESS_NAME = "shared+nodes";

    private static final String SHARED_MAIN_CLASS = "dev.tidemark.cli.NodeProcess";
    private static final String SHARED_HEAP = "3g";
    private static final String NODE_MAIN_CLASS = "dev.tidemark.cli.Tidemark";
    private static final Duration EMULATOR_START_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_EMULATOR_ATTEMPTS = 3;
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    private static final List<String> COMMON_JAVA_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+PerfDisableSharedMem",
            "-Dio.netty.leakDetection.level=disabled",
            "-XX:ActiveProcessorCount=" + Math.max(2, CORE_COUNT / 4));

    private ClusterLauncher() {}

    /** Starts a new cluster, or again the stopped one of the same shape that is in {@code directory}. */
    static void launchCluster(ClusterDirectory directory, LocalClusterSpec spec) {
        Optional<State> previous = directory.findState();
        if (previous.isEmpty() && Files.exists(directory.getConfigFile())) {
            throw new IllegalArgumentException(
                    directory.getConfigFile() + " exists and is not that of a local cluster");
        }
        // The catalog has the ports of a cluster that has run before.
        Optional<State> stored =
                previous.filter(_ -> Files.exists(directory.root().resolve("data")));
        String clusterId = stored.map(State::clusterId).orElseGet(() -> "local-" + UUID.randomUUID());
        String securityDirectory = new Settings(spec.settings()).get(CoreSettings.SECURITY_DIRECTORY);
        if (securityDirectory.equals(".")) {
            issueCredentials(directory, clusterId, List.of());
        } else if (!securityDirectory.isEmpty()) {
            throw new IllegalArgumentException("a local cluster cannot set [security.directory]; use --secure");
        }
        int firstPort = stored.map(state -> state.wan().controlPort()).orElse(spec.firstPort());
        List<Integer> basePorts = firstPort == 0 ? ClusterLayout.listBasePorts() : List.of(firstPort);
        String failure = "its ports are in use";
        int attemptCount = 0;
        for (int i = 0; i < basePorts.size() && attemptCount < MAX_EMULATOR_ATTEMPTS; i++) {
            ClusterLayout layout = new ClusterLayout(spec, basePorts.get(i));
            if (stored.isPresent() && !stored.get().initialTopology().equals(layout.getTopology())) {
                throw new IllegalArgumentException(directory.root() + " has the data of a cluster with other regions "
                        + "or nodes; use the same options as before, or another directory");
            }
            if (layout.arePortsFree()) {
                attemptCount++;
                State initial =
                        new State(clusterId, layout.getTopology(), layout.createWanSpec(), listNodeOptions(spec));
                State state = stored.filter(old -> !old.topology().equals(old.initialTopology()))
                        .map(changed -> initial.withNodes(changed.topology(), changed.wan()))
                        .orElse(initial);
                directory.writeState(state);
                ClusterProcess emulator = launchEmulator(directory, spec);
                if (emulator.isRunning()) {
                    writeFile(
                            directory.getConfigFile(),
                            new ClusterConfig(clusterId, state.topology(), createSettings(spec)).toYaml());
                    if (stored.isEmpty()) {
                        writeFile(directory.getBootstrapMarkerFile(), "");
                    }
                    launchNodes(directory, spec, state.topology());
                    return;
                }
                failure = "the WAN emulator did not start. " + emulator.describeLog();
            }
        }
        throw new IllegalStateException("cannot start the cluster in " + directory.root() + ": " + failure);
    }

    /** Creates those of the authority, the API keys and the certificates of {@code nodeNames} that are missing. */
    private static void issueCredentials(ClusterDirectory directory, String clusterId, List<String> nodeNames) {
        CredentialIssuer issuer = new CredentialIssuer(directory.getSecurityDirectory(), clusterId, _ -> {});
        try {
            issuer.initializeDirectory();
            for (String name : nodeNames) {
                if (!issuer.hasCertificate(name)) {
                    issuer.issueCertificate(name, List.of(ClusterLayout.HOST, "localhost"));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the certificates in " + directory.root() + ": " + e, e);
        }
    }

    private static void launchNodes(ClusterDirectory directory, LocalClusterSpec spec, Topology topology) {
        new DiskThrottle(directory).compileLibrary();
        List<String> sharedNodes = new ArrayList<>();
        for (NodeSpec node : topology.nodes()) {
            if (spec.sharesProcess() && !node.region().equals(spec.listRegions().getLast())) {
                sharedNodes.add(node.name());
            } else {
                launchNode(directory, node.name(), spec.initialClassPath());
            }
        }
        if (sharedNodes.isEmpty()) {
            return;
        }
        if (directory.isSecure()) {
            issueCredentials(directory, directory.readState().clusterId(), sharedNodes);
        }
        List<String> arguments = readNodeOptions(directory);
        arguments.addAll(List.of(
                "-Xms" + SHARED_HEAP,
                "-Xmx" + SHARED_HEAP,
                SHARED_MAIN_CLASS,
                directory.getConfigFile().toString()));
        sharedNodes.forEach(name ->
                arguments.addAll(List.of(name, directory.getDataDirectory(name).toString())));
        launchProcess(directory, SHARED_PROCESS_NAME, arguments, Map.of());
    }

    static ClusterProcess launchNode(ClusterDirectory directory, String name) {
        return launchNode(directory, name, "");
    }

    /** An empty {@code classPath} means that of this process. */
    static ClusterProcess launchNode(ClusterDirectory directory, String name, String classPath) {
        if (directory.isSecure()) {
            issueCredentials(directory, directory.readState().clusterId(), List.of(name));
        }
        List<String> arguments = readNodeOptions(directory);
        if (!classPath.isEmpty()) {
            arguments.addAll(List.of("-cp", classPath));
        }
        arguments.addAll(List.of(NODE_MAIN_CLASS, "node", "--name", name));
        arguments.addAll(List.of("--config", directory.getConfigFile().toString()));
        arguments.addAll(List.of("--data-dir", directory.getDataDirectory(name).toString()));
        return launchProcess(directory, name, arguments, new DiskThrottle(directory).prepareEnvironment(name));
    }

    /** The process has ended on return if it could not bind its ports, as when another cluster took them first. */
    private static ClusterProcess launchEmulator(ClusterDirectory directory, LocalClusterSpec spec) {
        List<String> arguments = new ArrayList<>(COMMON_JAVA_OPTIONS);
        arguments.addAll(
                List.of("-Xmx256m", "-XX:MaxDirectMemorySize=4g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
        arguments.addAll(List.of(WanProcess.class.getName(), directory.root().toString()));
        if (spec.stopsWithParent()) {
            arguments.add(Long.toString(ProcessHandle.current().pid()));
        }
        File readyFile = WanProcess.getReadyFile(directory).toFile();
        readyFile.delete();
        ClusterProcess emulator = launchProcess(directory, WanProcess.NAME, arguments, Map.of());
        if (!ClusterProcess.waitUntil(EMULATOR_START_TIMEOUT, () -> readyFile.delete() || !emulator.isRunning())) {
            throw new IllegalStateException("the WAN emulator did not start. " + emulator.describeLog());
        }
        return emulator;
    }

    private static ClusterProcess launchProcess(
            ClusterDirectory directory, String name, List<String> javaArguments, Map<String, String> environment) {
        State state = directory.readState();
        ClusterProcess process = ClusterProcess.startProcess(
                state.clusterId(), name, javaArguments, environment, directory.getLogFile(name));
        try {
            directory.writeState(state.withPid(name, process.pid()));
        } catch (RuntimeException e) {
            process.sendKill();
            throw e;
        }
        return process;
    }

    /** An earlier release may have stored the options, so those that this build needs are added at each start. */
    private static List<String> readNodeOptions(ClusterDirectory directory) {
        List<String> options = new ArrayList<>(directory.readState().javaOptions());
        options.add("--add-modules=jdk.incubator.vector");
        return options;
    }

    private static List<String> listNodeOptions(LocalClusterSpec spec) {
        List<String> options = new ArrayList<>(COMMON_JAVA_OPTIONS);
        options.addAll(List.of("-Xmx" + spec.heap(), "-XX:+UseCompactObjectHeaders"));
        // The optimizing compiler of 15 JVMs would take a small machine's CPU for minutes.
        options.addAll(
                isCpuConstrained(spec)
                        ? List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:MetaspaceSize=256m")
                        : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=30", "-XX:+UseTransparentHugePages"));
        options.addAll(spec.javaOptions());
        String userOptions =
                System.getenv().getOrDefault("TIDEMARK_JAVA_OPTS", "").strip();
        if (!userOptions.isEmpty()) {
            options.addAll(List.of(userOptions.split("\\s+")));
        }
        return options;
    }

    private static boolean isCpuConstrained(LocalClusterSpec spec) {
        return LocalCluster.IS_SMALL_MACHINE || spec.sharesProcess();
    }

    private static Settings createSettings(LocalClusterSpec spec) {
        Map<String, String> values = new TreeMap<>();
        if (isCpuConstrained(spec)) {
            // At the default intervals, 15 idle nodes alone would saturate two cores.
            values.put(CoreSettings.TIMER_SCALE.key(), "5");
            values.put(ConsensusSettings.ELECTION_TIMEOUT.key(), "1s");
        }
        values.putAll(spec.settings());
        return new Settings(values);
    }

    private static void writeFile(Path file, String text) {
        try {
            Files.writeString(file, text);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e, e);
        }
    }
}

package dev.tidemark.rig.local;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.IOUtils;

/** A single OpenSearch node on free loopback ports, with its files in a temporary directory. */
public final class OpenSearchProcess implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(4);

    private final Path directory;
    private final Path logFile;
    private final Process process;
    private final Thread abortHook;

    /**
     * Starts the installation in the conda environment {@code prefix}, without waiting for it.
     *
     * @param nodeSettings further entries of {@code opensearch.yml}
     */
    public OpenSearchProcess(Path prefix, Path logFile, Map<String, String> nodeSettings, List<String> javaOptions)
            throws IOException {
        Path home = prefix.toAbsolutePath().resolve("libexec/opensearch");
        if (!Files.isDirectory(home.resolve("plugins"))) {
            throw new IOException(prefix + " has no OpenSearch; install it with: .ci/install-opensearch " + prefix);
        }
        this.logFile = logFile;
        directory = Files.createTempDirectory("opensearch");
        writeConfiguration(home, directory, nodeSettings, javaOptions);
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            // OpenSearch does not run as root.
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
            command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
        }
        command.add(home.resolve("bin/opensearch").toString());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        Map<String, String> environment = builder.environment();
        environment.put(
                "OPENSEARCH_JAVA_HOME",
                prefix.toAbsolutePath().resolve("lib/jvm").toString());
        environment.put("OPENSEARCH_PATH_CONF", directory.toString());
        environment.put("OPENSEARCH_TMPDIR", directory.toString());
        process = builder.start();
        abortHook = new Thread(process::destroyForcibly);
        Runtime.getRuntime().addShutdownHook(abortHook);
    }

    private static void writeConfiguration(
            Path home, Path directory, Map<String, String> nodeSettings, List<String> javaOptions) throws IOException {
        Map<String, String> settings = new TreeMap<>(nodeSettings);
        settings.putAll(Map.of(
                "discovery.type", "single-node",
                "network.host", ClusterLayout.HOST,
                "http.port", "0",
                "transport.port", "0",
                "node.portsfile", "true",
                "cluster.routing.allocation.disk.threshold_enabled", "false",
                "action.auto_create_index", "false",
                "path.data", directory + "/data",
                "path.logs", directory + "/logs"));
        Files.write(
                directory.resolve("opensearch.yml"),
                settings.entrySet().stream()
                        .map(setting -> setting.getKey() + ": " + setting.getValue())
                        .toList());
        Files.copy(home.resolve("config/log4j2.properties"), directory.resolve("log4j2.properties"));
        List<String> options = new ArrayList<>(List.of(
                "-javaagent:" + home.resolve("agent/opensearch-agent.jar"),
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + directory));
        options.addAll(javaOptions);
        Files.write(directory.resolve("jvm.options"), options);
    }

    /** Returns the JVM's id: the start script replaces itself with the JVM. */
    public long getProcessId() {
        return process.pid();
    }

    public URI awaitAddress() throws IOException {
        Path portsFile = directory.resolve("logs/http.ports");
        ClusterProcess.waitUntil(START_TIMEOUT, () -> Files.exists(portsFile) || !process.isAlive());
        if (!Files.exists(portsFile) || !process.isAlive()) {
            throw new IOException("OpenSearch did not start. " + ClusterProcess.describeLog(logFile));
        }
        return URI.create("http://" + Files.readAllLines(portsFile).getFirst());
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        ShutdownHooks.removeHook(abortHook);
        IOUtils.rm(directory);
    }
}

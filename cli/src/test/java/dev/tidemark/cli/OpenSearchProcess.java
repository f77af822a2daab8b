package dev.tidemark.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;

/** A single OpenSearch node on free loopback ports, with its files in a temporary directory. */
final class OpenSearchProcess implements AutoCloseable {

    private final Path directory;
    private final Process process;

    /** Starts the installation in the conda environment {@code prefix}, without waiting for it. */
    OpenSearchProcess(Path prefix, Path logFile) throws IOException {
        Path home = prefix.resolve("libexec/opensearch");
        directory = Files.createTempDirectory("opensearch");
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
        Files.writeString(directory.resolve("opensearch.yml"), """
            discovery.type: single-node
            network.host: 127.0.0.1
            http.port: 0
            transport.port: 0
            node.portsfile: true
            cluster.routing.allocation.disk.threshold_enabled: false
            action.auto_create_index: false
            path.data: %1$s/data
            path.logs: %1$s/logs
            """.formatted(directory));
        Files.copy(home.resolve("config/log4j2.properties"), directory.resolve("log4j2.properties"));
        Files.writeString(
                directory.resolve("jvm.options"),
                "-Xmx1g\n-javaagent:" + home.resolve("agent/opensearch-agent.jar") + "\n"
                        + "--add-opens=java.base/java.nio=ALL-UNNAMED\n-Djava.io.tmpdir=" + directory + "\n");
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            // OpenSearch does not run as root.
            command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
        }
        command.add(home.resolve("bin/opensearch").toString());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment()
                .put("OPENSEARCH_JAVA_HOME", prefix.resolve("lib/jvm").toString());
        builder.environment().put("OPENSEARCH_PATH_CONF", directory.toString());
        builder.environment().put("OPENSEARCH_TMPDIR", directory.toString());
        process = builder.start();
    }

    URI awaitAddress() throws IOException {
        Path portsFile = directory.resolve("logs/http.ports");
        TestCluster.waitFor("OpenSearch to listen")
                .failFast("OpenSearch exited", () -> !process.isAlive())
                .until(() -> Files.exists(portsFile));
        return URI.create("http://" + Files.readAllLines(portsFile).getFirst());
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        IOUtils.rm(directory);
    }
}

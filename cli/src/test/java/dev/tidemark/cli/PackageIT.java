package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.OptionalCommand;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks the tarball outside the checkout, and uses it as docs/deployment.md does. Alone, it needs {@code -Pdist}. */
class PackageIT {
    private static final String LAUNCHER = "bin/tidemark";

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private final Map<String, String> environment = new HashMap<>();

    @BeforeEach
    void unpackTarball() throws Exception {
        Path tarball = Path.of(System.getProperty("tidemark.tarball")).toAbsolutePath();
        runCommand(0, "tar", "-xzf", tarball.toString(), "--strip-components=1");
        // An upgrade unpacks over the previous release. A command that loads this jar's provider fails.
        try (var jar = new ZipOutputStream(Files.newOutputStream(directory.resolve("lib/tidemark-tools-0.0.1.jar")))) {
            jar.putNextEntry(new ZipEntry("META-INF/services/" + OptionalCommand.class.getName()));
            jar.write("dev.tidemark.RemovedCommand".getBytes(StandardCharsets.UTF_8));
        }
    }

    @AfterEach
    void killProcesses() throws InterruptedException {
        for (Process process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void runsTheDemo() throws Exception {
        for (String file : List.of(
                "LICENSE",
                "NOTICE",
                "licenses/icu4j.txt",
                "docs/deployment.md",
                "config/tidemark@.service",
                "config/cluster.example.yaml")) {
            assertThat(directory.resolve(file)).isNotEmptyFile();
        }
        assertThat(runCommand(
                        0, LAUNCHER, "demo", "--duration=5s", "--listings=500", "--write-rate=20", "--search-rate=5"))
                .contains("lag: us-east ", "Stopped the cluster");
    }

    @Test
    void runsSecureClusterFromFilesOfEachHostWithoutTheRig() throws Exception {
        for (String module : List.of("rig", "simulator")) {
            try (var jars = Files.newDirectoryStream(directory.resolve("lib"), "tidemark-" + module + "-*.jar")) {
                Files.delete(jars.iterator().next());
            }
        }
        // The default ports are free on loopback addresses that belong to this process alone.
        long pid = ProcessHandle.current().pid();
        String prefix = "127." + (1 + pid / 256 % 254) + "." + pid % 256 + ".";
        runCommand(0, LAUNCHER, "init", "--dir=admin", "--region=east=" + prefix + "1," + prefix + "2," + prefix + "3");
        environment.put("TIDEMARK_JAVA_OPTS", "-Xmx512m -XX:ActiveProcessorCount=2");
        for (String node : List.of("east-1", "east-2", "east-3")) {
            Files.createDirectories(directory.resolve(node + "/nodes"));
            copyFiles(node, "cluster.yaml", "ca.crt", "api-keys.txt");
            String[] command = {
                LAUNCHER, "node", "--config=" + node + "/cluster.yaml", "--name=" + node, "--data-dir=" + node + "/data"
            };
            assertThat(runCommand(1, command)).contains("needs TLS", "tidemark init", "nodes/" + node + ".pem");
            copyFiles(node, "nodes/" + node + ".pem");
            startProcess(directory.resolve(node + ".log"), command);
        }
        String url = "https://" + prefix + "2:9200";
        try (RestClient admin = createClient("admin");
                RestClient reader = createClient("read")) {
            RestTarget gateway = admin.openTarget(URI.create(url));
            runCommand(
                    0,
                    LAUNCHER,
                    "bootstrap",
                    "--url=" + url,
                    "--ca-cert=admin/ca.crt",
                    "--api-key-file=admin/secrets/admin.api-key");
            RestRequest health = RestRequest.create("GET", "/_cluster/health?wait_for_status=green&timeout=5s");
            waitFor("green").until(() -> gateway.execute(health).status() == 200);

            assertThat(runCommand(1, LAUNCHER, "status", "--url=" + url)).contains("TIDEMARK_CA_CERT");
            environment.put("TIDEMARK_CA_CERT", "admin/ca.crt");
            assertThat(runCommand(1, LAUNCHER, "status", "--url=" + url)).contains("401");
            environment.put("TIDEMARK_API_KEY", readKey("read"));
            Files.writeString(directory.resolve("items.ndjson"), "{\"title\": \"oak table\"}\n");
            assertThat(runCommand(1, LAUNCHER, "load", "--url=" + url, "--index=items", "items.ndjson"))
                    .contains("403");
            runCommand(
                    0,
                    LAUNCHER,
                    "load",
                    "--url=" + url,
                    "--api-key-file=admin/secrets/admin.api-key",
                    "--index=items",
                    "items.ndjson");

            RestTarget otherGateway = reader.openTarget(URI.create("https://" + prefix + "3:9200"));
            RestRequest count = RestRequest.create("GET", "/items/_count");
            waitFor("the document")
                    .until(() -> otherGateway
                                    .execute(count)
                                    .requireJson()
                                    .path("count")
                                    .asInt()
                            == 1);
            environment.put("TIDEMARK_API_KEY", readKey("admin"));
            checkLoadKeepsExternalVersions(gateway, url);
        }
        assertThat(Files.readString(directory.resolve("east-2.log"))).doesNotContain(readKey("read"), readKey("admin"));
    }

    private void checkLoadKeepsExternalVersions(RestTarget gateway, String url) throws Exception {
        String path = "/items/_doc/a?version_type=external&version=";
        Map<String, String> source = Map.of("title", "new table");
        gateway.execute(RestRequest.create("PUT", path + 100, source)).requireJson();
        Files.writeString(directory.resolve("old.csv"), "id,title,revision\na,old table,99\nb,old chair,7\n");

        assertThat(runCommand(1, LAUNCHER, "load", "--url=" + url, "--index=items", "old.csv"))
                .contains("line 2 rejected", "--version-field", "1 saved (0 replaced");
        assertThat(runCommand(
                        0, LAUNCHER, "load", "--url=" + url, "--index=items", "--version-field=revision", "old.csv"))
                .contains("1 saved (1 replaced", "1 older than the stored version");
        assertThat(gateway.execute(RestRequest.create("PUT", path + 101, source))
                        .status())
                .isEqualTo(200);
    }

    private void copyFiles(String node, String... paths) throws IOException {
        for (String path : paths) {
            Files.copy(
                    directory.resolve("admin/" + path),
                    directory.resolve(node + "/" + path),
                    StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    private String readKey(String name) {
        return Credentials.readApiKey(directory.resolve("admin/secrets/" + name + ".api-key"));
    }

    private RestClient createClient(String keyName) {
        return new RestClient(
                1, new Credentials(Credentials.createSslContext(directory.resolve("admin/ca.crt")), readKey(keyName)));
    }

    private Process startProcess(Path outputFile, String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("TIDEMARK_"));
        builder.environment().putAll(environment);
        processes.add(builder.start());
        return processes.getLast();
    }

    private String runCommand(int expectedExitCode, String... command) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output.txt");
        Process process = startProcess(outputFile, command);
        boolean ended = process.waitFor(8, TimeUnit.MINUTES);
        String output = Files.readString(outputFile);
        assertThat(ended).as("%s", output).isTrue();
        assertThat(process.exitValue()).as("%s", output).isEqualTo(expectedExitCode);
        return output;
    }
}

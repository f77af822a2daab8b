package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.KnownSettings;
import dev.tidemark.transport.tls.CertificateAuthority;
import dev.tidemark.transport.tls.NodeCertificate;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests {@code init}, and a node's check of the files that it writes. No test opens a socket. */
class InitCommandTest {
    private static final String EAST = "--region east=a.example,b.example,c.example";

    @TempDir
    Path directory;

    private String output = "";

    @Test
    void writesTopologyAndPrivateFiles() throws IOException {
        assertThat(runInit("--region eu=h1,h1,h2/gateway,h3 " + EAST + " --home east --set stale_after=5s"))
                .isZero();
        ClusterConfig config = readConfig();
        assertThat(config.topology().nodes())
                .map(node -> node.name() + " " + node.host() + ":" + node.port() + " " + node.roles())
                .containsExactly(
                        "eu-1 h1:9300 [relay, index, gateway]",
                        "eu-2 h1:9301 [relay, index, gateway]",
                        "eu-3 h2:9300 [gateway]",
                        "eu-4 h3:9300 [relay, index, gateway]",
                        "east-1 a.example:9300 [log, relay, index, gateway]",
                        "east-2 b.example:9300 [log, relay, index, gateway]",
                        "east-3 c.example:9300 [log, relay, index, gateway]");
        assertThat(config.settings().values()).containsEntry("stale_after", "5s");
        for (String secret : List.of("nodes/eu-1.pem", "secrets/ca.key", "secrets/admin.api-key")) {
            assertThat(Files.getPosixFilePermissions(directory.resolve(secret)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        assertThat(output + readFile("api-keys.txt"))
                .doesNotContain(readFile("secrets/admin.api-key").strip());
        loadCertificate("eu-4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --region east=a,b                      | expected at least 3 with role [log] in region [east], found 2
            --region east=a,b,c --region eu=d      | expected at least 3 with role [relay] in region [eu], found 1
            --region east=a,b,c:9300               | --region east=a,b,c:9300: expected the host name
            --region east=a,b,c/indx               | expected one of [log, relay, index, gateway], got [indx]
            --region east=a,b,search_3             | without an underscore; got [search_3]
            --region a,b,c                         | expected REGION=HOST
            --region east=a,b,c --set stale_afer=1 | the closest is [stale_after]
            --region east=a,b,c --add-key ../a=read | got [../a]
            --renew                                | cluster.yaml does not exist
            """)
    void namesTheMistakeAndWritesNothing(String arguments, String expectedMessage) {
        assertThat(runInit(arguments)).isEqualTo(1);
        assertThat(output).contains(expectedMessage);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void keepsTheHttpNamesForLaterCertificates() throws Exception {
        assertThat(runInit(EAST + " --http-name shop.example")).isZero();
        assertThat(runInit("--renew --http-name *.shop.example")).isZero();
        assertThat(runInit("--http-name later.example")).isZero();
        Files.delete(directory.resolve("nodes/east-1.pem"));
        assertThat(runInit("--add-node east-4=d.example")).isZero();

        assertThat(loadCertificate("east-1").certificate().getSubjectAlternativeNames())
                .map(name -> name.get(1).toString())
                .contains("shop.example", "*.shop.example", "later.example");
    }

    @Test
    void completesHandWrittenConfigAndNeverOverwrites() throws IOException {
        Files.copy(Path.of("src/dist/cluster.example.yaml"), directory.resolve("cluster.yaml"));
        assertThat(runInit("--add-node eu-9=10.1.0.9 --add-key shop=write")).isZero();
        String before = readAllFiles();
        assertThat(before).contains("shop write sha256:", Files.readString(Path.of("src/dist/cluster.example.yaml")));
        assertThat(runInit("")).isZero();
        for (String arguments : List.of(EAST, "--set stale_after=1s", "--add-node eu-9=h", "--add-key shop=read")) {
            assertThat(runInit(arguments)).isEqualTo(1);
            assertThat(output).contains("already");
        }
        assertThat(readAllFiles()).isEqualTo(before);
    }

    @Test
    void renewsCertificatesWithTheirHostNames() throws Exception {
        assertThat(runInit(EAST + " --http-name search.example")).isZero();
        NodeCertificate first = loadCertificate("east-1");
        assertThat(runInit("--renew")).isZero();
        NodeCertificate second = loadCertificate("east-1");
        assertThat(second.certificate()).isNotEqualTo(first.certificate());
        assertThat(second.authorities()).isEqualTo(first.authorities());
        assertThat(second.certificate().getSubjectAlternativeNames())
                .map(name -> name.get(1).toString())
                .containsExactlyInAnyOrder("a.example", "search.example", "localhost", "127.0.0.1");
    }

    @Test
    void createsNoSecondAuthority() throws IOException {
        assertThat(runInit(EAST)).isZero();
        Files.delete(directory.resolve("secrets/ca.key"));
        assertThat(runInit("--add-node east-4=d.example")).isEqualTo(1);
        Files.delete(directory.resolve("ca.crt"));
        assertThat(runInit("--add-node east-4=d.example")).isEqualTo(1);
        assertThat(output).contains("has certificates, but");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            127.0.0.1,localhost,::1     | timer_scale=1             |
            127.0.0.1,localhost,h.example | timer_scale=1           | [h.example] is not a loopback address
            127.0.0.1,localhost,::1     | network.bind_host=0.0.0.0 | [0.0.0.0] is not a loopback address
            127.0.0.1,localhost,::1     | security.directory=.      | [security.directory] is set
            """)
    void requiresTlsUnlessWhollyOnLoopback(String hosts, String setting, String expectedReason) throws IOException {
        assertThat(runInit("--region east=" + hosts + " --set " + setting)).isZero();
        assertThat(SecurityDirectory.fromSettings(resolveSettings("east-1"))).isPresent();
        Files.delete(directory.resolve("ca.crt"));
        Files.delete(directory.resolve("nodes/east-1.pem"));
        if (expectedReason == null) {
            assertThat(SecurityDirectory.fromSettings(resolveSettings("east-1")))
                    .isEmpty();
        } else {
            assertThatThrownBy(() -> resolveSettings("east-1"))
                    .hasMessageContainingAll(expectedReason, "tidemark init");
        }
    }

    @Test
    void refusesUnusableCertificates(@TempDir Path foreignDirectory) throws IOException {
        assertThat(runInit(EAST)).isZero();
        SecurityDirectory files = new SecurityDirectory(directory);
        Files.copy(files.getNodeFile("east-2"), files.getNodeFile("east-1"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> loadCertificate("east-1")).hasMessageContaining("certificate of node [east-2]");

        SecurityDirectory foreign = new SecurityDirectory(foreignDirectory);
        CertificateAuthority.openAuthority(foreign, "id").issueCertificate("east-1", List.of("h"), Duration.ofDays(1));
        Files.copy(foreign.getNodeFile("east-1"), files.getNodeFile("east-1"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> loadCertificate("east-1")).hasMessageContaining("east-1.pem was not issued by");

        CertificateAuthority.openAuthority(files, "id").issueCertificate("east-1", List.of("h"), Duration.ofHours(-1));
        assertThatThrownBy(() -> loadCertificate("east-1")).hasMessageContaining("--renew");

        Files.writeString(files.getNodeFile("east-1"), "");
        assertThatThrownBy(() -> loadCertificate("east-1")).hasMessageContaining("east-1.pem has no block");
    }

    private int runInit(String arguments) {
        StringWriter text = new StringWriter();
        PrintWriter writer = new PrintWriter(text);
        int exitCode = Tidemark.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(
                                Stream.of("init", "--dir", directory.toString()),
                                Stream.of(arguments.split(" ")).filter(argument -> !argument.isEmpty()))
                        .toArray(String[]::new));
        output = text.toString();
        return exitCode;
    }

    private ClusterConfig readConfig() throws IOException {
        return ClusterConfig.readFile(directory.resolve("cluster.yaml"), KnownSettings.REGISTRY::validateValue);
    }

    private Settings resolveSettings(String node) throws IOException {
        ClusterConfig config = readConfig();
        return SecurityDirectory.resolveSettings(
                directory.resolve("cluster.yaml"), config, config.topology().getNode(node));
    }

    private NodeCertificate loadCertificate(String node) throws IOException {
        return NodeCertificate.loadCertificate(resolveSettings(node), node).orElseThrow();
    }

    private String readFile(String path) throws IOException {
        return Files.readString(directory.resolve(path));
    }

    private String readAllFiles() throws IOException {
        StringBuilder text = new StringBuilder();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                text.append(Files.readString(file));
            }
        }
        return text.toString();
    }
}

package dev.tidemark.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
    private static final String VALID_YAML = """
            cluster_id: shop
            home: east
            nodes:
              - {name: a, region: east, roles: [log, relay, index, gateway], host: 127.0.0.1}
              - {name: b, region: east, roles: [log, relay], host: 127.0.0.2, port: 7000}
              - {name: c, region: east, roles: [relay, log], host: "::1", proxy_ports: {west: 7001},
                 raft_proxy_ports: {west: 7002}}
            settings:
              stale_after: 5s
              limits:
                max_id_bytes: 64
            """;

    @TempDir
    Path directory;

    @Test
    void appliesDefaultsAndSurvivesARoundTrip() throws IOException {
        ClusterConfig config = readConfig(VALID_YAML);
        assertThat(config.topology().nodes()).extracting(NodeSpec::port).containsExactly(9300, 7000, 9300);
        assertThat(config.topology().nodes()).extracting(NodeSpec::httpPort).containsExactly(9200, 0, 0);
        assertThat(config.settings().get(CoreSettings.STALE_AFTER)).isEqualTo(Duration.ofSeconds(5));
        assertThat(config.settings().get(CoreSettings.MAX_ID_BYTES)).isEqualTo(64);
        assertThat(readConfig(config.toYaml())).isEqualTo(config);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cluster_id: shop  | cluster: shop     | :1: [cluster]: unknown key
            home: east        | home: north       | :2: [home]: no node is in region [north]
            name: b           | name: a           | :5: [nodes.1.name]: duplicate node name [a]
            name: b           | name: ../b        | :5: [nodes.1.name]: expected 1 to 64 letters
            port: 7000        | port: 70000       | :5: [nodes.1.port]: expected a port
            port: 7000        | http_port: 7000   | :5: [nodes.1.http_port]: only a node with role [gateway]
            host: 127.0.0.2,  |                   | :5: [nodes.1]: missing key [host]
            127.0.0.2         | 127.0.0.1         | :5: [nodes.1]: address [127.0.0.1:9400] is already used by node [a]
            127.0.0.2         | 0.0.0.0           | :5: [nodes.1.host]: expected the host name
            [log, relay]      | [log, rely]       | :5: [nodes.1.roles.1]: expected one of [log, relay, index, gateway]
            [log, relay]      | [relay]           | :3: [nodes]: expected at least 3 with role [log] in region [
            [log, relay]      | [log]             | :3: [nodes]: expected at least 3 with role [relay] in region [east]
            b, region: east   | b, region: west   | :3: [nodes]: expected at least 3 with role [relay] in region [east]
            stale_after: 5s   | stale_after: 5    | :9: [settings.stale_after]: setting [stale_after]: expected
            stale_after: 5s   | stale_afer: 5s    | unknown setting [stale_afer]; the closest is [stale_after]
            stale_after: 5s   | limits.max_id_bytes: 1 | :11: [settings.limits.max_id_bytes]: duplicate key
            home: east        | home: [east       | invalid YAML
            """)
    void namesTheKeyAndLineOfAMistake(String original, String replacement, String expectedMessage) {
        String yaml = VALID_YAML.replace(original, replacement == null ? "" : replacement);
        assertThatIllegalArgumentException().isThrownBy(() -> readConfig(yaml)).withMessageContaining(expectedMessage);
    }

    private ClusterConfig readConfig(String yaml) throws IOException {
        Path file = Files.writeString(directory.resolve("cluster.yaml"), yaml);
        return ClusterConfig.readFile(file, new SettingRegistry(List.of(CoreSettings.class))::validateValue);
    }
}

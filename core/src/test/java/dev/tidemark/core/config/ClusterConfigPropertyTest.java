package dev.tidemark.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class ClusterConfigPropertyTest {
    private static final String FILE_NAME = "cluster.yaml";

    @Property(tries = 300)
    void parsesWhatItPrinted(@ForAll("generateNames") String name, @ForAll("generateValues") String value) {
        ClusterConfig config = createConfig(name, value);

        assertThat(parseYaml(config.toYaml())).isEqualTo(config);
    }

    @Property
    void parsesEditedFileOrNamesIt(
            @ForAll @IntRange(max = 600) int offset,
            @ForAll @IntRange(max = 12) int removedLength,
            @ForAll("generateValues") String inserted) {
        StringBuilder yaml = new StringBuilder(createConfig("east", "5s").toYaml());
        int start = offset % yaml.length();
        yaml.replace(start, start + removedLength, inserted);
        try {
            assertThat(parseYaml(yaml.toString()).topology().listLogNodes()).hasSize(3);
        } catch (IllegalArgumentException e) {
            assertThat(e).hasMessageContaining(FILE_NAME);
        }
    }

    /** YAML gives some plain scalars a type, or another spelling. */
    @Provide
    Arbitrary<String> generateNames() {
        return Arbitraries.oneOf(
                Arbitraries.of(
                        "null", "Null", "NULL", "true", "no", "0x1F", "010", "1e3", "1.50", "1_000", "2027-01-06"),
                Arbitraries.strings().withChars("az09._-").ofMaxLength(8).map("0"::concat));
    }

    @Provide
    Arbitrary<String> generateValues() {
        return Arbitraries.oneOf(
                generateNames(),
                Arbitraries.strings()
                        .withChars("a1 \n\t:#,-?&*!|>'\"%@[]{}~\\é")
                        .ofMaxLength(5));
    }

    private static ClusterConfig parseYaml(String yaml) {
        return ClusterConfigParser.parseConfig(YamlValue.parseDocument(FILE_NAME, yaml), (_, _) -> {});
    }

    private static ClusterConfig createConfig(String name, String settingValue) {
        List<NodeSpec> nodes = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            nodes.add(new NodeSpec(
                    name + "-".repeat(i),
                    name,
                    List.of(Role.values()),
                    name,
                    10 + i,
                    20 + i,
                    30 + i,
                    Map.of(name, 40 + i)));
        }
        return new ClusterConfig(name, new Topology(name, nodes), new Settings(Map.of("a.b", settingValue)));
    }
}

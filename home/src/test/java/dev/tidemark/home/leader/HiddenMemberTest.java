package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.query.SourceFilter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Documents that the role {@code read} gets alike must have the same status, error, type of change and visible source after an update. */
class HiddenMemberTest {
    private static final String EXCLUDES = "'excludes':['bids.limit']";
    private static final String INCLUDES = "'includes':['price','bids.state']";
    private static final String ASSIGNMENT = "{'script':'ctx._source.bids.state = 1'}";

    private static final List<String> SOURCES = """
            {'price':1}
            {'price':1,'bids':null}
            {'price':1,'bids':5}
            {'price':1,'bids':[5]}
            {'price':1,'bids':[]}
            {'price':1,'bids':{}}
            {'price':1,'bids':{'limit':7}}
            {'price':1,'bids':{'state':1}}
            {'price':1,'bids':{'state':1,'limit':7}}
            {'price':1,'bids':[{}]}
            {'price':1,'bids':[{'limit':7}]}
            {'price':1,'bids':[{'state':1}]}
            {'price':1,'bids':[{'state':1,'limit':7}]}
            {'price':1,'bids':[{'state':1},{'limit':7}]}
            {'price':1,'bids.limit':7}
            {'price':1,'bids.state':1}
            {'price':1,'bids.state':1,'bids':{'limit':7}}
            {'price':1,'bids.state':1,'bids':[{'limit':7}]}
            {'price':1,'bids':{'state':1},'bids.limit':7}""".lines().toList();

    private static final List<String> PATCH_MEMBERS = """
            'bids':null
            'bids':5
            'bids':[]
            'bids':{}
            'bids':[{}]
            'bids':{'state':1}
            'bids':{'state':null}
            'bids':[{'state':1}]
            'bids.state':1
            'bids.state':2
            'bids.state':null""".lines().toList();

    static Stream<String> listUpdateBodies() {
        return Stream.concat(
                PATCH_MEMBERS.stream()
                        .flatMap(member -> Stream.of("{'doc':{" + member + "}}", "{'doc':{'price':2," + member + "}}")),
                Stream.of("bids.state++", "bids = null", "bids = 5")
                        .map(statement -> "{'script':'ctx._source." + statement + "'}"));
    }

    @ParameterizedTest
    @MethodSource("listUpdateBodies")
    void revealsNoHiddenMember(String body) {
        assertThat(findLeaks(EXCLUDES, body)).isEmpty();
        assertThat(findLeaks(INCLUDES, body)).isEmpty();
    }

    @Test
    void revealsNoExcludedMemberByAnAssignment() {
        assertThat(findLeaks(EXCLUDES, ASSIGNMENT)).isEmpty();
    }

    /** An expected failure: the assignment would delete a hidden parent that is no object. Once it passes, keep only the inner assertion. */
    @Test
    void revealsNoOmittedParentByAnAssignment() {
        Map<String, Set<String>> leaks = findLeaks(INCLUDES, ASSIGNMENT);

        assertThat(leaks).containsOnlyKeys("{\"price\":1}", "{\"price\":1,\"bids.state\":1}");
        assertThatThrownBy(() -> assertThat(leaks).isEmpty()).isInstanceOf(AssertionError.class);
    }

    /** Returns the observable results of each visible source that has several. */
    private static Map<String, Set<String>> findLeaks(String filterJson, String body) {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        String definition = "{'mappings':{'_source':{" + filterJson + "},'properties':{'price':{'type':'long'}}}}";
        SourceFilter filter = SourceFilter.createMappingFilter(Schema.of(home.createIndex(INDEX_NAME, definition)
                .catalog()
                .getIndex(INDEX_NAME)
                .getTargetGeneration()
                .layout()));
        Map<String, Set<String>> resultsByVisibleSource = new TreeMap<>();
        for (String source : SOURCES) {
            home.write(createIndexWrite("a", source));
            WriteResult result = home.write(createUpdate("a", body).restrictToRole(Access.WRITE))
                    .getFirst();
            Class<?> changeType = home.listCommittedRecords().stream()
                    .filter(DocumentRecord.class::isInstance)
                    .toList()
                    .getLast()
                    .getClass();
            resultsByVisibleSource
                    .computeIfAbsent(filterSource(filter, source), _ -> new HashSet<>())
                    .add(result.outcome() + " " + result.error() + " " + changeType.getSimpleName() + " "
                            + filterSource(filter, home.getLastSource()));
        }
        resultsByVisibleSource.values().removeIf(results -> results.size() == 1);
        return resultsByVisibleSource;
    }

    private static String filterSource(SourceFilter filter, String source) {
        return new String(filter.filterSource(SimulatedHome.encodeJson(source), () -> {}), UTF_8);
    }
}

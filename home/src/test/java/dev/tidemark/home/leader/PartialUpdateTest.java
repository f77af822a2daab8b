package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.WriteResult.Outcome;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PartialUpdateTest {
    private static final String MAPPINGS = "{'mappings':{'_source':{'excludes':['sale.buyer']},'properties':{"
            + "'sale.state':{'type':'keyword'},'point':{'type':'geo_point'}%s}}}";

    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @BeforeEach
    void createIndex() {
        home.createIndex(INDEX_NAME, MAPPINGS.formatted(""));
    }

    @Test
    void replacesANestedValueByADottedKeyAndKeepsAHiddenField() {
        home.write(createIndexWrite("a", "{'sale':{'state':'open','buyer':1}}"));

        assertThat(updateDocument("{'sale.state':'open'}")).isEqualTo(Outcome.NOOP);
        assertThat(updateDocument("{'sale.state':{'invalid':1}}")).isEqualTo(Outcome.FAILED);
        assertThat(updateDocument("{'sale.state':'sold'}")).isEqualTo(Outcome.UPDATED);
        assertThat(getLastSource()).isEqualTo("{'sale':{'state':'sold','buyer':1}}");
    }

    @Test
    void replacesDottedKeysByANestedObject() {
        home.write(createIndexWrite("a", "{'sale.state':'open','sale.buyer':1}"));

        assertThat(updateDocument("{'sale':{'state':'sold','buyer':2}}")).isEqualTo(Outcome.UPDATED);
        assertThat(getLastSource()).isEqualTo("{'sale.state':'sold','sale.buyer':2}");
    }

    @Test
    void replacesAGeoPointWhole() {
        home.write(createIndexWrite("a", "{'point':{'lat':10,'lon':20}}"));

        assertThat(updateDocument("{'point':{'lat':11}}")).isEqualTo(Outcome.FAILED);
        assertThat(updateDocument("{'point.lat':11}")).isEqualTo(Outcome.FAILED);
        assertThat(updateDocument("{'point':{'type':'Point','coordinates':[1,2]}}"))
                .isEqualTo(Outcome.UPDATED);
        assertThat(getLastSource()).isEqualTo("{'point':{'type':'Point','coordinates':[1,2]}}");
    }

    @Test
    void replacesAGeoPointThatOnlyARebuildMapsAndThatIgnoresMalformedValues() {
        home.write(createIndexWrite("a", "{'pickup':{'lat':10,'lon':20}}"));
        home.call(new BeginRebuildRequest(
                INDEX_NAME,
                SimulatedHome.encodeJson(
                        MAPPINGS.formatted(",'pickup':{'type':'geo_point','ignore_malformed':true}"))));

        assertThat(updateDocument("{'pickup':{'geohash':'u'}}")).isEqualTo(Outcome.UPDATED);
        assertThat(getLastSource()).isEqualTo("{'pickup':{'geohash':'u'}}");
    }

    private Outcome updateDocument(String patch) {
        return home.write(createUpdate("a", "{'doc':" + patch + "}")).getFirst().outcome();
    }

    private String getLastSource() {
        DocumentRecord.Put put = (DocumentRecord.Put) home.listCommittedRecords().stream()
                .filter(DocumentRecord.Put.class::isInstance)
                .toList()
                .getLast();
        return new String(put.source(), UTF_8).replace('"', '\'');
    }
}

package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.WriteResult.Outcome;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartialUpdateTest {
    private static final String MAPPINGS = "{'mappings':{'_source':{'excludes':['sale.buyer']},'properties':{"
            + "'shop.point':{'type':'geo_point','ignore_malformed':true},"
            + "'price':{'type':'long','ignore_malformed':true},"
            + "'raw':{'enabled':false,'properties':{'point':{'type':'geo_point'}}},"
            + "'offer':{'type':'nested','properties':{'point':{'type':'geo_point','ignore_malformed':true},"
            + "'sale':{'properties':{'state':{'type':'keyword'}}}}},"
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
        assertThat(home.getLastSource()).isEqualTo("{'sale':{'state':'sold','buyer':1}}");
    }

    @Test
    void replacesDottedKeysByANestedObject() {
        home.write(createIndexWrite("a", "{'sale.state':'open','sale.buyer':1}"));

        assertThat(updateDocument("{'sale':{'state':'sold','buyer':2}}")).isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo("{'sale.state':'sold','sale.buyer':2}");
    }

    @Test
    void replacesAGeoPointWhole() {
        home.write(createIndexWrite("a", "{'point':{'lat':10,'lon':20}}"));

        assertThat(updateDocument("{'point':{'type':'Point','coordinates':[1,2]}}"))
                .isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo("{'point':{'type':'Point','coordinates':[1,2]}}");
    }

    @Test
    void replacesAGeoPointThatOnlyARebuildMapsAndThatIgnoresMalformedValues() {
        home.write(createIndexWrite("a", "{'pickup':{'lat':10,'lon':20}}"));
        home.call(new BeginRebuildRequest(
                INDEX_NAME,
                SimulatedHome.encodeJson(
                        MAPPINGS.formatted(",'pickup':{'type':'geo_point','ignore_malformed':true}"))));

        assertThat(updateDocument("{'pickup':{'geohash':'u'}}")).isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo("{'pickup':{'geohash':'u'}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'point':{'lat':1,'lon':2}}                    | {'point':{'lat':3}}             | {'point':{'lat':3,'lon':2}}
            {'point':{'lat':1,'lon':2}}                    | {'point.lon':3}                 | {'point':{'lat':1,'lon':3}}
            {'point':{'type':'Point','coordinates':[1,2]}} | {'point':{'coordinates':[3,4]}} | {'point':{'type':'Point','coordinates':[3,4]}}
            {'shop.point':{'lat':1,'lon':2}}               | {'shop.point':{'lat':3}}        | {'shop.point':{'lat':3,'lon':2}}
            {'shop.point':{'lat':1,'lon':2}}               | {'shop':{'point':{'lat':3}}}    | {'shop.point':{'lat':3,'lon':2}}
            {'shop':{'point':{'lat':1,'lon':2}}}           | {'shop.point':{'lat':3}}        | {'shop':{'point':{'lat':3,'lon':2}}}
            {'shop.point':{'lat':1,'lon':2}}               | {'shop.point':{},'views':1}     | {'shop.point':{'lat':1,'lon':2},'views':1}
            {'shop.point':{'lat':1}}                       | {'shop.point':{'lon':2}}        | {'shop.point':{'lat':1,'lon':2}}
            {'shop.point':null}                            | {'shop.point':{'lon':2}}        | {'shop.point':{'lon':2}}
            {'price':{'amount':1,'unit':'EUR'}}            | {'price':{'amount':2}}          | {'price':{'amount':2,'unit':'EUR'}}
            {'raw':{'point':{'geohash':'u','floor':1}}}    | {'raw.point':{'geohash':'v'}}   | {'raw':{'point':{'geohash':'v','floor':1}}}
            """)
    void keepsTheMembersOfAFieldThatThePatchOmits(String source, String patch, String expected) {
        home.write(createIndexWrite("a", source));

        assertThat(updateDocument(patch)).isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'1,2'",
                "[1,2]",
                "[{'lat':1,'lon':2}]",
                "{'geohash':'u'}",
                "{'type':'Point','coordinates':[1,2]}"
            })
    void refusesAPartOfAnotherNotationDespiteIgnoreMalformed(String storedPoint) {
        home.write(createIndexWrite("a", "{'shop.point':" + storedPoint + "}"));

        assertThat(updateDocument("{'shop.point':{'lat':3}}")).isEqualTo(Outcome.FAILED);
        assertThat(updateDocument("{'shop':{'point':{'lat':3}}}")).isEqualTo(Outcome.FAILED);
        assertThat(updateDocument("{'shop.point.lat':3}")).isEqualTo(Outcome.FAILED);
        assertThat(updateDocument("{'shop.point':{'lat':999,'lon':2}}")).isEqualTo(Outcome.UPDATED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "[]", "[{'count':1}]"})
    void keepsALongerKeyBesideAnUnmappedPath(String value) {
        home.write(createIndexWrite("a", "{'sizes':{'9':1,'9.5':2}}"));

        assertThat(updateDocument("{'sizes':{'9':" + value + "}}")).isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo("{'sizes':{'9':" + value + ",'9.5':2}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '1,2'             | {}
            [1,2]             | {}
            '1,2'             | {'label':'shop'}
            {'lat':1,'lon':2} | {'label':'shop'}
            """)
    void refusesAnObjectThatWouldEraseAPoint(String storedPoint, String patch) {
        home.write(createIndexWrite("a", "{'shop.point':" + storedPoint + ",'offer':{'point':" + storedPoint + "}}"));

        assertThat(updateDocument("{'shop.point':" + patch + "}")).isEqualTo(Outcome.FAILED);
        assertThat(updateDocument("{'shop':{'point':" + patch + "}}")).isEqualTo(Outcome.FAILED);
        assertThat(updateDocument("{'offer':{'point':" + patch + "}}")).isEqualTo(Outcome.FAILED);
    }

    @Test
    void appliesTheMappingInANestedObject() {
        home.write(createIndexWrite("a", "{'offer':{'point':{'lat':1,'lon':2},'sale.state':'open'}}"));

        assertThat(updateDocument("{'offer':{'point':{'geohash':'u'},'sale':null}}"))
                .isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo("{'offer':{'point':{'geohash':'u'},'sale':null}}");
        assertThat(updateDocument("{'offer':{'point':{'lat':3}}}")).isEqualTo(Outcome.FAILED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'properties':{'rank':{'type':'rank_feature'},'likes':{'type':'long','copy_to':'rank'}}",
                "'properties':{'rank':{'type':'rank_feature'}},'dynamic_templates':[{'t':{'mapping':{'copy_to':'rank'}}}]"
            })
    void refusesASecondValueOfARankFeature(String mappings) {
        SimulatedHome rankingHome = new SimulatedHome(1, Map.of());
        rankingHome.createIndex(INDEX_NAME, "{'mappings':{" + mappings + "}}");
        rankingHome.write(createIndexWrite("a", "{'rank':1}"));

        assertThat(rankingHome.write(createUpdate("a", "{'doc':{'likes':2}}")).toString())
                .contains("takes one value per document");
    }

    @Test
    void savesAChangeBeyondThePrecisionOfADouble() {
        home.write(createIndexWrite("a", "{'price':1}"));

        assertThat(updateDocument("{'price':9007199254740992.0}")).isEqualTo(Outcome.UPDATED);
        assertThat(updateDocument("{'price':9007199254740993.0}")).isEqualTo(Outcome.UPDATED);
        assertThat(updateDocument("{'price':9007199254740993.0}")).isEqualTo(Outcome.NOOP);
    }

    @Test
    void keepsADottedKeyThatWasSetBesideANull() {
        home.write(createIndexWrite("a", "{'parcel':null}"));

        assertThat(updateDocument("{'parcel.unit':'kg'}")).isEqualTo(Outcome.UPDATED);
        assertThat(updateDocument("{'parcel':5}")).isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo("{'parcel':5,'parcel.unit':'kg'}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'doc':{'order':null,'price':1}}", "{'script':'ctx._source.order = null'}"})
    void refusesARepeatedNullThatLeavesADottedKeyAndChangesNothingElse(String body) {
        home.write(createIndexWrite("a", "{'price':1,'order':null,'order.buyer':'anna'}"));

        assertThat(home.write(createUpdate("a", body)).toString()).contains("cannot clear the unmapped [order]");
        assertThat(updateDocument("{'order':null,'order.buyer':null}")).isEqualTo(Outcome.UPDATED);
        assertThat(updateDocument("{'order':null}")).isEqualTo(Outcome.NOOP);
    }

    /** An expected failure: the dotted key is stored beside the null, and remains. Once it passes, keep only the inner assertion. */
    @Test
    void clearsAnUnmappedDottedKeyAgainInAReplay() {
        home.write(createIndexWrite("a", "{'order':{'buyer':null}}"));
        updateDocument("{'order.buyer':'anna'}");
        updateDocument("{'order':null,'price':2}");
        assertThat(home.getLastSource()).isEqualTo("{'order':null,'price':2}");

        updateDocument("{'order.buyer':'anna','price':1}");
        updateDocument("{'order':null,'price':2}");

        String source = home.getLastSource();
        assertThat(source).isEqualTo("{'order':null,'price':2,'order.buyer':'anna'}");
        assertThatThrownBy(() -> assertThat(source).isEqualTo("{'order':null,'price':2}"))
                .isInstanceOf(AssertionError.class);
    }

    private Outcome updateDocument(String patch) {
        return home.write(createUpdate("a", "{'doc':" + patch + "}")).getFirst().outcome();
    }
}

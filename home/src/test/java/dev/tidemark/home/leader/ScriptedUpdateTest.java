package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteResult.Outcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptedUpdateTest {
    private static final String PARAMETERS = "{'n':5,'cent':0.01,'text':'7','shop':{'b':2},'a b':[1]}";

    private static final int MAX_DOCUMENT_BYTES = 16 << 10;

    private final SimulatedHome home = new SimulatedHome(1, Map.of("limits.max_document_bytes", "16kb"));

    @BeforeEach
    void createIndex() {
        home.createIndex(INDEX_NAME, """
                {'mappings':{'_source':{'excludes':['cost','bids.limit','secret','home','margin','offer.limit','offer.terms.limit']},'properties':{
                  'views':{'type':'long'},'price':{'type':'float'},'state':{'type':'keyword'},'point':{'type':'geo_point'},
                  'stock':{'type':'byte','ignore_malformed':true},
                  'offer':{'type':'nested','properties':{'stock':{'type':'byte','ignore_malformed':true}}},
                  'likes':{'type':'long','copy_to':'stock'},'shop.point':{'type':'geo_point','ignore_malformed':true},
                  'code':{'type':'keyword','fields':{'number':{'type':'byte','ignore_malformed':true}}},
                  'home':{'type':'geo_point'},'margin':{'type':'scaled_float','scaling_factor':10},
                  'cost':{'type':'long','fields':{'small':{'type':'short'}}}}}}""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'views':1}               | ctx._source.views++                           | {'views':2}
            { 'views' : 0 , 'b':1 }   | ctx._source.views--;                          | { 'views' : -1 , 'b':1 }
            {'views':1}               | ctx._source.views += params.n                 | {'views':6}
            {'views':1}               | ctx._source['views']-=-2L                     | {'views':3}
            {'views':1}               | ctx._source.views += 0                        | {'views':1}
            {'views':9007199254740992}| ctx._source.views++                           | {'views':9007199254740993}
            {'code':128}              | ctx._source.code++                            | {'code':129}
            {'price':0.29}            | ctx._source.price -= params["cent"]           | {'price':0.28}
            {'price':1e-999999999}    | ctx._source.price += 1; ctx._source.price = 2 | {'price':2}
            {}                        | ctx._source.views = 1; ctx._source.views++    | {'views':2}
            {'shop':{'a':1,'b':1}}    | ctx._source.shop.b++                          | {'shop':{'a':1,'b':2}}
            {}                        | ctx._source.a.b.c = 2                         | {'a':{'b':{'c':2}}}
            {'u':null}                | ctx._source.u['9.5'] = 0                      | {'u':{'9.5':0}}
            {'secret.email':1}        | ctx._source.a.b = 2                           | {'secret.email':1,'a':{'b':2}}
            {'a':[]}                  | ctx._source.a.b = params.shop                 | {'a':{'b':{'b':2}}}
            {'u':{'9':1,'9.5':1}}     | ctx._source.u['9.5']++                        | {'u':{'9':1,'9.5':2}}
            {'a.b':{'d':1},'a':{'b':{}}} | ctx._source.a.b.c = 2                      | {'a.b':{'d':1},'a':{'b':{'c':2}}}
            {'u':{'9':{'n':1},'9.5':null}} | ctx._source.u['9.5'].n = 0               | {'u':{'9':{'n':1},'9.5':{'n':0}}}
            {'a.b':{'c':1,'d':1}}     | ctx._source.a.b.c = 2                         | {'a.b':{'c':2,'d':1}}
            {'shop.b':1}              | ctx._source['shop.b']++                       | {'shop.b':2}
            {'shop':{'a':1},'c':1}    | ctx._source.shop = params.shop                | {'shop':{'b':2},'c':1}
            {'u':{'a':1},'u.c':1}     | ctx._source.u = params.shop                   | {'u':{'b':2},'u.c':1}
            {'u':null}                | ctx._source['u.c'] = 1; ctx._source['u.c']++  | {'u':null,'u.c':2}
            {'u.c':1}                 | ctx._source['u.c'] = null; ctx._source.u = null | {'u.c':null,'u':null}
            {'state':'open'}          | ctx._source.state = 'sold; é'                 | {'state':'sold; é'}
            {'a':1}                   | ctx._source.a = null; ctx._source.b = true    | {'a':null,'b':true}
            {'a':1}                   | ctx._source.a = params['a b']                 | {'a':[1]}
            {'a':1}                   | ctx._source['"'] = '"\\\\'                    | {'a':1,'\\'':'\\'\\\\'}
            """)
    void executesTheStatementsInOrder(String source, String script, String expected) {
        home.write(createIndexWrite("a", source));

        assertThat(executeScript(script).outcome()).isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'views':9223372036854775807}  | ctx._source.views++                  | [views]: the result overflows
            {'views':-9223372036854775808} | ctx._source.views--                  | [views]: the result overflows
            {'stock':127}                  | ctx._source.stock++                  | [stock]: the result overflows
            {'offer':{'stock':127}}        | ctx._source.offer.stock++            | [offer.stock]: the result overflows
            {'likes':127}                  | ctx._source.likes++                  | [likes]: the result overflows
            {'code':127}                   | ctx._source.code++                   | [code]: the result overflows
            {'shop':{'point':{'lat':90,'lon':1}}} | ctx._source.shop.point.lat++  | [shop.point.lat]: the result overflows
            {'price':3e38}                 | ctx._source.price += 3e38            | [price]: the result overflows
            {'a':1e999999999}              | ctx._source.a++                      | [a]: the result overflows
            {'a':1}                        | ctx._source.a++; ctx._source.views++ | [views]: the field is missing
            {'views':'1'}                  | ctx._source.views++                  | [views]: its value is not a number
            {'views':null}                 | ctx._source.views++                  | [views]: its value is not a number
            {'views':[1]}                  | ctx._source.views++                  | [views]: its value is not a number
            {'a':[{'b':1}]}                | ctx._source.a.b = 2                  | [a.b]: [a] is not an object
            {'a':1}                        | ctx._source.a.b = 2                  | [a.b]: [a] is not an object
            {'a.b':[{'c':1,'d':1}]}        | ctx._source.a.b.c = 2                | [a.b.c]: [a.b] is not an object
            {'a':null,'a.b':[{'c':1,'d':1}]} | ctx._source.a.b.c = 2              | [a.b.c]: [a.b] is not an object
            {'a':{'b':[{'c':1,'d':1}]}}    | ctx._source['a.b'].c = 2             | [a.b.c]: [a.b] is not an object
            {'a.b':[{'c':1,'d':1}],'a':{'b':{}}} | ctx._source.a.b.c = 2          | [a.b.c]: [a.b] is not an object
            {'a.b':1,'a':{'b':{'c':1}}}    | ctx._source.a.b.c++                  | [a.b.c]: [a.b] is not an object
            {'a':[{'b':1}],'a.b':{}}       | ctx._source['a.b'].c = params.shop   | [a.b.c]: [a.b] is not an object
            {'bids':[]}                    | ctx._source.bids.probe = 1           | [bids.probe]: [bids] is not an object
            {}                             | ctx._source.a.b++                    | [a.b]: [a] is missing
            {'views':1}                    | ctx._source.views += params.text     | [params.text] of field [views] is not a number
            {'views':1}                    | ctx._source.views += params.other    | [params] has no [other]
            {'views':1}                    | ctx._source.views = 'many'           | failed to parse field [views]
            {'point':{'lat':90,'lon':1}}   | ctx._source.point.lat++              | [point.lat]: the result overflows
            {'views':1}                    | ctx._source.views *= 2               | at offset 18, got [*= 2]
            {'views':1}                    | ctx._source.views += 1 + 1           | expected [;] at offset 23
            {'views':1}                    | ctx._source.views += 010             | expected [;]
            {'views':1}                    | ctx._source.views == 1               | expected a literal
            {'views':1}                    | ctx._source.state = 'a               | expected [']
            {'views':1}                    | ctx._source.remove('views')          | got [('views')]
            {'views':1}                    | ctx.op = 'delete'                    | expected [ctx._source]
            {'views':1}                    | ``                                   | expected [ctx._source]
            """)
    void namesTheCauseOfAFailureAndChangesNothing(String source, String script, String expectedReason) {
        home.write(createIndexWrite("a", source));

        WriteResult result = executeScript(script);

        assertThat(result.getHttpStatus()).isEqualTo(400);
        assertThat(result.toString()).contains(expectedReason);
        assertThat(home.getLastSource()).isEqualTo(source);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'script':'ctx._source.a++','doc':{}}             | both script and doc
            {'script':'ctx._source.a++','doc_as_upsert':true} | doc must be specified
            {'script':{'id':'stored'}}                        | unsupported field [id]
            {'script':{'source':'a','lang':'expression'}}     | got [expression]
            {'script':{'source':'a','params':[]}}             | [params] must be an object
            {'script':{}}                                     | [source] is missing
            {'script':1}                                      | [script] must be a string
            """)
    void rejectsAnInvalidBody(String body, String expectedReason) {
        WriteResult result = home.write(createUpdate("a", body)).getFirst();

        assertThat(result.getHttpStatus()).isEqualTo(400);
        assertThat(result.toString()).contains(expectedReason);
    }

    @Test
    void limitsTheStatementCount() {
        home.write(createIndexWrite("a", "{'views':0}"));

        assertThat(executeScript("ctx._source.views++;".repeat(33)).toString()).contains("more than 32 statements");
        executeScript("ctx._source.views++;".repeat(32));
        assertThat(home.getLastSource()).isEqualTo("{'views':32}");
    }

    @Test
    void quotesNoHiddenValue() {
        home.write(createIndexWrite("a", "{'cost':31234}"));

        assertThat(executeScript("ctx._source.cost += 100000").toString())
                .contains("details are omitted")
                .doesNotContain("31234");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ctx._source.missing++", "ctx._source.views = 'many'"})
    void failsWithOneErrorWhateverTheHiddenValue(String failingStatement) {
        Set<ApiError> errors = new HashSet<>();
        for (String source : List.of("{'cost':0}", "{'cost':1}", "{'cost':null}", "{}")) {
            home.write(createIndexWrite("a", source));
            errors.add(executeScript("ctx._source.cost += 9223372036854775807; " + failingStatement)
                    .error());
        }

        assertThat(errors).hasSize(1).doesNotContainNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ctx._source.secret += 9223372036854775807; ctx._source.secret -= 9223372036854775807",
                "ctx._source.secret.anna++",
                "ctx._source.secret.anna = 1"
            })
    void hasOneStatusWhateverTheHiddenValue(String script) {
        for (String source : List.of("{'secret':0}", "{'secret':1}", "{'secret':{'anna':0}}", "{}")) {
            home.write(createIndexWrite("a", source));

            assertThat(writeAs(Access.WRITE, createScriptedUpdate(script)).getHttpStatus())
                    .isEqualTo(403);
        }
    }

    @Test
    void incrementsAHiddenNumberThatTheKeyCanRead() {
        home.write(createIndexWrite("a", "{'cost':1,'secret':1}"));

        writeAs(Access.WRITE, createScriptedUpdate("ctx._source.secret = 5; ctx._source.cost++"));
        writeAs(Access.ADMIN, createScriptedUpdate("ctx._source.secret++"));

        assertThat(home.getLastSource()).isEqualTo("{'cost':2,'secret':6}");
    }

    /** The change feed shows the type of the record. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'secret':'anna'  | 'secret':['anna']
            'bids':[{'a':1}] | 'bids':[{'a':1,'limit':7}]
            """)
    void confirmsNoGuessOfAHiddenValueByAnAttributeUpdate(String guess, String otherMember) {
        for (WriteOperation write : List.of(
                createUpdate("a", "{'doc':{'views':2," + guess + "}}"),
                createUpdate("a", "{'doc':{" + guess + "}}"),
                createIndexWrite("a", "{'views':2," + guess + "}"))) {
            for (String member : List.of(guess, otherMember)) {
                home.write(createIndexWrite("a", "{'views':1," + member + "}"));

                assertThat(writeAs(Access.WRITE, write).outcome()).isEqualTo(Outcome.UPDATED);
                assertThat(getLastDocumentRecord()).isInstanceOf(DocumentRecord.Put.class);
            }
        }
    }

    @Test
    void keepsTheAttributeUpdatesOfFieldsThatSearchesCanRead() {
        home.write(createIndexWrite("a", "{'views':1,'secret':'anna'}"));
        writeAs(Access.WRITE, createUpdate("a", "{'doc':{'views':2}}"));

        assertThat(getLastDocumentRecord()).isInstanceOf(DocumentRecord.Update.class);
    }

    @ParameterizedTest
    @CsvSource({"WRITE, anna, 409", "WRITE, ben, 409", "ADMIN, anna, 200"})
    void confirmsNoGuessOfAHiddenValueByARepeatedWrite(Access role, String guess, int expectedStatus) {
        WriteCondition condition = new WriteCondition(VersionType.EXTERNAL_GTE, 5L, null, null, 0L, false);
        Function<String, WriteOperation> writeFactory = value -> new WriteOperation(
                WriteOperation.Type.INDEX,
                INDEX_NAME,
                "a",
                ("{\"secret\":\"" + value + "\"}").getBytes(UTF_8),
                condition);
        home.write(writeFactory.apply("anna"));

        assertThat(writeAs(role, writeFactory.apply(guess)).getHttpStatus()).isEqualTo(expectedStatus);
    }

    /** The longest padding that a document without hidden values accepts is the longest for every other. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'doc':{'padding':'%s'}}",
                "{'doc':{'shop':{'padding':'%s'}}}",
                "{'doc':{'secret':'%s'}}",
                "{'doc':{'bids':[{'limit':'%s'}]}}",
                "{'script':{'source':'ctx._source.a = params.a; ctx._source.b = params.a; ctx._source.a = 1; ctx._source.b = 1','params':{'a':'%s'}}}"
            })
    void hasOneStatusWhateverTheSizeOfAHiddenValue(String bodyFormat) {
        int acceptedLength = 0;
        for (int step = MAX_DOCUMENT_BYTES / 2; step > 0; step /= 2) {
            if (padDocument("{'shop':{}}", bodyFormat, acceptedLength + step) == 200) {
                acceptedLength += step;
            }
        }

        assertThat(acceptedLength).isGreaterThan(MAX_DOCUMENT_BYTES / 64);
        for (String source : List.of(
                "{'secret':1, 'shop':{}}",
                "{'margin':0.123456, 'shop':{}}",
                "{'shop':{}, 'secret':{'a':'" + "x".repeat(MAX_DOCUMENT_BYTES / 5) + "'}}")) {
            assertThat(padDocument(source, bodyFormat, acceptedLength)).isEqualTo(200);
            assertThat(padDocument(source, bodyFormat, acceptedLength + 1)).isIn(400, 403);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'doc':{'padding':'%s'}}",
                "{'script':{'source':'ctx._source.padding = params.p; ctx._source.views = 1','params':{'p':'%s'}}}"
            })
    void hasOneStatusWhateverTheSizeOfAVeryLongHiddenValue(String bodyFormat) {
        for (int length : List.of(1, 3 * MAX_DOCUMENT_BYTES / 4, MAX_DOCUMENT_BYTES - 30)) {
            String source = "{'views':0,'secret':'" + "x".repeat(length) + "'}";

            assertThat(padDocument(source, bodyFormat, MAX_DOCUMENT_BYTES / 3)).isEqualTo(200);
            assertThat(home.getLastSource()).startsWith(bodyFormat.contains("script") ? "{'views':1" : "{'views':0");
            assertThat(writeAs(Access.WRITE, createUpdate("a", "{'doc':{'views':10}}"))
                            .getHttpStatus())
                    .isEqualTo(200);
            assertThat(getLastDocumentRecord()).isInstanceOf(DocumentRecord.Update.class);
        }
    }

    @Test
    void letsAdminUpdateAndLoadADocumentAboveTheLimitButNotGrowItsHiddenValues() {
        String secret = "x".repeat(MAX_DOCUMENT_BYTES - 30);
        padDocument("{'secret':'" + secret + "'}", "{'doc':{'padding':'%s'}}", MAX_DOCUMENT_BYTES / 3);
        String source = home.getLastSource();
        var exportedRow =
                new WriteCondition(WriteCondition.VersionType.EXTERNAL_GTE, 2L, null, null, Long.MAX_VALUE, true);

        assertThat(home.write(
                        createUpdate("a", "{'doc':{'state':'sold'}}"),
                        createUpdate("a", "{'doc':{'secret':'" + secret + "x".repeat(100) + "'}}"),
                        createUpdate("a", "{'doc':{'note':'" + secret + "'}}"),
                        createIndexWrite("b", source),
                        Writes.withCondition(createIndexWrite("b", source), exportedRow)))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(200, 400, 400, 400, 201);
    }

    @Test
    void storesNoDocumentAboveTheLimitWhileTheLeaderMayRunThePreviousRelease() {
        SimulatedHome mixed = new SimulatedHome(1, Map.of("limits.max_document_bytes", "16kb"), ClusterVersion.V0_5);
        mixed.createIndex(INDEX_NAME, "{'mappings':{'_source':{'excludes':['secret']}}}");
        mixed.write(createIndexWrite("a", "{'secret':'" + "x".repeat(MAX_DOCUMENT_BYTES - 20) + "'}"));
        WriteOperation update = createUpdate("a", "{'doc':{'padding':'" + "x".repeat(20) + "'}}");

        assertThat(mixed.write(update.restrictToRole(Access.WRITE)).getFirst().getHttpStatus())
                .isEqualTo(400);
    }

    /** An expected failure: 1 and 1.5 are both indexed as 1, but less 2 as -1 and 0. Once it passes, keep only the inner assertion. */
    @Test
    void indexesOneSumWhateverTheFractionOfAHiddenInteger() {
        Set<Long> indexedValues = new HashSet<>();
        for (String cost : List.of("1", "1.5")) {
            home.write(createIndexWrite("a", "{'cost':" + cost + "}"));
            writeAs(Access.WRITE, createUpdate("a", "{'script':'ctx._source.cost -= 2'}"));
            indexedValues.add((long) Json.MAPPER
                    .readTree(home.getLastSource().replace('\'', '"'))
                    .required("cost")
                    .asDouble());
        }

        assertThatThrownBy(() -> assertThat(indexedValues).hasSize(1)).isInstanceOf(AssertionError.class);
    }

    private int padDocument(String source, String bodyFormat, int paddingLength) {
        home.write(createIndexWrite("a", source));
        return writeAs(Access.WRITE, createUpdate("a", bodyFormat.formatted("x".repeat(paddingLength))))
                .getHttpStatus();
    }

    @Test
    void hasOneStatusWhateverTheNumberOfHiddenElements() {
        String bodyFormat = "{'doc':{'padding':'%s'}}";
        int acceptedLength = 0;
        for (int step = MAX_DOCUMENT_BYTES / 2; step > 0; step /= 2) {
            acceptedLength += padDocument("{'bids':[]}", bodyFormat, acceptedLength + step) == 200 ? step : 0;
        }

        String source = "{'bids':[{'limit':7},{'limit':7}]}";
        assertThat(padDocument(source, bodyFormat, acceptedLength)).isEqualTo(200);
        assertThat(padDocument(source, bodyFormat, acceptedLength + 1)).isEqualTo(400);
    }

    @Test
    void keepsTheStoredWhitespaceOfAnUnchangedValue() {
        home.write(createIndexWrite("a", "{'price': 0, 'tags': ['a', 'b']}"));

        writeAs(Access.WRITE, createUpdate("a", "{'doc': {'price': 1, 'tags': ['a', 'b']}}"));

        assertThat(getLastDocumentRecord()).isInstanceOf(DocumentRecord.Update.class);
    }

    @Test
    void refusesTheRepeatedUseOfALargeParameter() {
        String body = "{'script':{'source':'ctx._source.a = params.p; ctx._source.b = params.p','params':{'p':'"
                + "x".repeat(1 << 20) + "'}}}";

        WriteResult result = home.write(createUpdate("a", body)).getFirst();

        assertThat(result.error().reason()).contains("the repeated uses of [params]");
    }

    @Test
    void defersTheMatchingOfManyLongPaths() {
        home.write(createIndexWrite("a", "{}"));
        String members =
                IntStream.range(0, 200).mapToObj(index -> "'k" + index + "':0").collect(joining(","));
        String bodyFormat = "{'doc':{'" + "k".repeat(400) + "':{" + members + "}%s}}";

        home.deferredCheckDelay = Duration.ofSeconds(2);
        WriteOperation refused = createUpdate("a", bodyFormat.formatted(",'secret':{'b':1}"));

        var response = home.send(new WriteRequest(List.of(refused.restrictToRole(Access.WRITE))));
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(response).isNotDone();
        assertThat(home.awaitResponse(response).results().getFirst().getHttpStatus())
                .isEqualTo(403);
        assertThat(writeAs(Access.WRITE, createUpdate("a", bodyFormat.formatted("")))
                        .getHttpStatus())
                .isEqualTo(200);
    }

    /** The result {@code noop} needs a match of every path, which the sequencer would wait for. */
    @ParameterizedTest
    @CsvSource({"20, NOOP", "400, UPDATED"})
    void omitsTheMatchingOfPathsThatFarExceedTheirRequest(int keyLength, Outcome expectedOutcome) {
        String members =
                IntStream.range(0, 200).mapToObj(index -> "'k" + index + "':0").collect(joining(","));
        String source = "{'" + "k".repeat(keyLength) + "':{" + members + "}}";
        home.write(createIndexWrite("a", source));

        WriteResult result =
                home.write(createUpdate("a", "{'doc':" + source + "}")).getFirst();

        assertThat(result.outcome()).isEqualTo(expectedOutcome);
    }

    @Test
    void defersTheMatchingOfManyStoredPaths() {
        home.write(createIndexWrite("a", "{'bids.limit." + "k".repeat(400) + "':[" + "0,".repeat(200) + "0]}"));
        home.deferredCheckDelay = Duration.ofSeconds(2);

        var response = home.send(new WriteRequest(List.of(createUpdate("a", "{'doc':{'bids':null}}"))));
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(response).isNotDone();
        assertThat(home.awaitResponse(response).results().getFirst().outcome()).isEqualTo(Outcome.UPDATED);
    }

    @Test
    void storesNoWhitespaceOfAKeyThatMayNotSeeHiddenFields() {
        home.write(createIndexWrite("a", "{}"));

        writeAs(Access.WRITE, createUpdate("a", "{'doc':{'tags' : [ 'a b' , { } ]}}"));

        assertThat(home.getLastSource()).isEqualTo("{'tags':['a b',{}]}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'doc':{'secret':'anna','home':{'lat':3,'lon':4}},'doc_as_upsert':true} | 200
            {'doc':{'secret':{'anyKey':1}}}                                         | 403
            {'doc':{'home':{'lat':3}}}                                              | 403
            {'doc':{'home':{}}}                                                     | 403
            {'script':'ctx._source.cost -= 1'}                                      | 200
            {'script':'ctx._source.cost += 0.01'}                                   | 403
            {'script':'ctx._source.margin += 1'}                                    | 403
            """)
    void judgesAnUpdateOfAHiddenFieldWithoutTheDocument(String body, int expectedStatus) {
        for (String point : List.of("{'lat':1,'lon':2}", "'1,2'", "null")) {
            home.write(createIndexWrite("a", "{'cost':1.5,'margin':0.125,'home':" + point + "}"));

            assertThat(writeAs(Access.WRITE, createUpdate("a", body)).getHttpStatus())
                    .isEqualTo(expectedStatus);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'bids':[{'limit':7}],'bids.note':1} | 'bids':[{'limit':7}]   | 'bids':[{'limit':8}]
            {'secret':{'anna.com':1}}            | 'secret':{'anna':null} | 'secret':{'ben':null}
            """)
    void confirmsNoGuessOfAHiddenValueBesideALongerKey(String source, String rightGuess, String wrongGuess) {
        Set<ApiError> errors = new HashSet<>();
        for (String guess : List.of(rightGuess, wrongGuess)) {
            home.write(createIndexWrite("a", source));
            List<WriteResult> results = home.write(
                    createUpdate("a", "{'doc':{" + guess + ",'views':'invalid'}}"),
                    createUpdate("a", "{'doc':{" + guess + "}}"));
            errors.add(results.getFirst().error());
            assertThat(results.getLast().outcome()).isEqualTo(Outcome.UPDATED);
        }

        assertThat(errors).hasSize(1).doesNotContainNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'bids.limit':7}", "{'bids':null,'bids.limit':7}"})
    void revealsNoHiddenKeyByRefusingANullAtItsPrefix(String source) {
        home.write(createIndexWrite("a", source));

        assertThat(writeAs(Access.WRITE, createUpdate("a", "{'doc':{'bids':null}}"))
                        .getHttpStatus())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            []                      | 200
            [{'limit':7}]           | 200
            [[{'limit':7}],{}]      | 200
            [{'state':1}]           | 400
            [{'limit':7,'state':1}] | 400
            """)
    void judgesANullBesideALongerKeyByTheVisibleElements(String elements, int expectedStatus) {
        home.write(createIndexWrite("a", "{'bids':" + elements + ",'bids.probe':1}"));

        assertThat(writeAs(Access.WRITE, createUpdate("a", "{'doc':{'bids':null,'price':2}}"))
                        .getHttpStatus())
                .isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'doc':{'offer.limit':0}}                    | 403
            {'doc':{'offer.terms':{'limit':0}}}          | 403
            {'script':'ctx._source[\\u0027offer.limit\\u0027] = 0'} | 403
            {'doc':{'offer':{'limit':0}}}                | 200
            {'doc':{'offer':{'terms.limit':0}}}          | 200
            {'doc':{'offer.stock':0}}                    | 200
            """)
    void revealsNoHiddenMemberOfANestedFieldByADottedKey(String body, int expectedStatus) {
        for (String members : List.of(",'terms':{}", ",'limit':7,'terms':{'limit':7}")) {
            home.write(createIndexWrite("a", "{'offer':{'stock':1" + members + "}}"));

            assertThat(writeAs(Access.WRITE, createUpdate("a", body)).getHttpStatus())
                    .isEqualTo(expectedStatus);
        }
    }

    @Test
    void refusesANullBesideAVisibleLongerKeyInAnUpdateOfAHiddenField() {
        home.write(createIndexWrite("a", "{'u.c':1}"));

        assertThat(home.write(createUpdate("a", "{'doc':{'u':null,'cost':7}}"))
                        .getFirst()
                        .getHttpStatus())
                .isEqualTo(400);
        assertThat(executeScript("ctx._source.u = null").getHttpStatus()).isEqualTo(400);
    }

    @Test
    void confirmsNoGuessOfAHiddenValueByANoop() {
        home.write(createIndexWrite("a", "{'cost':7,'views':1}"));

        assertThat(home.write(createUpdate("a", "{'doc':{'cost':7}}"), createUpdate("a", "{'doc':{'views':1}}")))
                .extracting(WriteResult::outcome)
                .containsExactly(Outcome.UPDATED, Outcome.NOOP);
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "true, 11"})
    void executesTheScriptOnAnUpsertOnlyIfItIsScripted(boolean scriptedUpsert, int createdViews) {
        WriteOperation upsert = createUpdate(
                "a", "{'script':'ctx._source.views++','upsert':{'views':10},'scripted_upsert':" + scriptedUpsert + "}");

        assertThat(home.write(upsert).getFirst().outcome()).isEqualTo(Outcome.CREATED);
        assertThat(home.getLastSource()).isEqualTo("{'views':" + createdViews + "}");
        assertThat(home.write(upsert).getFirst().outcome()).isEqualTo(Outcome.UPDATED);
        assertThat(home.getLastSource()).isEqualTo("{'views':" + (createdViews + 1) + "}");
    }

    @Test
    void failsOnAMissingDocumentWithoutAnUpsert() {
        assertThat(executeScript("ctx._source.views = 1").getHttpStatus()).isEqualTo(404);
    }

    private WriteResult executeScript(String script) {
        return home.write(createScriptedUpdate(script)).getFirst();
    }

    private static WriteOperation createScriptedUpdate(String script) {
        String body = "{\"script\":{\"source\":%s,\"lang\":\"painless\",\"params\":%s}}"
                .formatted(Json.MAPPER.writeValueAsString(script), PARAMETERS.replace('\'', '"'));
        return new WriteOperation(WriteOperation.Type.UPDATE, INDEX_NAME, "a", body.getBytes(UTF_8), null);
    }

    private WriteResult writeAs(Access role, WriteOperation operation) {
        return home.write(operation.restrictToRole(role)).getFirst();
    }

    private LogRecord getLastDocumentRecord() {
        return home.listCommittedRecords().stream()
                .filter(DocumentRecord.class::isInstance)
                .toList()
                .getLast();
    }
}

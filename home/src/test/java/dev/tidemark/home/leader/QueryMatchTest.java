package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static dev.tidemark.home.leader.Writes.withCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.home.QueryMatch;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteOperation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes to the matches of a query, after other writes to the same documents. */
class QueryMatchTest {
    private static final String DEFINITION = """
            {'mappings':{'properties':{'seller':{'type':'keyword'},'state':{'type':'keyword'},'price':{'type':'long'},
              'views':{'type':'long'},'stats':{'properties':{'likes':{'type':'long'}}}}}}""";
    private static final String SOURCE =
            "{'seller':'s','state':'open','price':1,'views':0,'stats':{'likes':0},'unmapped':0}";
    private static final String INCREMENT = "{'script':'ctx._source.views++'}";

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private final long epochId =
            home.createIndex(INDEX_NAME, DEFINITION).catalog().history().getLastEpochId();

    private long saveWrite(WriteOperation operation) {
        var result = home.write(operation).getFirst();
        assertThat(result.error()).isNull();
        return result.seqNo();
    }

    private static WriteOperation createDelete(String id) {
        return new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, id, new byte[0], null);
    }

    private int writeMatch(WriteOperation operation, long seqNo, QueryMatch match) {
        return home.write(withCondition(operation, WriteCondition.ofMatch(seqNo, match)))
                .getFirst()
                .getHttpStatus();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            seller      | {'price':2}                | 200
            price       | {'views':2}                | 200
            stat        | {'stats':{'likes':2}}      | 200
            price       | {'price':2}                | 409
            views       | {'price':2}                | 409
            stats       | {'stats':{'likes':2}}      | 409
            stats.likes | {'stats.likes':2}          | 409
            seller      | {'seller':'other'}         | 409
            seller      | {'price':2,'state':'sold'} | 409
            seller      | {'unmapped':2}             | 409
            """)
    void ignoresOnlyAttributesThatTheQueryDoesNotRead(String queryField, String laterChange, int expectedStatus) {
        for (WriteOperation operation : List.of(createDelete("a"), createUpdate("b", INCREMENT))) {
            long seqNo = saveWrite(createIndexWrite(operation.id(), SOURCE));
            saveWrite(createUpdate(operation.id(), "{'doc':" + laterChange + "}"));
            saveWrite(createUpdate(operation.id(), INCREMENT));

            assertThat(writeMatch(operation, seqNo, new QueryMatch(epochId, List.of(queryField))))
                    .isEqualTo(expectedStatus);
        }
    }

    @Test
    void keepsLaterIncrementsThroughAChangeOfLeader() {
        saveWrite(createIndexWrite("a", SOURCE));
        long seqNo = saveWrite(createUpdate("a", INCREMENT));
        saveWrite(createUpdate("a", INCREMENT));
        home.changeLeader();

        assertThat(writeMatch(
                        createUpdate("a", "{'script':'ctx._source.state = null'}"),
                        seqNo,
                        new QueryMatch(epochId, List.of("seller"))))
                .isEqualTo(200);
        assertThat(home.getLastSource()).contains("'state':null", "'views':2");
    }

    @Test
    void isStrictIfTheFieldsOfTheQueryAreUnknown() {
        long seqNo = saveWrite(createIndexWrite("a", SOURCE));
        saveWrite(createUpdate("a", INCREMENT));

        assertThat(writeMatch(createDelete("a"), seqNo, null)).isEqualTo(409);
    }

    @Test
    void refusesAMatchFromAnotherHistory() {
        saveWrite(createIndexWrite("a", SOURCE));
        long otherSeqNo = saveWrite(createIndexWrite("b", SOURCE));
        long lastSeqNo = saveWrite(createUpdate("a", INCREMENT));

        assertThat(writeMatch(createDelete("a"), otherSeqNo, new QueryMatch(epochId + 1, List.of())))
                .isEqualTo(409);
        assertThat(writeMatch(createDelete("a"), lastSeqNo + 1, new QueryMatch(epochId, List.of())))
                .isEqualTo(409);
    }
}

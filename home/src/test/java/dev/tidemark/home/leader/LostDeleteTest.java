package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static dev.tidemark.home.leader.Writes.withCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import dev.tidemark.protocol.home.WriteOperation;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The tombstone that an export derives without the relays' logs. */
class LostDeleteTest {
    private static final WriteOperation PUT = createIndexWrite("sold", "{}");
    private static final WriteOperation DELETE =
            new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, "sold", new byte[0], null);
    private static final WriteOperation DERIVED_DELETE = withCondition(
            DELETE,
            new WriteCondition(
                    VersionType.EXTERNAL_GTE,
                    0L,
                    null,
                    null,
                    Long.MAX_VALUE,
                    true,
                    ExternalVersion.parseText("0:lost_delete")));

    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @BeforeEach
    void createIndex() {
        home.createIndex(INDEX_NAME, "{'settings':{'allow_recreate':'always','skip_writes_to_deleted':true}}");
    }

    @Test
    void refusesEveryRecreationUntilAVersionedDelete() {
        sendWrite(withVersion(PUT, 10));
        assertThat(sendWrite(DERIVED_DELETE)).isEqualTo(200);
        sendWrite(DELETE);
        home.changeLeader();

        assertThat(sendWrite(withVersion(PUT, 15))).isEqualTo(410);
        assertThat(sendWrite(PUT)).isEqualTo(410);
        assertThat(sendWrite(createUpdate("sold", "{'doc':{},'doc_as_upsert':true}")))
                .isEqualTo(410);

        sendWrite(withVersion(DELETE, 20));
        assertThat(sendWrite(withVersion(PUT, 15))).isEqualTo(409);
        assertThat(sendWrite(withVersion(PUT, 21))).isEqualTo(201);
    }

    @Test
    void refusesRecreationAfterADeleteWithTheVersionOfTheBackup() {
        sendWrite(withVersion(PUT, 10));
        sendWrite(DERIVED_DELETE);

        assertThat(sendWrite(withCondition(DELETE, new WriteCondition(VersionType.EXTERNAL_GTE, 10L, null, null))))
                .isEqualTo(404);

        assertThat(sendWrite(withVersion(PUT, 15))).isEqualTo(410);
    }

    @Test
    void letsAnUnversionedIdStartAgainWithoutAVersion() {
        sendWrite(PUT);
        sendWrite(DERIVED_DELETE);

        assertThat(sendWrite(withVersion(PUT, 15))).isEqualTo(410);
        assertThat(sendWrite(PUT)).isEqualTo(201);
        assertThat(sendWrite(withVersion(PUT, 15))).isEqualTo(200);
    }

    @Test
    void keepsATombstoneWhoseVersionIsKnown() {
        sendWrite(withVersion(DELETE, 20));
        sendWrite(DERIVED_DELETE);

        assertThat(sendWrite(withVersion(PUT, 21))).isEqualTo(201);
    }

    private int sendWrite(WriteOperation operation) {
        return home.write(operation).getFirst().getHttpStatus();
    }

    private static WriteOperation withVersion(WriteOperation operation, long version) {
        return withCondition(operation, new WriteCondition(VersionType.EXTERNAL, version, null, null));
    }
}

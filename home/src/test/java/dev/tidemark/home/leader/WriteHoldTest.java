package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static dev.tidemark.home.leader.Writes.withCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.protocol.home.RecordLoadedExportRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteOperation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteHoldTest {
    private static final WriteOperation COUNTER_UPDATE = createUpdate("sold", "{'doc':{'views':1}}");

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private long backupSeqNo;

    @BeforeEach
    void restoreHome() {
        home.createIndex("items", "{'aliases':{'shop':{}}}");
        home.write(createIndexWrite("sold", "{'views':0}"));
        backupSeqNo = restoreCurrentState();
    }

    private long restoreCurrentState() {
        home.simulation.runFor(Duration.ofSeconds(1));
        AppliedState saved = home.getApplied();
        WriteHold hold = WriteHold.createForBackup(saved.catalog(), saved.seqNo());
        home.restoreState(new AppliedState(
                saved.position(), saved.seqNo(), saved.tick(), saved.catalog().withWriteHold(hold)));
        return saved.seqNo();
    }

    @Test
    void keepsAnUpdateFromOverridingAnExportedDelete() {
        assertRefused(COUNTER_UPDATE);

        assertThat(home.write(createExportedDelete()).getFirst().error()).isNull();
        assertRefused(COUNTER_UPDATE);
        assertThat(recordLoad("items", "items")).isNull();

        assertThat(home.write(COUNTER_UPDATE).getFirst().getHttpStatus()).isEqualTo(404);
    }

    @Test
    void admitsAMergeButDoesNotCountItAsARow() {
        home.write(createLoadedPut(5, WriteCondition.VersionType.EXTERNAL_GTE));
        assertThat(getWriteSeqNoBound()).isPositive();

        assertThat(home.write(createLoadedPut(6, WriteCondition.VersionType.EXTERNAL))
                        .getFirst()
                        .version())
                .isEqualTo(6);

        assertThat(getWriteSeqNoBound()).isZero();
    }

    private long getWriteSeqNoBound() {
        return home.getApplied().catalog().getIndex("items").changes().writeSeqNoBound();
    }

    private WriteOperation createLoadedPut(long version, WriteCondition.VersionType versionType) {
        return withCondition(
                createIndexWrite("sold", "{}"),
                new WriteCondition(versionType, version, null, null, Long.MAX_VALUE, true, ExternalVersion.NONE));
    }

    @Test
    void refusesEveryTypeOfWriteUnderEveryName() {
        home.createIndex("created", "{}");
        for (String name : List.of("items", "shop", "created", "missing")) {
            for (WriteOperation.Type type : WriteOperation.Type.values()) {
                assertRefused(new WriteOperation(type, name, "sold", new byte[0], null));
            }
        }
        assertRefused(createExportedDelete(), COUNTER_UPDATE);
        // Without allowRecreate, this condition needs only the role write.
        assertRefused(withCondition(createIndexWrite("sold", "{}"), createCondition(false)));
    }

    @Test
    void awaitsEveryIndexOfEveryExportedRegionAcrossLeaders() {
        WriteHold expected =
                new WriteHold(backupSeqNo, List.of("items"), List.of("second", "third"), false, backupSeqNo + 1);
        assertThat(recordLoad("items", "items", "second", "third")).isEqualTo(expected);
        home.changeLeader();
        assertThat(recordLoad("items", "items", "second", "third")).isEqualTo(expected);

        recordLoad("second", "items", "second");
        assertRefused(COUNTER_UPDATE);

        assertThat(recordLoad("third", "items", "second", "third")).isNull();
        home.changeLeader();
        assertThat(home.write(COUNTER_UPDATE).getFirst().getHttpStatus()).isEqualTo(200);
    }

    @Test
    void staysReleasedAfterALaterLoad() {
        home.call(new ReleaseWriteHoldRequest());

        assertThat(recordLoad("items", "items", "second")).isNull();
        assertThat(home.write(COUNTER_UPDATE).getFirst().getHttpStatus()).isEqualTo(200);
    }

    @Test
    void refusesTheExportOfAnEarlierRecovery() {
        home.call(new ReleaseWriteHoldRequest());
        restoreCurrentState();

        assertThatThrownBy(() -> recordLoad("items", "items"))
                .hasMessageContaining("lacks the writes after the backup");
        assertRefused(COUNTER_UPDATE);
    }

    @Test
    void awaitsEveryExportAgainAfterABackupFromWithinTheHold() {
        recordLoad("items", "items", "second");
        restoreCurrentState();

        assertThat(recordLoad("second", "items", "second"))
                .isEqualTo(new WriteHold(backupSeqNo, List.of("second"), List.of("items"), false, backupSeqNo + 1));
    }

    private @Nullable WriteHold recordLoad(String indexName, String... regionIndexNames) {
        var coverage = new ExportCoverage(List.of(), backupSeqNo + 1, null, null, null, true);
        return home.call(new RecordLoadedExportRequest(indexName, List.of(regionIndexNames), backupSeqNo, coverage))
                .catalog()
                .writeHold();
    }

    private WriteOperation createExportedDelete() {
        return new WriteOperation(WriteOperation.Type.DELETE, "items", "sold", new byte[0], createCondition(true));
    }

    private WriteCondition createCondition(boolean allowRecreate) {
        return new WriteCondition(WriteCondition.VersionType.INTERNAL, null, null, null, backupSeqNo, allowRecreate);
    }

    private void assertRefused(WriteOperation... operations) {
        assertThatThrownBy(() -> home.write(operations))
                .hasMessageContainingAll("tidemark load", "tidemark resume-writes")
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getStatus()).isEqualTo(429));
    }
}

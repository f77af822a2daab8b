package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Delete;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.DocumentRecord.Update;
import dev.tidemark.core.record.ExternalVersion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The position of each record at home is {@code FORK_SEQ_NO} plus its version, unless a test sets another. */
class DocumentHistoryTest {
    private static final long FORK_SEQ_NO = 100;
    private static final Put BASE = createPut(10, 1, "{'status':'open','views':0}");
    private static final Put SOLD = createPut(2, "{'status':'sold','views':0}");
    private static final Put VIEWED = createPut(2, "{'status':'open','views':1}");
    private static final Put VERSIONED_BASE =
            new Put(10, 1, "a", 10, createPut(10, "{'price':10,'title':'a'}").source());

    @Test
    void keepsAFieldThatHomeHasChangedBackBesideAnotherChange() {
        RowMerge merge = mergeRow(
                SOLD,
                createPut(2, "{'status':'reserved','views':0}"),
                createPut(3, "{'status':'open','views':0}"),
                createPut(4, "{'status':'open','views':1}"));

        assertThat(merge).isEqualTo(new RowMerge(null, "has other values of [status] at home"));
    }

    @Test
    void keepsADocumentThatHomeHasChangedBack() {
        assertThat(mergeRow(
                        SOLD,
                        createPut(2, "{'status':'reserved','views':0}"),
                        createPut(3, "{'status':'open','views':0}")))
                .isEqualTo(new RowMerge(null, "has other values of [status] at home"));
    }

    @Test
    void mergesADocumentThatHomeHasRewrittenWithoutAChange() {
        assertMerged(
                mergeRow(
                        SOLD, createPut(2, "{'status':'open','views':0}"), createPut(3, "{'status':'open','views':0}")),
                "{'status':'sold','views':0}");
    }

    @Test
    void mergesTheMemberOfAnObjectWhoseOtherMemberHomeHasChangedBack() {
        DocumentHistory history = new DocumentHistory(
                createPut(2, "{'o':{'a':2,'b':2}}"),
                createPut(10, 1, "{'o':{'a':1,'b':1}}"),
                FORK_SEQ_NO,
                FORK_SEQ_NO,
                true);

        RowMerge merge =
                replayWrites(history, createPut(2, "{'o':{'a':1,'b':3}}"), createPut(3, "{'o':{'a':1,'b':1}}"));

        assertThat(decodeSource(merge.write())).isEqualTo("{'o':{'a':2,'b':1}}");
        assertThat(merge.conflict()).isEqualTo("has other values of [o.b] at home");
    }

    @Test
    void mergesWithAnyNumberOfAttributeUpdatesIfIdsCanBeRecreated() {
        DocumentHistory history = new DocumentHistory(SOLD, BASE, FORK_SEQ_NO, FORK_SEQ_NO, false);
        history.addRecord(createUpdate(VIEWED));
        Put stored = createPut(3, "{'status':'open','views':2}");
        history.addRecord(createUpdate(stored));

        assertMerged(history.mergeRow(stored), "{'status':'sold','views':2}");
    }

    @Test
    void doesNotMergeIntoARecreatedDocument() {
        DocumentHistory history = new DocumentHistory(SOLD, BASE, FORK_SEQ_NO, FORK_SEQ_NO, false);

        RowMerge merge = replayWrites(
                history, new Delete(FORK_SEQ_NO + 2, 1, "a", 2), createPut(3, "{'status':'open','views':1}"));

        assertThat(merge.write()).isNull();
        assertThat(merge.conflict()).contains("deleted and created again");
    }

    @Test
    void doesNotUndoAWriteAfterAnEarlierLoad() {
        assertThat(mergeRow(SOLD, markAsLoaded(SOLD, 2), createPut(3, "{'status':'open','views':0}")))
                .isEqualTo(RowMerge.NONE);
        assertThat(mergeRow(
                        SOLD,
                        VIEWED,
                        markAsLoaded(mergeRow(SOLD, VIEWED).write(), 3),
                        createPut(4, "{'status':'open','views':1}")))
                .isEqualTo(RowMerge.NONE);
    }

    @Test
    void distinguishesTheLoadedRowFromAnEqualIncrementOfAClient() {
        assertThat(mergeRow(VIEWED, markAsLoaded(VIEWED, 2))).isEqualTo(RowMerge.NONE);
        assertThat(mergeRow(VIEWED, VIEWED).conflict()).contains("[views]", "lacks an increment");
    }

    @Test
    void namesEqualNumbersAgainAfterAPartialMerge() {
        Put row = createPut(3, "{'status':'sold','views':1}");
        RowMerge first = mergeRow(row, VIEWED);

        assertThat(first.conflict()).contains("[views]", "lacks an increment");
        assertThat(mergeRow(row, VIEWED, markAsLoaded(first.write(), 4)))
                .isEqualTo(new RowMerge(null, first.conflict()));
    }

    @Test
    void namesACounterThatBothHomesHaveCreated() {
        Put counter = createPut(1, "{'views':1}");

        RowMerge merge = replayWrites(new DocumentHistory(counter, null, FORK_SEQ_NO, FORK_SEQ_NO, true), counter);

        assertThat(merge.conflict()).contains("[views]", "lacks an increment");
    }

    @Test
    void namesOnlyTheEqualNumbersThatNoCommonVersionedWriteHasSet() {
        Put fed =
                new Put(FORK_SEQ_NO + 11, 1, "a", 11, "{\"status\":\"open\",\"views\":1,\"price\":3}".getBytes(UTF_8));

        assertThat(mergeRow(fed, fed)).isEqualTo(RowMerge.NONE);
        assertThat(mergeRow(fed, VIEWED, fed).conflict()).contains("numbers in [views]");
    }

    @Test
    void namesAnEqualIncrementBeforeDifferentExternalVersions() {
        byte[] source = "{\"status\":\"open\",\"views\":1,\"price\":3}".getBytes(UTF_8);
        Put row = new Put(FORK_SEQ_NO + 11, 1, "a", 11, source);
        Put later = new Put(FORK_SEQ_NO + 12, 1, "a", 12, source);

        assertThat(mergeRow(row, row, later)).isEqualTo(RowMerge.NONE);
        assertThat(mergeRow(row, later).conflict()).contains("numbers in [views, price]");
        assertThat(mergeRow(row, VIEWED, row, later).conflict()).contains("numbers in [views]");
    }

    @Test
    void namesAnEqualIncrementBeforeACommonVersionedWrite() {
        Put increment = new Put(FORK_SEQ_NO + 12, 1, "a", 12, VIEWED.source());
        Put common = new Put(
                FORK_SEQ_NO + 13,
                1,
                "a",
                13,
                createPut(13, "{'status':'open','views':1,'price':3}").source());

        assertThat(mergeRow(common, increment, common).conflict()).contains("numbers in [views]");
    }

    @Test
    void namesAFieldThatTheOldHomeMayHaveChangedBack() {
        RowMerge merge = mergeRow(createPut(3, "{'status':'open','views':0}"), SOLD);

        assertThat(merge.write()).isNull();
        assertThat(merge.conflict()).contains("[status]", "changed back");
    }

    @Test
    void namesAFieldThatPutsWithTheVersionOfTheBaseMayHaveChangedBack() {
        RowMerge merge = mergeVersionedRow(new Put(
                11, 1, "a", 10, createPut(10, "{'price':10,'title':'b'}").source()));

        assertThat(decodeSource(merge.write())).isEqualTo("{'price':20,'title':'b'}");
        assertThat(merge.conflict()).contains("[price]", "changed back");
    }

    /** Each row may follow a put with its external version and another price. */
    @ParameterizedTest
    @CsvSource({"10, 10:last_write", "11, 11:last_write", "11, 10:earlier_put"})
    void namesAFieldThatARepeatedVersionMayHaveChangedBack(long version, String externalVersion) {
        Put row = new Put(11, 1, "a", version, ExternalVersion.parseText(externalVersion), VERSIONED_BASE.source());

        assertThat(mergeVersionedRow(row).conflict()).contains("[price]", "changed back");
    }

    @Test
    void ignoresAVersionedRowAtThePositionOfTheBase() {
        assertThat(mergeVersionedRow(VERSIONED_BASE)).isEqualTo(RowMerge.NONE);
    }

    @Test
    void namesAFieldThatARepeatedFirstExternalVersionMayHaveChangedBack() {
        RowMerge merge = mergeRow(new Put(11, 1, "a", 2, SOLD.source()), VIEWED);

        assertThat(decodeSource(merge.write())).isEqualTo("{'status':'sold','views':1}");
        assertThat(merge.conflict()).contains("[views]", "changed back");
    }

    /** The base has the external version 10, and home has changed its price from 10 to 20 without a version. */
    private static RowMerge mergeVersionedRow(Put row) {
        Put stored = new Put(
                FORK_SEQ_NO + 11,
                1,
                "a",
                11,
                ExternalVersion.parseText("10:earlier_put"),
                createPut(11, "{'price':20,'title':'a'}").source());
        return replayWrites(new DocumentHistory(row, VERSIONED_BASE, FORK_SEQ_NO, FORK_SEQ_NO, true), stored);
    }

    @Test
    void mergesTheOtherFieldsOfARowWithSeveralWrites() {
        Put row = createPut(3, "{'status':'sold','views':0}");
        RowMerge first = mergeRow(row, VIEWED);

        assertThat(decodeSource(first.write())).isEqualTo("{'status':'sold','views':1}");
        assertThat(first.conflict()).contains("[views]", "changed back");
        assertThat(mergeRow(row, VIEWED, markAsLoaded(first.write(), 4)))
                .isEqualTo(new RowMerge(null, first.conflict()));
    }

    @Test
    void namesEqualNumbersAgainIfTheLogLacksTheWriteBeforeAMerge() {
        Put row = createPut(3, "{'status':'sold','views':1}");
        DocumentHistory merged = new DocumentHistory(row, BASE, FORK_SEQ_NO, FORK_SEQ_NO, true);
        merged.addGap(FORK_SEQ_NO, FORK_SEQ_NO + 2);
        DocumentHistory saved = new DocumentHistory(row, BASE, FORK_SEQ_NO, FORK_SEQ_NO, true);
        saved.addGap(FORK_SEQ_NO, FORK_SEQ_NO + 2);

        assertThat(replayWrites(merged, markAsLoaded(row, 4)).conflict()).contains("[views]", "lacks an increment");
        assertThat(replayWrites(saved, markAsLoaded(row, 3))).isEqualTo(RowMerge.NONE);
    }

    @Test
    void countsTheRowOfAnotherExportAsAChangeAtHome() {
        Put reserved = createPut(2, "{'status':'reserved','views':0}");

        assertThat(mergeRow(SOLD, markAsLoaded(reserved, 2)))
                .isEqualTo(new RowMerge(null, "has other values of [status] at home"));
    }

    @Test
    void mergesAcrossAGapOfTheLogOnlyIfNoVersionIsMissing() {
        DocumentHistory history = new DocumentHistory(SOLD, BASE, FORK_SEQ_NO, FORK_SEQ_NO, true);
        history.addGap(FORK_SEQ_NO, FORK_SEQ_NO + 50);

        assertMerged(history.mergeRow(VIEWED), "{'status':'sold','views':1}");
        assertThat(history.mergeRow(createPut(4, "{'status':'open','views':1}")))
                .isEqualTo(
                        new RowMerge(null, "has other values of [status] at home, whose log lacks some writes to it"));
    }

    @Test
    void takesTheBaseFromTheLogBeforeTheFork() {
        Put older = createPut(10, 0, "{'status':'open','views':7}");
        DocumentHistory history = new DocumentHistory(SOLD, null, 1, FORK_SEQ_NO, true);
        history.addGap(1, 5);
        history.addRecord(older);
        history.addRecord(new Update(
                20, 1, "a", 1, ExternalVersion.NONE, 10, AttributePatch.derivePatch(older.source(), BASE.source())));

        assertMerged(replayWrites(history, VIEWED), "{'status':'sold','views':1}");
    }

    @Test
    void namesARowIfTheLogHasAGapBetweenTheBackupAndTheFork() {
        for (Put row : List.of(SOLD, VIEWED)) {
            DocumentHistory history = new DocumentHistory(row, BASE, 20, FORK_SEQ_NO, true);
            history.addGap(20, 30);

            RowMerge merge = replayWrites(history, VIEWED);

            assertThat(merge.write()).isNull();
            assertThat(merge.conflict()).contains(row.equals(SOLD) ? "is unknown" : "lacks an increment");
            assertThat(history.lacksBase()).isTrue();
        }
    }

    private static RowMerge mergeRow(Put row, DocumentRecord... writes) {
        return replayWrites(new DocumentHistory(row, BASE, FORK_SEQ_NO, FORK_SEQ_NO, true), writes);
    }

    private static RowMerge replayWrites(DocumentHistory history, DocumentRecord... writes) {
        List.of(writes).forEach(history::addRecord);
        return history.mergeRow(writes[writes.length - 1]);
    }

    private static void assertMerged(RowMerge merge, String expectedSource) {
        assertThat(merge.conflict()).isNull();
        assertThat(decodeSource(merge.write())).isEqualTo(expectedSource);
    }

    private static String decodeSource(Put put) {
        return new String(put.source(), UTF_8).replace('"', '\'');
    }

    private static Put markAsLoaded(Put put, long version) {
        return new Put(FORK_SEQ_NO + version, 1, "a", version, put.externalVersion(), 0, put.source(), true);
    }

    private static Update createUpdate(Put put) {
        AttributePatch patch = AttributePatch.derivePatch(BASE.source(), put.source());
        return new Update(put.seqNo(), 1, "a", put.version(), ExternalVersion.NONE, BASE.seqNo(), patch);
    }

    private static Put createPut(long version, String source) {
        return createPut(FORK_SEQ_NO + version, version, source);
    }

    private static Put createPut(long seqNo, long version, String source) {
        return new Put(
                seqNo,
                1,
                "a",
                version,
                ExternalVersion.NONE,
                source.replace('\'', '"').getBytes(UTF_8));
    }
}

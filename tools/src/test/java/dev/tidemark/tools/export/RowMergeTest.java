package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Delete;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowMergeTest {
    private static final RowMerge UNCHANGED = new RowMerge(null, null);
    private static final HomeChanges NO_CHANGES = new HomeChanges(Set.of(), Set.of(), false, true);
    private static final Put BASE = createPut(1, "{'status':'open','views':0}");
    private static final Put SOLD = createPut(2, "{'status':'sold','views':0}");
    private static final Put VIEWED = createPut(3, "{'status':'open','views':2}");
    private static final Delete TOMBSTONE = new Delete(9, 1, "a", 2);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'a':1,'b':1}       | {'a':2,'b':1}       | {'a':1,'b':3}       | {'a':2,'b':3}             |
            {'a':1,'b':1}       | {'b':1,'c':1.50}    | {'a':1,'b':1e3}     | {'b':1e3,'c':1.50}        |
            {'a':1,'b':1}       | {'a':null,'b':1}    | {'a':1}             | {'a':null}                |
            {'o':{'a':1,'b':1}} | {'o':{'a':2,'b':1}} | {'o':{'a':1,'b':3}} | {'o':{'a':2,'b':3}}       |
            {}                  | {'o':{'a':1}}       | {'o':{'b':1}}       | {'o':{'b':1,'a':1}}       |
            {'a':'x'}           | {'a':'y'}           | {'a':'y','b':1}     |                           |
            {'a':1,'b':1}       | {'a':2,'b':2}       | {'a':1,'b':3}       | {'a':2,'b':3}             | other values of [b]
            {'a':1}             | {}                  | {'a':2}             |                           | other values of [a]
            {'a':[1]}           | {'a':[1,2]}         | {'a':[3,1]}         |                           | other values of [a]
            {'o':{'a':1}}       | {'o':{'a':2}}       | {}                  |                           | other values of [o]
            {'o':{'a':1}}       | {'o':{'a':2}}       | {'o':{'a':3}}       |                           | other values of [o.a]
            {}                  | {'o.a':2}           | {'o':{'a':3}}       |                           | other values of [o.a]
            {'p':{'lat':1,'lon':1}} | {'p':{'lat':2,'lon':1}} | {'p':{'lat':1,'lon':3}} |       | other values of [p]
            {'p':{'lat':1,'lon':1}} | {'p':{'lat':2,'lon':1}} | {'p':{'lat':2,'lon':1}} |       |
            {'p':{'lat':1,'lon':1}} | {'p':{'lat':2,'lon':1}} | {'p':{'lat':1,'lon':1},'b':1} | {'p':{'lat':2,'lon':1},'b':1} |
            {}                  | {'p':{'type':'Point','coordinates':[1,2]}} | {'p':{'lat':1,'lon':3}} | | other values of [p]
            {}                  | {'p':{'geohash':'u0'}} | {'p':{'type':'Point','coordinates':[1,2]}} | | other values of [p]
            {}                  | {'p':{'a':1}}       | {'p':{'lat':1,'lon':3}} |                       | other values of [p]
            {'n':0}             | {'n':1}             | {'n':1}             |                           | same numbers in [n]
            {'o':{'n':0}}       | {'o':{'n':1}}       | {'o':{'n':1}}       |                           | same numbers in [o.n]
            """)
    void mergesTheFieldsThatOnlyTheRowHasChanged(
            String base, String row, String home, @Nullable String expectedSource, @Nullable String expectedConflict) {
        RowMerge merge = mergeRow(createPut(1, base), createPut(2, row), createPut(2, home));

        assertThat(merge.write() == null ? null : new String(merge.write().source(), UTF_8).replace('"', '\''))
                .isEqualTo(expectedSource);
        if (expectedConflict == null) {
            assertThat(merge.conflict()).isNull();
        } else {
            assertThat(merge.conflict()).contains(expectedConflict);
        }
    }

    @Test
    void exceedsBothVersionsAndKeepsTheHigherExternalOne() {
        Put row = createVersionedPut(10, "{'status':'sold','views':0}");

        assertThat(RowMerge.mergeRow(BASE, row, VIEWED, NO_CHANGES, true).write())
                .extracting(
                        Put::seqNo, Put::version, put -> put.externalVersion().formatText())
                .containsExactly(VIEWED.seqNo(), 11L, "10:earlier_put");
        assertThat(RowMerge.mergeRow(BASE, SOLD, VIEWED, NO_CHANGES, true).write())
                .extracting(Put::version, Put::externalVersion)
                .containsExactly(4L, ExternalVersion.NONE);
    }

    @Test
    void ignoresARowThatTheRecoveryHasLoadedOrSuperseded() {
        assertThat(mergeRow(BASE, BASE, VIEWED)).isEqualTo(UNCHANGED);
        assertThat(mergeRow(BASE, BASE, TOMBSTONE)).isEqualTo(UNCHANGED);
        assertThat(mergeRow(SOLD, BASE, VIEWED)).isEqualTo(UNCHANGED);
        assertThat(mergeRow(TOMBSTONE, TOMBSTONE, VIEWED)).isEqualTo(UNCHANGED);
    }

    @Test
    void doesNotMixTwoExternalVersions() {
        Put first = createVersionedPut(10, "{'status':'reserved','views':0}");
        Put second = createVersionedPut(11, "{'status':'open','views':5}");

        assertThat(mergeRow(BASE, first, second))
                .isEqualTo(
                        new RowMerge(
                                null,
                                "has the external version 10 in this row, and 11 at home, so its changes of [status] are not saved"));
        assertThat(mergeRow(BASE, second, first).conflict()).contains("external version 11");
        assertThat(mergeRow(BASE, second, second)).isEqualTo(UNCHANGED);
    }

    @Test
    void doesNotMixAPutThatRepeatsTheVersionOfTheBaseWithALaterVersion() {
        Put base = createVersionedPut(10, "{'price':10,'status':'open'}");
        Put repeated = createVersionedPut(10, "{'price':15,'status':'open'}");
        Put later = createVersionedPut(12, "{'price':10,'status':'sold'}");

        assertThat(RowMerge.mergeRow(base, repeated, later, NO_CHANGES, true))
                .isEqualTo(
                        new RowMerge(
                                null,
                                "has the external version 10 in this row, and 12 at home, so its changes of [price] are not saved"));
        assertThat(RowMerge.mergeRow(base, later, repeated, NO_CHANGES, true))
                .isEqualTo(
                        new RowMerge(
                                null,
                                "has the external version 12 in this row, and 10 at home, so its changes of [status] are not saved"));
    }

    @Test
    void doesNotMixARepeatedVersionBeforeAnUnversionedWriteWithALaterVersion() {
        Put base = createVersionedPut(10, "{'price':10,'views':0}");
        Put row = new Put(
                111, 1, "a", 11, ExternalVersion.parseText("10:earlier_put"), encodeSource("{'price':15,'views':1}"));
        Put later = createVersionedPut(12, "{'price':10,'views':0}");

        assertThat(RowMerge.mergeRow(base, row, later, NO_CHANGES, true))
                .isEqualTo(
                        new RowMerge(
                                null,
                                "has the external version 10 in this row, and 12 at home, so its changes of [price, views] are not saved"));
    }

    @Test
    void keepsTheHigherExternalVersionOfAnIdThatBothHomesCreatedAlike() {
        Put fifth = createVersionedPut(5, "{'status':'reserved'}");
        Put seventh = createVersionedPut(7, "{'status':'reserved'}");

        assertThat(mergeRow(null, seventh, fifth))
                .extracting(
                        merge -> merge.write() == null
                                ? null
                                : merge.write().externalVersion().value(),
                        RowMerge::conflict)
                .containsExactly(7L, null);
        assertThat(mergeRow(null, fifth, seventh)).isEqualTo(UNCHANGED);
    }

    @Test
    void namesADeleteOrACreationThatConflicts() {
        assertThat(mergeRow(BASE, TOMBSTONE, VIEWED).conflict()).contains("deleted in this row");
        assertThat(mergeRow(BASE, SOLD, TOMBSTONE)).isEqualTo(new RowMerge(null, "is deleted at home"));
        assertThat(RowMerge.mergeRow(BASE, SOLD, TOMBSTONE, NO_CHANGES, true)).isEqualTo(UNCHANGED);
        assertThat(mergeRow(null, SOLD, VIEWED)).isEqualTo(new RowMerge(null, "was created by both homes"));
    }

    @Test
    void doesNotMergeWithADocumentThatMayBeRecreated() {
        HomeChanges recreation = new HomeChanges(Set.of(), Set.of(), true, true);
        Put relisted = createPut(3, "{'title':'sofa','status':'open','views':0}");
        Put versioned = createVersionedPut(10, "{'title':'sofa','status':'open','views':0}");

        assertThat(List.of(
                        RowMerge.mergeRow(BASE, SOLD, relisted, recreation, false),
                        RowMerge.mergeRow(
                                BASE, SOLD, relisted, new HomeChanges(Set.of(), Set.of(), false, false), false),
                        mergeRow(BASE, relisted, SOLD),
                        RowMerge.mergeRow(BASE, SOLD, versioned, recreation, false),
                        mergeRow(BASE, versioned, SOLD)))
                .allSatisfy(merge -> {
                    assertThat(merge.write()).isNull();
                    assertThat(merge.conflict()).contains("may have been deleted and created again");
                });
    }

    @Test
    void doesNotMergeARelistingWhoseDeleteHadAnEqualVersion() {
        Put bicycle = createVersionedPut(10, "{'title':'bicycle','status':'open'}");
        Put sofa = createVersionedPut(11, "{'title':'sofa','status':'open'}");
        Put sold = new Put(
                200,
                1,
                "a",
                11,
                ExternalVersion.parseText("10:earlier_put"),
                encodeSource("{'title':'bicycle','status':'sold'}"));

        assertThat(mergeRow(bicycle, sofa, sold))
                .extracting(RowMerge::write, merge -> merge.conflict().contains("deleted and created again"))
                .containsExactly(null, true);
    }

    @Test
    void namesALaterDeleteOfAnIdThatWasATombstoneInTheBase() {
        assertThat(mergeRow(TOMBSTONE, new Delete(0, 1, "a", 20), createVersionedPut(15, "{}"))
                        .conflict())
                .contains("deleted in this row");
    }

    private static RowMerge mergeRow(@Nullable DocumentRecord base, DocumentRecord row, DocumentRecord current) {
        return RowMerge.mergeRow(base, row, current, NO_CHANGES, false);
    }

    private static Put createPut(long version, String source) {
        return new Put(100 + version, 1, "a", version, ExternalVersion.NONE, encodeSource(source));
    }

    private static Put createVersionedPut(long version, String source) {
        return new Put(100 + version, 1, "a", version, encodeSource(source));
    }

    private static byte[] encodeSource(String source) {
        return source.replace('\'', '"').getBytes(UTF_8);
    }
}

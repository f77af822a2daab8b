package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Delete;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowMergeTest {
    private static final RowMerge UNCHANGED = new RowMerge(null, null);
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

        assertThat(RowMerge.mergeRow(BASE, row, VIEWED, false, true).write())
                .extracting(
                        Put::seqNo, Put::version, put -> put.externalVersion().formatText())
                .containsExactly(VIEWED.seqNo(), 11L, "10:earlier_put");
        assertThat(RowMerge.mergeRow(BASE, SOLD, VIEWED, false, true).write())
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
    void doesNotUndoAWriteAfterAnEarlierLoad() {
        RowMerge afterRelisting = RowMerge.mergeRow(BASE, SOLD, VIEWED, true, true);

        assertThat(afterRelisting.write()).isNull();
        assertThat(afterRelisting.conflict()).contains("[status]", "earlier load");
        assertThat(RowMerge.mergeRow(BASE, VIEWED, VIEWED, true, true)).isEqualTo(UNCHANGED);
    }

    @Test
    void doesNotMixTwoExternalVersions() {
        Put first = createVersionedPut(10, "{'status':'reserved','views':0}");
        Put second = createVersionedPut(11, "{'status':'open','views':5}");

        assertThat(mergeRow(BASE, first, second))
                .isEqualTo(new RowMerge(null, "has the external version 10 in this row, and 11 at home"));
        assertThat(mergeRow(BASE, second, first).conflict()).contains("external version 11");
        assertThat(mergeRow(BASE, second, second)).isEqualTo(UNCHANGED);
    }

    @Test
    void namesADeleteOrACreationThatConflicts() {
        assertThat(mergeRow(BASE, TOMBSTONE, VIEWED).conflict()).contains("deleted in this row");
        assertThat(mergeRow(BASE, SOLD, TOMBSTONE)).isEqualTo(new RowMerge(null, "is deleted at home"));
        assertThat(RowMerge.mergeRow(BASE, SOLD, TOMBSTONE, false, true)).isEqualTo(UNCHANGED);
        assertThat(mergeRow(null, SOLD, VIEWED)).isEqualTo(new RowMerge(null, "was created by both homes"));
    }

    @Test
    void doesNotMergeWithADocumentThatMayBeRecreated() {
        Put relisted = createPut(3, "{'title':'sofa','status':'open','views':0}");
        Put versioned = createVersionedPut(10, "{'title':'sofa','status':'open','views':0}");

        assertThat(List.of(
                        mergeRow(BASE, SOLD, relisted),
                        mergeRow(BASE, relisted, SOLD),
                        mergeRow(BASE, SOLD, versioned),
                        mergeRow(BASE, versioned, SOLD)))
                .allSatisfy(merge -> {
                    assertThat(merge.write()).isNull();
                    assertThat(merge.conflict()).contains("may have been deleted and created again");
                });
    }

    @Test
    void mergesWithAnyNumberOfAttributeUpdatesOfTheBase() {
        Put updated = new Put(200, 1, "a", 50, ExternalVersion.NONE, BASE.contentSeqNo(), VIEWED.source());

        assertThat(mergeRow(BASE, SOLD, updated))
                .extracting(RowMerge::conflict, merge -> merge.write().source())
                .containsExactly(null, encodeSource("{'status':'sold','views':2}"));
    }

    @Test
    void namesEqualNumbersAgainAfterAPartialMerge() {
        Put row = createPut(3, "{'status':'sold','views':2}");
        RowMerge first = RowMerge.mergeRow(BASE, row, VIEWED, false, true);
        RowMerge second = RowMerge.mergeRow(BASE, row, first.write(), true, true);

        assertThat(first.conflict()).contains("[views]", "lacks an increment");
        assertThat(second.write()).isNull();
        assertThat(second.conflict()).contains("[views]", "earlier load", "increment");
    }

    @Test
    void keepsADocumentThatHomeHasChangedBack() {
        RowMerge merge = RowMerge.mergeRow(BASE, SOLD, createPut(3, "{'status':'open','views':0}"), false, true);

        assertThat(merge.write()).isNull();
        assertThat(merge.conflict()).contains("[status]", "changed back");
    }

    /** An expected failure: no record has the fields that a write has changed. Once it passes, keep only the inner assertion. */
    @Test
    void keepsAFieldThatHomeHasChangedBackBesideAnotherChange() {
        // Versions 2 to 4: reserved, open again, and one view.
        RowMerge merge = RowMerge.mergeRow(BASE, SOLD, createPut(4, "{'status':'open','views':1}"), false, true);

        assertThatThrownBy(() -> assertThat(merge.conflict()).contains("[status]"))
                .isInstanceOf(AssertionError.class);
    }

    private static RowMerge mergeRow(@Nullable DocumentRecord base, DocumentRecord row, DocumentRecord current) {
        return RowMerge.mergeRow(base, row, current, false, false);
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

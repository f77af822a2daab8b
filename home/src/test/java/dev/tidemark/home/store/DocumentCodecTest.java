package dev.tidemark.home.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.NotEmpty;

class DocumentCodecTest {
    @Property
    void sortsKeyBetweenTheBoundsOfItsHashAndIndex(
            @ForAll @LongRange(min = 1, max = 1L << 62) long indexId, @ForAll @NotEmpty String id) {
        byte[] key = new DocumentKey(indexId, id).encodeKey();
        long hash = HashRange.hashId(id);

        assertThat(DocumentKey.decodeId(key)).isEqualTo(id);
        assertThat(DocumentKey.decodeHash(key)).isEqualTo(hash);
        assertThat(Arrays.asList(
                        DocumentKey.encodeBound(indexId - 1, HashRange.HASH_COUNT),
                        DocumentKey.encodeBound(indexId, hash),
                        key,
                        DocumentKey.encodeBound(indexId, hash + 1),
                        DocumentKey.encodeBound(indexId, HashRange.HASH_COUNT)))
                .isSortedAccordingTo(Arrays::compareUnsigned);
    }

    /** Each edit replaces a range; a delta must restore the result from the last source that had none. */
    @Property(tries = 200)
    void restoresSourceFromItsBaseAfterAnyEdits(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] source = new byte[300];
        byte[] baseValue = SourceCodec.PLAIN.encodeValue(1, source);
        DocumentRecord.Put base = new DocumentRecord.Put(1, 1, "id", 1, source);
        int center = random.nextInt(source.length);
        for (long seqNo = 2; seqNo < 50; seqNo++) {
            int start = Math.clamp(center + random.nextInt(-40, 40), 0, source.length);
            int end = Math.min(start + random.nextInt(10), source.length);
            ByteArrayOutputStream edited = new ByteArrayOutputStream();
            edited.write(source, 0, start);
            random.ints(random.nextInt(10), 0, 2).forEach(edited::write);
            edited.write(source, end, source.length - end);
            source = edited.toByteArray();
            SourceDelta delta = LegacyDeltas.findDelta(base, source);
            base = delta == null ? new DocumentRecord.Put(seqNo, 1, "id", 1, source) : base;
            baseValue = delta == null ? SourceCodec.PLAIN.encodeValue(seqNo, source) : baseValue;
            MetadataRow row = MetadataRow.decodeValue(
                    MetadataRow.ofRecord(new DocumentRecord.Put(seqNo, 1, "id", Long.MAX_VALUE - seqNo, source), delta)
                            .encodeValue());
            DocumentState state = row.toState(row.restoreSource(baseValue, SourceCodec.PLAIN));

            assertThat(state.source()).isEqualTo(source);
            assertThat(List.of(state.seqNo(), state.version())).containsExactly(seqNo, Long.MAX_VALUE - seqNo);
            assertThat(row.restoreSource(SourceCodec.PLAIN.encodeValue(seqNo + 1, source), SourceCodec.PLAIN))
                    .isNull();
        }
    }
}

package dev.tidemark.home.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.HashRange;
import java.util.Arrays;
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

    @Property(tries = 200)
    void decodesValueWithAndWithoutSource(
            @ForAll boolean live, @ForAll long seqNo, @ForAll long version, @ForAll @NotEmpty byte[] source) {
        DocumentState.Kind kind = live ? DocumentState.Kind.LIVE : DocumentState.Kind.DELETED;
        DocumentState state = new DocumentState(kind, seqNo, version, live ? source : null);

        assertThat(DocumentState.decodeValue(state.encodeValue(true)))
                .usingRecursiveComparison()
                .isEqualTo(state);
        assertThat(DocumentState.decodeValue(state.encodeValue(false)))
                .isEqualTo(new DocumentState(kind, seqNo, version, null));
    }
}

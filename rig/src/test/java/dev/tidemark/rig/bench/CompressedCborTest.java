package dev.tidemark.rig.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class CompressedCborTest {
    @Property(tries = 200)
    void returnsTheEncodedValueOrNamesTheOrigin(
            @ForAll @Size(max = 20) long[] value, @ForAll @IntRange(max = 999) int offset, @ForAll boolean truncated)
            throws IOException {
        byte[] bytes = CompressedCbor.encodeValue(value);
        assertThat(CompressedCbor.decodeValue(bytes, long[].class, "state.bin")).isEqualTo(value);

        byte[] damaged = truncated ? Arrays.copyOf(bytes, offset % bytes.length) : bytes;
        if (!truncated) {
            damaged[offset % bytes.length] ^= 1;
        }
        try {
            assertThat(CompressedCbor.decodeValue(damaged, long[].class, "state.bin"))
                    .isEqualTo(value);
        } catch (IOException e) {
            assertThat(e).hasMessageStartingWith("state.bin");
        }
    }
}

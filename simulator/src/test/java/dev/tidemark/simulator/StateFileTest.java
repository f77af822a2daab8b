package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.runtime.StateFile;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class StateFileTest {
    record State(long seqNo, List<String> names) {}

    @Property(tries = 200)
    void readsTheLastValueWritten(@ForAll long seqNo, @ForAll @Size(max = 5) List<String> names) {
        StateFile<State> file = createFile();
        assertThat(file.readValue()).isEmpty();
        file.writeValue(new State(1, List.of("previous")));
        file.writeValue(new State(seqNo, names));

        assertThat(file.readValue()).contains(new State(seqNo, names));
    }

    @Property(tries = 20)
    void namesTheFileForEveryFlippedBitAndEveryPrefix(@ForAll long seqNo, @ForAll @StringLength(max = 8) String name) {
        StateFile<State> file = createFile();
        file.writeValue(new State(seqNo, List.of(name)));
        byte[] bytes = file.disk().readFile(file.name()).orElseThrow();
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
            byte[] flipped = bytes.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertCorrupt(file, flipped);
            assertCorrupt(file, Arrays.copyOf(bytes, bit / Byte.SIZE));
        }
    }

    @Property(tries = 100)
    void rejectsZeroedFile(@ForAll @IntRange(max = 4_096) int length) {
        assertCorrupt(createFile(), new byte[length]);
    }

    @Property(tries = 20)
    void namesBothFormatVersions(@ForAll @IntRange(min = 2) int version) {
        StateFile<State> file = createFile();
        new StateFile<>(file.disk(), file.name(), version, State.class).writeValue(new State(1, List.of()));

        assertThatIllegalStateException()
                .isThrownBy(file::readValue)
                .withMessageContaining("format version " + version + ", expected 1");
    }

    private static StateFile<State> createFile() {
        return new StateFile<>(new SimulatedDisk(), "state", 1, State.class);
    }

    private static void assertCorrupt(StateFile<State> file, byte[] contents) {
        file.disk().replaceFile(file.name(), contents);
        assertThatThrownBy(file::readValue)
                .isInstanceOf(StateFile.CorruptFileException.class)
                .hasMessageContaining(file.disk().describeFile(file.name()));
    }
}

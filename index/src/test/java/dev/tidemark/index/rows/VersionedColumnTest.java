package dev.tidemark.index.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionedColumnTest {
    @SuppressWarnings("ArrayRecordComponent")
    private record ExpectedVersion(ColumnVersion version, long[] values) {
        void checkReads(Random random) {
            int start = random.nextInt(values.length);
            long[] range = new long[random.nextInt(values.length - start + 1)];
            version.readRange(start, range.length, range);
            assertThat(range).isEqualTo(Arrays.copyOfRange(values, start, start + range.length));

            int[] indexes = random.ints(random.nextInt(300), 0, values.length).toArray();
            long[] gathered = new long[indexes.length];
            version.readValues(indexes, indexes.length, gathered);
            assertThat(gathered)
                    .isEqualTo(Arrays.stream(indexes)
                            .mapToLong(index -> values[index])
                            .toArray());
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 8", "70, 4", "3000, 8", "20000, 4"})
    void keepsEveryVersionExact(int length, int valueBytes) {
        Random random = new Random(length);
        VersionedColumn column = new VersionedColumn(length, valueBytes, Arena.ofAuto());
        long[] model = new long[length];
        List<ExpectedVersion> versions = new ArrayList<>();
        for (int tick = 0; tick < 300; tick++) {
            int indexBound = random.nextBoolean() ? length : Math.min(length, 100);
            for (int remainingCount = random.nextInt(1 << random.nextInt(9)); remainingCount > 0; remainingCount--) {
                int index = random.nextInt(remainingCount == 1 ? length : indexBound);
                model[index] = random.nextLong() >>> (Long.SIZE - Byte.SIZE * valueBytes);
                column.setValue(index, model[index]);
                assertThat(column.getValue(index)).isEqualTo(model[index]);
            }
            versions.add(new ExpectedVersion(column.publishVersion(), model.clone()));
            versions.get(random.nextInt(versions.size())).checkReads(random);
        }
        versions.forEach(version -> version.checkReads(random));
    }

    @Test
    void hidesWritesThatOverlapARead() {
        long[] model = new long[4096];
        VersionedColumn column = new VersionedColumn(model.length, Long.BYTES, Arena.ofAuto());
        AtomicReference<ExpectedVersion> newest =
                new AtomicReference<>(new ExpectedVersion(column.publishVersion(), model.clone()));
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            Random random = new Random(1);
            for (int tick = 0; tick < 20_000; tick++) {
                for (int index : random.ints(50, 0, model.length).toArray()) {
                    model[index] = random.nextLong();
                    column.setValue(index, model[index]);
                }
                newest.set(new ExpectedVersion(column.publishVersion(), model.clone()));
            }
        });
        Random random = new Random(2);
        do {
            newest.get().checkReads(random);
        } while (!writer.isDone());
        writer.join();
    }
}

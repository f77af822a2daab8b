package dev.tidemark.index.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class TermTableTest {
    @Test
    void holdsTheTermsOfTheLargestDocumentInUnder64MebibytesAndGrowsBeyondThem() {
        ArrayAllocator allocator = new ArrayAllocator();
        TermTable table = new TermTable(allocator);
        IntFunction<BytesRef> createTerm = termId -> new BytesRef(Integer.toString(termId, Character.MAX_RADIX));

        IntStream.range(0, 2_000_000).mapToObj(createTerm).forEach(table::addTerm);
        assertThat(allocator.getAllocatedBytes()).isLessThan(64 << 20);
        IntStream.range(2_000_000, 2_100_000).mapToObj(createTerm).forEach(table::addTerm);

        assertThat(IntStream.range(0, 2_100_000).filter(termId -> table.findTermId(createTerm.apply(termId)) != termId))
                .isEmpty();
    }

    /** Zero bytes equal the padding of a slot, and the lengths surround those at which a term stops being inline. */
    @Test
    void numbersTermsThatDifferInOneByteOrOnlyInLength() {
        Random random = new Random(1);
        TermTable table = new TermTable(new ArrayAllocator());
        Map<BytesRef, Integer> expectedIds = new HashMap<>();
        for (int i = 0; i < 20_000; i++) {
            byte[] bytes = new byte[random.nextInt(1, 24)];
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(-3, 3);
            BytesRef term = new BytesRef(bytes, 1, random.nextInt(bytes.length));
            TermTable.View earlierView = table.createView();
            int earlierId = expectedIds.getOrDefault(term, TermTable.ABSENT);
            assertThat(table.addTerm(term))
                    .isEqualTo(expectedIds.computeIfAbsent(term, _ -> expectedIds.size()))
                    .isEqualTo(table.findTermId(term));
            assertThat(earlierView.findTermId(term)).isEqualTo(earlierId);
        }
    }
}

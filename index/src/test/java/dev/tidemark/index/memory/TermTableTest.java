package dev.tidemark.index.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class TermTableTest {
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

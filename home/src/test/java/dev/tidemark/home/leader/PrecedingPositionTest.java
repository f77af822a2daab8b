package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.History;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PrecedingPositionTest {
    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @Test
    void executesALaterPartOnlyInAHistoryThatHasTheEarlierOne() {
        home.createIndex(INDEX_NAME, "{}");
        var first = home.call(new WriteRequest(List.of(Writes.createIndexWrite("a", "{}"))));
        long seqNo = first.results().getFirst().seqNo();
        long epochId = first.timestamp().epochId();
        WriteRequest laterPart = new WriteRequest(List.of(Writes.createIndexWrite("b", "{}")));

        assertThatThrownBy(() -> home.call(laterPart.withPrecedingPosition(new History.Position(seqNo, epochId + 1))))
                .hasMessageContaining("home has lost an earlier write");
        assertThat(home.call(laterPart.withPrecedingPosition(new History.Position(seqNo, epochId)))
                        .results())
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(201);
    }
}

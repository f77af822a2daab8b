package dev.tidemark.home.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerAppenderTest {
    @ParameterizedTest
    @CsvSource({"5, 6, true", ", 0, true", "20, , true", ", , true", "20, 6, false", "5, 21, false", ", 6, false"})
    void sendsOnlyEntriesThatFollowThePreviousEntry(Long previousIndex, Long firstIndex, boolean expectedConsecutive) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder();
        if (previousIndex != null) {
            request.setPreviousLog(TermIndexProto.newBuilder().setTerm(1).setIndex(previousIndex));
        }
        if (firstIndex != null) {
            request.addEntries(LogEntryProto.newBuilder().setTerm(1).setIndex(firstIndex));
        }

        assertThat(FollowerAppender.isConsecutive(request.build())).isEqualTo(expectedConsecutive);
    }
}

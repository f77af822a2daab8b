package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerAppenderTest {
    @ParameterizedTest
    @CsvSource({
        "5, 6, 6, true",
        ", 0, 0, true",
        "20, , 6, true",
        ", , 6, true",
        "20, 6, 6, false",
        "5, 21, 21, false",
        ", 6, 6, false",
        "5, 6, 21, false"
    })
    void sendsOnlyEntriesThatFollowThePreviousEntry(
            Long previousIndex, Long firstIndex, long nextIndex, boolean expectedConsecutive) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder();
        if (previousIndex != null) {
            request.setPreviousLog(TermIndexProto.newBuilder().setTerm(1).setIndex(previousIndex));
        }
        if (firstIndex != null) {
            request.addEntries(LogEntryProto.newBuilder().setTerm(1).setIndex(firstIndex));
        }

        assertThat(FollowerAppender.isConsecutive(request.build(), nextIndex)).isEqualTo(expectedConsecutive);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 6", "8, 2, 7", "100, 3, 8"})
    void commitsNoEntryThatAShortenedRequestOmits(int maxBytes, int expectedCount, long expectedCommitIndex) {
        AppendEntriesRequestProto.Builder request =
                AppendEntriesRequestProto.newBuilder().setLeaderCommit(8);
        LongStream.rangeClosed(6, 8)
                .forEach(index ->
                        request.addEntries(LogEntryProto.newBuilder().setTerm(1).setIndex(index)));

        AppendEntriesRequestProto limited = FollowerAppender.limitSize(request.build(), maxBytes);

        assertThat(limited.getEntriesCount()).isEqualTo(expectedCount);
        assertThat(limited.getLeaderCommit()).isEqualTo(expectedCommitIndex);
    }
}

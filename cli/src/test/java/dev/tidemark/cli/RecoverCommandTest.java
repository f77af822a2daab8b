package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.home.CheckWriteHoldRequest.Result;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoverCommandTest {
    @Test
    void namesAStepThatWorksIfNoRegionCanExport() {
        assertThat(RecoverCommand.describeNextSteps(new Result(List.of(), Map.of("us", 9L), "eu"), false))
                .contains(
                        "a gateway in [us]", "'reseed --discard-region-data' and then 'resume-writes --skip-exports'");
        assertThat(RecoverCommand.describeNextSteps(new Result(List.of(), Map.of("us", 9L), "us"), false))
                .contains("'reseed --discard-region-data'")
                .doesNotContain("--url", "--allow-missing-writes");
        assertThat(RecoverCommand.describeNextSteps(new Result(List.of(), Map.of("us", 9L), "eu"), true))
                .endsWith("--allow-missing-writes");
    }
}

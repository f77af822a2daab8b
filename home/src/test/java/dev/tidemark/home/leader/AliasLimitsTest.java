package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.home.UpdateAliasesRequest;
import dev.tidemark.protocol.home.UpdateAliasesRequest.Action;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AliasLimitsTest {
    @Test
    void refusesALargeRequestBeforeItIsEncoded() {
        assertThatThrownBy(
                        () -> UpdateAliasesRequest.checkLimits(Collections.nCopies(1025, new Action(false, "i", "a"))))
                .hasMessageContaining("1025 alias actions");
        assertThatThrownBy(() -> UpdateAliasesRequest.checkLimits(List.of(new Action(false, "i".repeat(256), "a"))))
                .hasMessageContaining("more than 255");
    }
}

package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.WaitPolicy.Decision;
import dev.tidemark.channel.readpoint.WaitPolicy.RegionMode;
import dev.tidemark.channel.readpoint.WaitPolicy.ReplicaCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The documented table has one row per condition, whose last cells are the region's modes in their declared order. */
class WaitPolicyTest {
    private static final Path DOCUMENT = Path.of("../docs/architecture.md");
    private static final Pattern TIMEOUT_CELL = Pattern.compile("Awaited for (\\d+) s");

    @ParameterizedTest
    @EnumSource
    void matchesTheDocumentedTable(ReplicaCondition condition) throws IOException {
        List<String> cells = readDecisionCells(condition);
        for (RegionMode mode : RegionMode.values()) {
            String cell = cells.get(List.of(RegionMode.values()).indexOf(mode));
            Matcher matcher = TIMEOUT_CELL.matcher(cell);
            if (matcher.matches()) {
                Duration timeout = Duration.ofSeconds(Long.parseLong(matcher.group(1)));
                assertDecision(Decision.AWAIT, condition, mode, Duration.ZERO, timeout.minusNanos(1));
                assertDecision(parseDecision(cells.getFirst()), condition, mode, timeout, Duration.ofDays(1));
            } else {
                assertDecision(parseDecision(cell), condition, mode, Duration.ZERO, Duration.ofDays(1));
            }
        }
    }

    private static void assertDecision(
            Decision expected, ReplicaCondition condition, RegionMode mode, Duration... ages) {
        for (Duration age : ages) {
            assertThat(WaitPolicy.decideWait(condition, age, mode))
                    .as("%s for %s in mode %s", condition, age, mode)
                    .isEqualTo(expected);
        }
    }

    private static List<String> readDecisionCells(ReplicaCondition condition) throws IOException {
        List<String> rows = Files.readAllLines(DOCUMENT).stream()
                .filter(line -> line.startsWith("| `" + condition + "` |"))
                .toList();
        assertThat(rows).as("rows of %s in %s", condition, DOCUMENT).hasSize(1);
        List<String> cells = List.of(rows.getFirst().split(" *\\| *"));
        return cells.subList(cells.size() - RegionMode.values().length, cells.size());
    }

    private static Decision parseDecision(String cell) {
        return switch (cell) {
            case "Awaited" -> Decision.AWAIT;
            case "Passed only for another index" -> Decision.PASS_FOR_ANOTHER_INDEX;
            case "Passed" -> Decision.PASS;
            default -> throw new AssertionError("unknown decision [" + cell + "] in " + DOCUMENT);
        };
    }
}

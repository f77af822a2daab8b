package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class LogFormatTest {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogFormatTest.class);
    private static final String FORGED_EVENT = "2030-01-01T00:00:00.000Z INFO  [main] Node: Stopped";
    private static final String CLIENT_TEXT =
            "id\n" + FORGED_EVENT + "\r" + FORGED_EVENT + "\u2028" + FORGED_EVENT + "\u0085\u001b[2J\u202e";

    @Test
    void keepsAMessageOnOneLine() {
        assertThat(captureLines(() -> LOGGER.warn("Rejected [{}]", CLIENT_TEXT)))
                .singleElement()
                .asString()
                .matches("\\d{4}-\\S+Z WARN .* LogFormatTest: Rejected \\[id 2030-\\p{Print}+");
    }

    @Test
    void indentsEveryLineOfAnException() {
        Exception failure = new IllegalStateException(CLIENT_TEXT, new IllegalArgumentException(CLIENT_TEXT));

        List<String> lines = captureLines(() -> LOGGER.error("Failed", failure));

        assertThat(lines.getFirst()).endsWith("LogFormatTest: Failed");
        assertThat(lines.subList(1, lines.size()))
                .allMatch(line -> line.matches(" {4}\\p{Print}*"))
                .containsOnlyOnce("    java.lang.IllegalStateException: id")
                .anyMatch(line -> line.contains("at dev.tidemark.cli.LogFormatTest"));
    }

    private static List<String> captureLines(Runnable action) {
        PrintStream standardError = System.err;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        System.setErr(new PrintStream(output, true, StandardCharsets.UTF_8));
        try {
            action.run();
        } finally {
            System.setErr(standardError);
        }
        return List.of(output.toString(StandardCharsets.UTF_8).split("\\R"));
    }
}

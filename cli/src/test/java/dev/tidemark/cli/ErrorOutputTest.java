package dev.tidemark.cli;

import static dev.tidemark.cli.ToolCommandsIT.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The errors of commands that fail before their first request. */
class ErrorOutputTest {
    private static final String CONTROL_TEXT = "\033[2J\007\n2 saved";

    @Test
    void escapesControlCharactersOfTheInput(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("rows.csv"),
                "id,\"%s\",\"%s\"\n1,2,3\n".formatted("a" + CONTROL_TEXT, "a" + CONTROL_TEXT));
        String command = "load --index items --url http://127.0.0.1:1";
        assertThat(runCommand(1, command, file.toString())).contains("a?[2J?\n  2 saved");
        assertThat(runCommand(2, command, "--shards=" + CONTROL_TEXT, file.toString()))
                .contains("?[2J?\n  2 saved");
    }

    @ParameterizedTest
    @CsvSource({
        "1, https://user:SECRET@127.0.0.1:1",
        "1, user:SECRET@127.0.0.1:1",
        "1, http://127.0.0.1:1/?api_key=SECRET",
        "1, http://127.0.0.1:1#SECRET",
        "1, localhost:1?api_key=SECRET",
        "2, https://user:SECRET^@127.0.0.1:1"
    })
    void omitsTheKeyOfARefusedUrl(int expectedExitCode, String url) {
        assertThat(runCommand(expectedExitCode, "status --url " + url))
                .contains("expected a URL")
                .doesNotContain("SECRET");
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '`', textBlock = """
            status --url http://127.0.0.1:1 --api-key SECRET, Unknown option: '--api-key'
            status --url http://127.0.0.1:1 --api-key=SECRET, Unknown option: '--api-key'
            status --url http://127.0.0.1:1 -kSECRET, Unknown option
            status --url http://127.0.0.1:1 https://user:SECRET@127.0.0.1:1, Unexpected argument
            status --urll https://user:SECRET@127.0.0.1:1, --url
            stauts --url https://user:SECRET@127.0.0.1:1, Unexpected argument: 'stauts'
            """)
    void omitsTheValuesOfUnmatchedArguments(String command, String expectedMessage) {
        assertThat(runCommand(2, command)).contains(expectedMessage).doesNotContain("SECRET");
    }
}

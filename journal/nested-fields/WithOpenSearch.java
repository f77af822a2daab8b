import dev.tidemark.rig.local.OpenSearchProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs a command with the URL of a new OpenSearch as its last argument. */
class WithOpenSearch {
    public static void main(String[] arguments) throws Exception {
        Path home = Path.of(System.getenv("TIDEMARK_OPENSEARCH_HOME"));
        try (var server = new OpenSearchProcess(home, Path.of("opensearch.log"), Map.of(), List.of("-Xms4g", "-Xmx4g"))) {
            List<String> command = new ArrayList<>(List.of(arguments));
            command.add(server.awaitAddress().toString());
            new ProcessBuilder(command).inheritIO().start().waitFor();
        }
    }
}

package dev.tidemark.cli;

import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "resume-writes", description = "Lets a restored home accept writes before every export is loaded.")
final class ResumeWritesCommand implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(
            names = "--skip-exports",
            required = true,
            description =
                    "Confirms that new writes win over the writes and deletes of every export that is not loaded yet.")
    boolean confirmed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!confirmed) {
            throw new IllegalArgumentException("expected --skip-exports without the value [false]");
        }
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            JsonNode result = target.executeWithRetries(
                            RestRequest.create("POST", "/_write_hold/_release"), RETRY_TIMEOUT)
                    .requireJson();
            reportRelease(target, result, spec.commandLine().getOut());
        }
        return ExitCode.OK;
    }

    /** Prints home's {@code result} of a request that ends the hold, and waits for the re-seed that it has begun. */
    static void reportRelease(RestTarget target, JsonNode result, PrintWriter output)
            throws IOException, InterruptedException {
        output.println(result.required("released").asBoolean() ? "home accepts writes again" : "home holds no writes");
        ReseedCommand.awaitDeferredReseed(target, result.path("reseed_seq_no").asLong(0), output);
    }
}

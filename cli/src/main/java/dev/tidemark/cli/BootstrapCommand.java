package dev.tidemark.cli;

import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "bootstrap",
        description = {
            "Starts the home log of a new cluster, whose log nodes are running and empty.",
            "Run it once, and never from a start script: after a loss of the log nodes' disks, it abandons the saved writes."
        })
final class BootstrapCommand implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Override
    public Integer call() throws IOException {
        try (RestClient client = gateway.createClient()) {
            gateway.openTarget(client)
                    .executeWithRetries(RestRequest.create("POST", "/_bootstrap"), RETRY_TIMEOUT)
                    .requireJson();
        }
        spec.commandLine().getOut().println("bootstrapped the cluster");
        return ExitCode.OK;
    }
}

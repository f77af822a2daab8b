package dev.tidemark.cli;

import dev.tidemark.tools.client.CredentialOptions;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestTarget;
import java.net.URI;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command reaches a gateway. */
final class UrlOption {
    @Option(names = "--url", required = true, paramLabel = "URL", description = "A gateway of any region.")
    URI url;

    @Mixin
    CredentialOptions credentialOptions;

    RestClient createClient() {
        return new RestClient(1, credentialOptions.loadCredentials());
    }

    RestTarget openTarget(RestClient client) {
        return client.openTarget(url);
    }
}

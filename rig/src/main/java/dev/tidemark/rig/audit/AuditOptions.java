package dev.tidemark.rig.audit;

import dev.tidemark.rig.local.LocalClusterOptions;
import dev.tidemark.tools.client.CredentialOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** The options of {@code tidemark audit}, as a picocli mixin. */
public final class AuditOptions {
    @Option(names = "--dir", paramLabel = "DIR", description = "Injects faults into this running local cluster.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "Records through these gateways, and injects no faults. Repeatable.")
    List<URI> urls = new ArrayList<>();

    @Option(names = "--endpoints", paramLabel = "FILE", description = "Like --url, for the gateways of endpoints.json.")
    @Nullable
    Path endpointsFile;

    @Mixin
    CredentialOptions credentialOptions = new CredentialOptions();

    @Option(names = "--check", paramLabel = "FILE", description = "Checks a saved history, and uses no cluster.")
    @Nullable
    Path historyFile;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Where the history and the logs go (default: a new temporary directory).")
    @Nullable
    Path outputDirectory;

    @Option(names = "--seed", paramLabel = "N", description = "Chooses the faults and the requests (default: random).")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--duration", paramLabel = "TIME", description = "How long traffic and faults last (default: 2m).")
    Duration duration = Duration.ofMinutes(2);

    @Option(names = "--write-rate", paramLabel = "N", description = "Writes per second (default: ${DEFAULT-VALUE}).")
    int writeRate = 500;

    @Option(
            names = "--read-rate",
            paramLabel = "N",
            description = "Reads per second on each gateway (default: ${DEFAULT-VALUE}).")
    int readRate = 30;

    @Option(
            names = "--rebuild-interval",
            paramLabel = "TIME",
            description = "The time between attempts to start a rebuild; 0s for none (default: 8s).")
    Duration rebuildInterval = Duration.ofSeconds(8);

    @Option(names = "--allow-recreate", description = "Sets allow_recreate on the audited index.")
    boolean allowRecreate;

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all but LONG_PAUSE, which takes 65 s).")
    List<Fault.Kind> faultKinds = new ArrayList<>(EnumSet.complementOf(EnumSet.of(Fault.Kind.LONG_PAUSE)));

    @Option(
            names = "--max-fault-duration",
            paramLabel = "TIME",
            description = "Faults last from 2s to this (default: 8s).")
    Duration maxFaultDuration = Duration.ofSeconds(8);

    @Option(
            names = "--max-lag",
            paramLabel = "TIME",
            description = "The limit on lag and on time without an answer; 0s only reports them (default: 3s).")
    Duration maxLag = Duration.ofSeconds(3);

    @Option(
            names = "--stale-after",
            paramLabel = "TIME",
            description = "The cluster's stale_after (default: 60s, or 4s for the audit's own cluster).")
    @Nullable
    Duration staleAfter;

    @Option(
            names = "--recovery-timeout",
            paramLabel = "TIME",
            description = "The limit on recovery after a fault, and on convergence at the end (default: 2m).")
    Duration recoveryTimeout = Duration.ofMinutes(2);

    @Mixin
    LocalClusterOptions cluster = new LocalClusterOptions();

    void validateOptions() {
        long modeCount = Stream.of(
                        clusterDirectory != null, !urls.isEmpty(), endpointsFile != null, historyFile != null)
                .filter(given -> given)
                .count();
        if (modeCount > 1) {
            throw new IllegalArgumentException("expected at most one of --dir, --url, --endpoints and --check");
        }
        if (writeRate < 1 || readRate < 1) {
            throw new IllegalArgumentException(
                    "expected a positive --write-rate and --read-rate, got " + writeRate + " and " + readRate);
        }
    }

    /** Gives the audit's own cluster three regions and an unreliable channel. */
    public static final class ClusterDefaults implements IDefaultValueProvider {
        private static final Map<String, String> DEFAULTS =
                Map.of("--regions", "3", "--reorder", "0.1", "--duplicate", "0.1", "--drop", "0.01");

        @Override
        public @Nullable String defaultValue(ArgSpec argument) {
            return argument instanceof OptionSpec option ? DEFAULTS.get(option.longestName()) : null;
        }
    }
}

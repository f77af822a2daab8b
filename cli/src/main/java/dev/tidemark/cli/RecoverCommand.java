package dev.tidemark.cli;

import dev.tidemark.home.backup.Backup;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.export.IndexExport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
        name = "recover",
        description =
                "Copies the writes that a restored home lacks from the regions, re-seeds them, and resumes writes.")
final class RecoverCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(2);

    /** Far above the time in which a reachable region finds a new home and compares its history. */
    private static final Duration REGION_TIMEOUT = Duration.ofSeconds(30);

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(
            names = "--backup",
            required = true,
            paramLabel = "DIR",
            description = "The backup from which home was restored.")
    Path backupDirectory;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "DIR",
            description = "Receives the exports, in a new subdirectory.")
    Path outputDirectory;

    @Option(
            names = "--allow-missing-deletes",
            description = "Recovers although the relays' logs no longer reach back to the backup.")
    boolean allowsMissingDeletes;

    @Option(
            names = "--allow-missing-writes",
            description = "Recovers although a region other than the backup's home does not answer.")
    boolean allowsMissingWrites;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Backup backup = Backup.openBackup(backupDirectory);
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            if (!awaitLeader(target).hasNonNull("write_hold")) {
                throw new IllegalStateException(
                        "home holds no writes, so it is recovered or was never restored. If 'status' shows"
                                + " a region in the state mismatch, run 'export', 'load' and 'reseed'");
            }
            String formerHome = backup.readCatalog().topology().homeRegion();
            List<String> regions = listRegions(awaitRegions(target, formerHome), RecoverCommand::hasMismatch);
            if (regions.isEmpty()) {
                getOutput().println("no reachable region holds a write that home lacks");
                ResumeWritesCommand.releaseHold(target, getOutput());
                return ExitCode.OK;
            }
            getOutput().println("the regions " + regions + " hold records that home lacks");
            return recoverIndexes(target, backup);
        }
    }

    /** Changes nothing before every export is on disk. The last load ends the write hold, which begins the re-seed. */
    private int recoverIndexes(RestTarget target, Backup backup) throws IOException, InterruptedException {
        List<String> indexNames = IndexExport.listIndexNames(target);
        Path directory = Files.createDirectories(
                outputDirectory.resolve("exports-" + Instant.now().toEpochMilli()));
        for (String name : indexNames) {
            IndexExport export = new IndexExport(target, backup, name, getOutput()::println);
            ExportCommand.writeFile(
                    resolveFile(directory, indexNames, name),
                    file -> export.writeRows(file, allowsMissingDeletes),
                    getOutput());
        }
        List<String> deletedIndexNames = IndexExport.listDeletedIndexNames(target, indexNames);
        target.execute(RestRequest.create("POST", "/_reseed")).requireJson();
        for (String name : deletedIndexNames) {
            target.execute(RestRequest.create("DELETE", "/" + RestRequest.encodeSegment(name)))
                    .requireJson();
            getOutput().println("deleted index [" + name + "], whose deletion home had lost");
        }
        for (String name : indexNames) {
            int exitCode = LoadCommand.loadExport(spec, gateway, name, resolveFile(directory, indexNames, name));
            if (exitCode != ExitCode.OK) {
                return exitCode;
            }
        }
        if (indexNames.isEmpty()) {
            ResumeWritesCommand.releaseHold(target, getOutput());
        }
        return ExitCode.OK;
    }

    /** The name of an index can exceed the length of a file name. */
    private static Path resolveFile(Path directory, List<String> indexNames, String name) {
        return directory.resolve("index-" + indexNames.indexOf(name) + ".ndjson");
    }

    /** Returns the replication status once each region has compared its history with home's. Only {@code formerHome} is expected to be lost. */
    private JsonNode awaitRegions(RestTarget target, String formerHome) throws IOException, InterruptedException {
        for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL_INTERVAL)) {
            JsonNode replication = awaitLeader(target);
            boolean timedOut = System.nanoTime() - startNanos > REGION_TIMEOUT.toNanos();
            List<String> unknownRegions =
                    listRegions(replication, region -> !hasMismatch(region) && !region.hasNonNull("lag_ms"));
            boolean lacksOnlyFormerHome = unknownRegions.equals(List.of(formerHome))
                    && !unknownRegions.contains(replication.required("home").asString());
            // An export also reads the relays of a former home that has not reported yet.
            boolean exports =
                    !listRegions(replication, RecoverCommand::hasMismatch).isEmpty();
            if (unknownRegions.isEmpty()) {
                return replication;
            }
            if (lacksOnlyFormerHome ? exports || timedOut : allowsMissingWrites && timedOut) {
                getOutput().println("continuing without a report of the regions " + unknownRegions);
                return replication;
            }
            if (timedOut) {
                throw new IllegalStateException(
                        "the regions " + unknownRegions + " do not answer, and may hold the last writes;"
                                + " reconnect them, or accept that loss with --allow-missing-writes");
            }
        }
    }

    private static JsonNode awaitLeader(RestTarget target) throws IOException, InterruptedException {
        for (long startNanos = System.nanoTime();
                System.nanoTime() - startNanos < LEADER_TIMEOUT.toNanos();
                Thread.sleep(POLL_INTERVAL)) {
            JsonNode replication = fetchJson(target, "/_replication");
            if (replication.path("leader").isString()) {
                return replication;
            }
        }
        throw new IllegalStateException(
                "home has no leader after " + LEADER_TIMEOUT.toSeconds() + " s; start every restored log node");
    }

    private static JsonNode fetchJson(RestTarget target, String path) throws IOException {
        return target.executeWithRetries(RestRequest.create("GET", path), LEADER_TIMEOUT)
                .requireJson();
    }

    private static List<String> listRegions(JsonNode replication, Predicate<JsonNode> condition) {
        return replication
                .required("regions")
                .propertyStream()
                .filter(region -> condition.test(region.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean hasMismatch(JsonNode region) {
        return region.required("history_mismatch").asBoolean();
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}

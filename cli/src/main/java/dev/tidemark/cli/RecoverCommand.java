package dev.tidemark.cli;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CompletedRecovery;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.protocol.home.CheckWriteHoldRequest;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.export.AcceptedLoss;
import dev.tidemark.tools.export.IndexExport;
import dev.tidemark.tools.export.RecoveryPlan;
import dev.tidemark.tools.export.SurvivingHistory;
import dev.tidemark.tools.export.WriteHoldClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
            description =
                    "Recovers although a region other than the backup's home does not answer, or no region has some writes.")
    boolean allowsMissingWrites;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            requireWriteHold(target);
            Backup backup = Backup.openBackup(backupDirectory);
            Topology backupTopology = backup.readCatalog().topology();
            String formerHome = backupTopology.homeRegion();
            SurvivingHistory survivor = awaitRegions(target, backupTopology);
            Path directory = Files.createDirectories(
                    outputDirectory.resolve("exports-" + Instant.now().toEpochMilli()));
            if (survivor == null) {
                getOutput().println("no reachable region holds a write that home lacks");
                completeHold(target, ExportCoverage.createEmpty(formerHome, allowsMissingWrites), directory);
                return ExitCode.OK;
            }
            RecoveryPlan plan = RecoveryPlan.fetchPlan(survivor, backup);
            recoverIndexes(survivor, plan, backup, directory);
            completeHold(target, survivor.createCoverage(formerHome, allowsMissingWrites), directory);
            List<String> steps = plan.listManualSteps();
            if (!steps.isEmpty()) {
                throw new IllegalStateException(
                        "every write is recovered, and home accepts writes, but " + String.join("; ", steps));
            }
            return ExitCode.OK;
        }
    }

    private void completeHold(RestTarget target, ExportCoverage coverage, Path exportDirectory)
            throws IOException, InterruptedException {
        var directories = new CompletedRecovery.Directories(
                backupDirectory.toRealPath().toString(),
                exportDirectory.toRealPath().toString());
        ResumeWritesCommand.reportRelease(
                target, new WriteHoldClient(target).completeHold(coverage.withDirectories(directories)), getOutput());
    }

    private static void requireWriteHold(RestTarget target) throws IOException, InterruptedException {
        JsonNode replication = awaitLeader(target);

        if (!replication.hasNonNull("write_hold")) {
            throw new IllegalStateException(
                    "home holds no writes, so it is recovered or was never restored. If 'status' shows"
                            + " a region in the state mismatch, run 'export', 'load' and 'reseed'");
        }
    }

    /** Changes nothing before every export is on disk. The end of the write hold begins the re-seed. */
    private void recoverIndexes(SurvivingHistory survivor, RecoveryPlan plan, Backup backup, Path directory)
            throws IOException, InterruptedException {
        List<IndexMetadata> stagedIndexes = plan.listStagedIndexes();
        exportIndexes(survivor, plan.survivor().indexes(), backup, directory);
        exportIndexes(survivor.withCatalog(plan.createStagedCatalog()), stagedIndexes, backup, directory);
        survivor.gateway().execute(RestRequest.create("POST", "/_reseed")).requireJson();
        Catalog staged = plan.stageCatalog(survivor);
        for (IndexMetadata index : stagedIndexes) {
            // Otherwise home has changed the index too, which the comparison names.
            if (staged.findIndex(index.name()).isPresent()) {
                loadExport(index.name(), resolveFile(directory, index));
            }
        }
        plan.deleteStagedIndexes(survivor);
        for (IndexMetadata index : plan.survivor().indexes()) {
            loadExport(index.name(), resolveFile(directory, index));
        }
        List<String> differences = plan.fetchDifferences(survivor);
        if (!differences.isEmpty()) {
            throw new IllegalStateException(
                    "the rows are loaded, but home still holds writes, because it differs from the"
                            + " lost history: " + String.join("; ", differences)
                            + ". Repeat those changes and run 'recover' again, or keep home's state with 'resume-writes --skip-exports'");
        }
    }

    private void exportIndexes(SurvivingHistory survivor, List<IndexMetadata> indexes, Backup backup, Path directory)
            throws IOException {
        for (IndexMetadata index : indexes) {
            IndexExport export = new IndexExport(survivor, backup, index.name(), getOutput()::println);
            ExportCommand.writeFile(
                    resolveFile(directory, index),
                    file -> export.writeRows(
                            file, new AcceptedLoss(allowsMissingDeletes, allowsMissingWrites, false), null),
                    getOutput());
        }
    }

    private void loadExport(String indexName, Path file) throws IOException, InterruptedException {
        if (LoadCommand.loadExport(spec, gateway, indexName, file) != ExitCode.OK) {
            throw new IOException(
                    "home still holds writes, because rows of " + file + " were rejected; remove the cause"
                            + " and run 'recover' again, or 'load' the other files and run 'resume-writes --skip-exports'");
        }
    }

    /** The name of an index can exceed the length of a file name. */
    private static Path resolveFile(Path directory, IndexMetadata index) {
        return directory.resolve("index-" + index.id() + ".ndjson");
    }

    /**
     * Waits until each region has shown which records it holds, and returns the history that has them all, or null if home does. Only the home
     * region of {@code backupTopology} is expected to be lost.
     */
    private @Nullable SurvivingHistory awaitRegions(RestTarget target, Topology backupTopology)
            throws IOException, InterruptedException {
        String formerHome = backupTopology.homeRegion();
        WriteHoldClient hold = new WriteHoldClient(target);
        for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL_INTERVAL)) {
            boolean timedOut = System.nanoTime() - startNanos > WriteHoldClient.REGION_TIMEOUT.toNanos();
            // Unless another region has lost writes, the former home is the only one that could.
            CheckWriteHoldRequest.Result regions =
                    hold.checkRegions(ExportCoverage.createEmpty(timedOut ? formerHome : null, false));
            Set<String> lostRegions = regions.lostSeqNosByRegion().keySet();
            List<String> messages = new ArrayList<>();
            SurvivingHistory survivor = null;
            if (lostRegions.contains(regions.gatewayRegion())) {
                messages.add("the regions " + lostRegions + " hold records that home lacks");
                survivor = SurvivingHistory.fetchHistory(target, messages::add);
                regions = hold.checkRegions(survivor.createCoverage(formerHome, false));
            }
            boolean isConfirmed = regions.unknownRegions().isEmpty()
                    && regions.lostSeqNosByRegion().isEmpty();
            boolean awaitsReports = !regions.unknownRegions().isEmpty() || survivor != null;
            if (isConfirmed || timedOut || !awaitsReports) {
                messages.forEach(getOutput()::println);
                checkAcceptedLoss(regions, survivor != null && !survivor.followsHome(), backupTopology);
                return survivor;
            }
        }
    }

    private void checkAcceptedLoss(CheckWriteHoldRequest.Result regions, boolean exports, Topology backupTopology) {
        if (!regions.lostSeqNosByRegion().isEmpty()) {
            String problem = "the regions " + regions.lostSeqNosByRegion().keySet()
                    + " hold or have served records that neither home nor the disks of the gateway's region have";
            if (!exports || !allowsMissingWrites) {
                throw new IllegalStateException(problem + "; " + describeNextSteps(regions, exports));
            }
            getOutput().println("continuing although " + problem);
        }
        if (!regions.unknownRegions().isEmpty()) {
            if (!allowsMissingWrites) {
                throw new IllegalStateException("the regions " + regions.unknownRegions()
                        + " do not answer, and may hold the last writes;"
                        + " reconnect them, start or drain their stopped gateways, or accept that loss with"
                        + " --allow-missing-writes"
                        + CheckWriteHoldRequest.describeNonMembers(regions.unknownRegions(), backupTopology));
            }
            getOutput().println("continuing without a report of the regions " + regions.unknownRegions());
        }
    }

    /** A region whose running gateway is the only evidence of lost writes has nothing to export. */
    static String describeNextSteps(CheckWriteHoldRequest.Result regions, boolean exports) {
        List<String> otherRegions = new ArrayList<>(regions.lostSeqNosByRegion().keySet());
        otherRegions.remove(regions.gatewayRegion());
        return (otherRegions.isEmpty()
                        ? "start any relay that is down, and run 'recover' again"
                        : "run 'recover' with the --url of a gateway in " + otherRegions)
                + ". If no region can export them, accept their loss with "
                + (exports
                        ? "--allow-missing-writes"
                        : "'reseed --discard-region-data' and then 'resume-writes --skip-exports'");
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
        throw new IllegalStateException("home has no leader after " + LEADER_TIMEOUT.toSeconds()
                + " s; start every restored log node, and use a gateway of a region that the backup has");
    }

    private static JsonNode fetchJson(RestTarget target, String path) throws IOException {
        return target.executeWithRetries(RestRequest.create("GET", path), LEADER_TIMEOUT)
                .requireJson();
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}

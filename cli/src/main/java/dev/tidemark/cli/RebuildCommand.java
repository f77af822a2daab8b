package dev.tidemark.cli;

import dev.tidemark.core.Json;
import dev.tidemark.core.settings.ChannelSettings;
import dev.tidemark.protocol.home.RebuildOptions;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.RebuildProgress;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "rebuild",
        description =
                "Rebuilds an index under a new layout in every region, and shows the progress. Ctrl-C ends the display, not the rebuild.",
        sortOptions = false)
final class RebuildCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(names = "--index", required = true, paramLabel = "NAME", description = "The index to rebuild.")
    String indexName;

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "A JSON object with settings and mappings; other options override it.")
    @Nullable
    Path bodyFile;

    @Option(names = "--mappings", paramLabel = "FILE", description = "The new mappings, as JSON.")
    @Nullable
    Path mappingsFile;

    @Option(
            names = "--confirm-field-changes",
            split = ",",
            paramLabel = "FIELD",
            description =
                    "The fields that the new mappings may drop or retype; _source lets them, or --rollback, expose hidden fields.")
    List<String> confirmedFields = new ArrayList<>();

    @Option(names = "--shards", paramLabel = "N", description = "The new number_of_shards.")
    @Nullable
    Integer shardCount;

    @Option(names = "--replicas", paramLabel = "N", description = "The new number_of_replicas.")
    @Nullable
    Integer replicaCount;

    @Option(
            names = "--setting",
            paramLabel = "KEY=VALUE",
            description = "Another index setting; null restores its default. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--source",
            paramLabel = "auto|home|local",
            description = "Where regions read the documents (default: auto).")
    @Nullable
    String source;

    @Option(
            names = "--cutover",
            paramLabel = "auto|manual",
            description = "With manual, regions wait for --switch (default: auto).")
    @Nullable
    String cutover;

    @Option(
            names = "--keep-previous",
            paramLabel = "TIME",
            description =
                    "Keeps the previous generation current this long after the last cutover, such as 30m, for --rollback.")
    @Nullable
    String keepPrevious;

    @Option(
            names = "--regions",
            split = ",",
            paramLabel = "REGION",
            description = "Builds only in these regions; the others wait for --resume.")
    List<String> regions = new ArrayList<>();

    @Option(names = "--ignore-disk-space", description = "Starts even if a node seems to lack the disk space.")
    boolean ignoreDiskSpace;

    @Option(
            names = "--dry-run",
            description =
                    "Lists the mapping changes, the estimated costs and every document that would not fit, and starts nothing.")
    boolean dryRun;

    @Option(
            names = "--limit",
            paramLabel = "RATE",
            description =
                    "Caps all backfills on each link until changed, such as 50mbit; 0 removes the cap. Alone, it starts no rebuild.")
    @Nullable
    String limit;

    @Option(names = "--watch", description = "Shows the current rebuild.")
    boolean watch;

    @Option(
            names = "--switch",
            arity = "0..1",
            fallbackValue = "",
            paramLabel = "REGION",
            description = "Lets a region, or all, cut over once ready.")
    @Nullable
    String switchRegion;

    @Option(
            names = "--pause",
            arity = "0..1",
            fallbackValue = "",
            paramLabel = "REGION",
            description = "Pauses the rebuild in a region, or in all.")
    @Nullable
    String pauseRegion;

    @Option(
            names = "--resume",
            arity = "0..1",
            fallbackValue = "",
            paramLabel = "REGION",
            description = "Resumes the rebuild in a region, or in all.")
    @Nullable
    String resumeRegion;

    @Option(names = "--abort", description = "Aborts the current rebuild.")
    boolean abort;

    @Option(
            names = "--rollback",
            arity = "0..1",
            fallbackValue = "",
            paramLabel = "REGION",
            description = "Returns a region, or all, to the previous generation.")
    @Nullable
    String rollbackRegion;

    @Option(names = "--no-wait", description = "Returns without waiting for the rebuild.")
    boolean noWait;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ObjectNode body = createBody();
        long actionCount = Stream.of(
                        !body.isEmpty() || dryRun,
                        watch,
                        switchRegion != null,
                        abort,
                        rollbackRegion != null,
                        pauseRegion != null,
                        resumeRegion != null)
                .filter(chosen -> chosen)
                .count();
        if (actionCount > 1) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--watch, --switch, --pause, --resume, --abort, --rollback and the options of a new rebuild exclude each other");
        }
        LiveDisplay display = new LiveDisplay(spec.commandLine().getOut());
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            if (limit != null) {
                Map<String, ?> update = Map.of("persistent", Map.of(ChannelSettings.BACKFILL_MAX_RATE.key(), limit));
                target.execute(RestRequest.create("PUT", "/_cluster/settings", update))
                        .requireJson();
                display.printMessage("set " + ChannelSettings.BACKFILL_MAX_RATE.key() + " to " + limit);
                if (actionCount == 0) {
                    return ExitCode.OK;
                }
            }
            if (dryRun) {
                return printDryRun(target, display, body);
            }
            if (abort) {
                target.execute(RestRequest.create("DELETE", getPath())).requireJson();
                display.printMessage("aborted the rebuild of " + indexName);
                return ExitCode.OK;
            }
            if (pauseRegion != null) {
                return changePause(target, display, "pause", pauseRegion);
            }
            if (resumeRegion != null) {
                return changePause(target, display, "resume", resumeRegion);
            }
            if (rollbackRegion != null && !rollbackRegion.isEmpty()) {
                rollBackRegion(target, display, rollbackRegion);
                return ExitCode.OK;
            }
            if (switchRegion != null) {
                target.execute(RestRequest.create("POST", getPath() + "/_cutover" + formatRegionQuery(switchRegion)))
                        .requireJson();
            } else if (rollbackRegion != null) {
                JsonNode started = target.execute(RestRequest.create("POST", formatRollbackPath("")))
                        .requireJson();
                display.printMessage("returning " + indexName + " to its previous layout, as generation "
                        + started.path("generation"));
            } else if (!watch) {
                JsonNode started = target.execute(RestRequest.create("POST", getPath(), body))
                        .requireJson();
                display.printMessage("building generation " + started.path("generation") + " of " + indexName);
            }
            if (!noWait) {
                awaitRebuild(target, display, body.path("cutover").asString("").equals("manual"));
            }
        }
        return ExitCode.OK;
    }

    /** {@code action} is "pause" or "resume". Returns the exit code. */
    private int changePause(RestTarget target, LiveDisplay display, String action, String region) throws IOException {
        target.execute(RestRequest.create("POST", getPath() + "/_" + action + formatRegionQuery(region)))
                .requireJson();
        display.printMessage(action + "d the rebuild of " + indexName + (region.isEmpty() ? "" : " in " + region));
        return ExitCode.OK;
    }

    private void rollBackRegion(RestTarget target, LiveDisplay display, String region)
            throws IOException, InterruptedException {
        int generation = target.executeWithRetries(
                        RestRequest.create("POST", formatRollbackPath(region)), RETRY_TIMEOUT)
                .requireJson()
                .required("generation")
                .asInt();
        display.printMessage(
                "returning " + indexName + " in " + region + " to its previous layout, as generation " + generation);
        if (noWait) {
            return;
        }
        String concreteName = target.executeWithRetries(
                        RestRequest.create("GET", "/" + RestRequest.encodeSegment(indexName) + "/_alias"),
                        RETRY_TIMEOUT)
                .requireJson()
                .propertyNames()
                .iterator()
                .next();
        while (target.executeWithRetries(RestRequest.create("GET", "/_replication"), RETRY_TIMEOUT)
                        .requireJson()
                        .path("regions")
                        .path(region)
                        .path("generations")
                        .path(concreteName)
                        .asInt(0)
                < generation) {
            Thread.sleep(POLL_INTERVAL);
        }
        display.printMessage("generation " + generation + " is active in " + region);
    }

    private String formatRollbackPath(String region) {
        String path = getPath() + "/_rollback" + formatRegionQuery(region);
        return confirmedFields.isEmpty()
                ? path
                : path + (region.isEmpty() ? "?" : "&") + RebuildOptions.CONFIRMED_FIELDS_KEY + "="
                        + RestRequest.encodeSegment(String.join(",", confirmedFields));
    }

    private static String formatRegionQuery(String region) {
        return region.isEmpty() ? "" : "?region=" + RestRequest.encodeSegment(region);
    }

    /** Returns the exit code, which is 1 if a document does not fit. */
    private int printDryRun(RestTarget target, LiveDisplay display, ObjectNode body) throws IOException {
        long checkedCount = 0;
        long rejectedCount = 0;
        for (String cursor = "0"; !cursor.isEmpty(); ) {
            JsonNode page = target.executeWithRetries(
                            RestRequest.create("POST", getPath() + "/_dry_run?cursor=" + cursor, body), RETRY_TIMEOUT)
                    .requireJson();
            if (cursor.equals("0")) {
                page.required("field_changes")
                        .forEachEntry((field, change) -> display.printMessage(
                                LiveDisplay.escapeControls("field [" + field + "] " + change.asString())));
                page.path("regions")
                        .forEachEntry((region, estimate) -> display.printMessage("%s: %s, about %,d MB and %,d s"
                                .formatted(
                                        region,
                                        estimate.required("method").asString(),
                                        estimate.required("estimated_bytes").asLong() >> 20,
                                        estimate.required("estimated_seconds").asLong())));
            }
            for (JsonNode document : page.required("rejected")) {
                display.printMessage(LiveDisplay.escapeControls(
                        "document [" + document.required("_id").asString() + "]: "
                                + document.required("reason").asString()));
                rejectedCount++;
            }
            checkedCount += page.required("documents_checked").asLong();
            cursor = page.hasNonNull("cursor") ? page.get("cursor").asString() : "";
        }
        display.printMessage(rejectedCount + " of " + checkedCount + " documents would not fit");
        return rejectedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private String getPath() {
        return "/" + RestRequest.encodeSegment(indexName) + "/_rebuild";
    }

    ObjectNode createBody() throws IOException {
        ObjectNode body = bodyFile == null ? Json.MAPPER.createObjectNode() : JsonFiles.readObject(bodyFile);
        if (mappingsFile != null) {
            body.set("mappings", JsonFiles.readObject(mappingsFile));
        }
        settings.forEach((key, value) -> overrideSetting(body, key, value.equals("null") ? null : value));
        if (shardCount != null) {
            overrideSetting(body, "number_of_shards", shardCount.toString());
        }
        if (replicaCount != null) {
            overrideSetting(body, "number_of_replicas", replicaCount.toString());
        }
        if (rollbackRegion == null) {
            confirmedFields.forEach(field ->
                    body.withArrayProperty(RebuildOptions.CONFIRMED_FIELDS_KEY).add(field));
        }
        regions.forEach(
                region -> body.withArrayProperty(RebuildOptions.REGIONS_KEY).add(region));
        if (ignoreDiskSpace) {
            body.put(RebuildOptions.IGNORE_DISK_SPACE_KEY, true);
        }
        if (source != null) {
            body.put("source", source);
        }
        if (keepPrevious != null) {
            body.put("keep_previous", keepPrevious);
        }
        if (cutover != null) {
            body.put("cutover", cutover);
        }
        return body;
    }

    private static void overrideSetting(ObjectNode body, String key, @Nullable String value) {
        ObjectNode allSettings = body.withObjectProperty("settings");
        removeSetting(allSettings, "", toSettingPrefix(key));
        allSettings.put(key, value);
    }

    /** Removes each spelling of the setting that {@code removedPrefix} names, with the values above and below it. */
    private static void removeSetting(ObjectNode parent, String parentPrefix, String removedPrefix) {
        for (String name : List.copyOf(parent.propertyNames())) {
            String prefix = toSettingPrefix(parentPrefix + name);
            if (prefix.startsWith(removedPrefix)) {
                parent.remove(name);
            } else if (parent.get(name) instanceof ObjectNode child) {
                removeSetting(child, prefix, removedPrefix);
            } else if (removedPrefix.startsWith(prefix)) {
                parent.remove(name);
            }
        }
    }

    private static String toSettingPrefix(String key) {
        return (key + ".").replaceFirst("^index\\.", "");
    }

    private void awaitRebuild(RestTarget target, LiveDisplay display, boolean manual)
            throws IOException, InterruptedException {
        RebuildProgress progress = new RebuildProgress();
        String awaitedRegion = switchRegion == null || switchRegion.isEmpty() ? null : switchRegion;
        while (true) {
            JsonNode status = target.executeWithRetries(RestRequest.create("GET", getPath()), RETRY_TIMEOUT)
                    .requireJson();
            List<String> lines = progress.formatRegions(status);
            String state = (awaitedRegion == null
                            ? status
                            : status.path("regions").path(awaitedRegion))
                    .path("state")
                    .asString("");
            String summary = "generation " + status.path("generation") + " is " + state;
            if (state.equals("failed") || state.equals("aborted")) {
                display.finishWith(lines);
                throw new IOException(LiveDisplay.escapeControls(
                        "the rebuild to generation " + status.path("generation") + " ended as " + state
                                + (status.hasNonNull("error") ? ": " + status.get("error") : "")));
            }
            if (state.equals("paused")) {
                display.finishWith(lines);
                display.printMessage(summary + "; continue with --resume [REGION]");
                return;
            }
            if (state.equals("active") || (manual && state.equals("ready"))) {
                display.finishWith(lines);
                display.printMessage(summary
                        + (awaitedRegion != null
                                ? " in " + awaitedRegion
                                : state.equals("ready") ? "; cut over with --switch [REGION]" : ""));
                return;
            }
            display.updateLines(lines);
            Thread.sleep(POLL_INTERVAL);
        }
    }
}

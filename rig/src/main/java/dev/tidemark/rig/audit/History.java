package dev.tidemark.rig.audit;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.ClusterVersion;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Everything that an audit sent and received.
 *
 * @param consumerReads the states of the replicas that consumers of the change feed keep; a history of release 0.3.0 has none
 * @param layoutsByGeneration the layout of each generation whose creation was acknowledged
 * @param recordedTallies the checks that were made while recording
 */
record History(
        int formatVersion,
        Limits limits,
        List<Write> writes,
        List<Read> reads,
        List<Read> consumerReads,
        List<Refresh> refreshes,
        Map<Long, Integer> layoutsByGeneration,
        List<Episode> episodes,
        List<Findings.Tally> recordedTallies) {
    static final int FORMAT_VERSION = 1;

    private static final int BUFFER_BYTES = 1 << 16;
    static final JsonMapper MAPPER = Json.MAPPER
            .rebuild()
            .changeDefaultVisibility(visibility -> visibility.withIsGetterVisibility(Visibility.NONE))
            // A document state of release 0.3.0 has no viewCount.
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();

    History {
        consumerReads = Objects.requireNonNullElse(consumerReads, List.of());
    }

    /**
     * With a {@code maxLagNanos} of 0, lag and availability are reported and not checked.
     *
     * @param clusterVersion that before the first write; a history of release 0.3.0 has none
     */
    record Limits(long staleAfterMillis, long maxLagNanos, boolean allowRecreate, ClusterVersion clusterVersion) {
        Limits {
            clusterVersion = Objects.requireNonNullElse(clusterVersion, ClusterVersion.V0_3);
        }
    }

    /** A successful refresh: of the write at {@code seqNo}, or with 0, of every write saved before the call. */
    record Refresh(Call call, long seqNo) {}

    /**
     * Overlapping faults, from the first injection until every region is green again.
     *
     * @param disconnectedRegions those that may have no path to a working home
     * @param unavailableRegions those that lose more than one node of a role, and so may not answer
     * @param stoppedGateways those that are killed or paused
     */
    record Episode(
            String description,
            long startNanos,
            long endNanos,
            List<String> disconnectedRegions,
            List<String> unavailableRegions,
            List<String> stoppedGateways) {
        boolean overlapsInterval(long fromNanos, long toNanos) {
            return fromNanos <= endNanos && toNanos >= startNanos;
        }
    }

    static History readFile(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
            History history = MAPPER.readValue(input, History.class);
            if (history.formatVersion != FORMAT_VERSION) {
                throw new IOException(
                        file + " has format version " + history.formatVersion + ", expected " + FORMAT_VERSION);
            }
            return history;
        } catch (JacksonException | ZipException e) {
            throw new IOException(file + " is not an audit history: " + e.getMessage(), e);
        }
    }

    void writeFile(Path file) throws IOException {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES)) {
            MAPPER.writeValue(new BufferedOutputStream(output, BUFFER_BYTES), this);
        }
    }

    /** Checks the history against every promise. */
    Findings checkPromises() {
        Findings findings = new Findings();
        recordedTallies.forEach(findings::addTally);
        Positions positions = new Positions(this);
        new OrderChecker(this, positions, findings).checkHistory();
        new StateChecker(this, positions, findings).checkHistory();
        new LagChecker(this).checkHistory(findings);
        return findings;
    }

    List<Read> listLabelledReads() {
        return reads.stream().filter(read -> read.label() != null).toList();
    }
}

package dev.tidemark.tools.export;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LostHistories;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.PastIndexes;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The history of a gateway's region, continued through the end of the longest log of any relay.
 *
 * @param readPoint the state at which the region's searches answer
 * @param logEnd the region with the position and the epochs at that end
 * @param lastIndexes the definitions at that end
 * @param coveredRelays see {@link ExportCoverage#coveredRelays}
 */
public record SurvivingHistory(
        RestTarget gateway,
        RegionHistory readPoint,
        RegionHistory logEnd,
        PastIndexes lastIndexes,
        List<String> coveredRelays) {
    /** {@code log} receives a message if some relays do not answer. */
    public static SurvivingHistory fetchHistory(RestTarget gateway, Consumer<String> log) throws IOException {
        RegionHistory readPoint = IndexExport.fetchHistory(gateway);
        RelayDeletes.LogEnd end = new RelayDeletes(gateway, readPoint, 0).findLogEnd(log);
        RegionHistory logEnd = end.region();
        PastIndexes lastIndexes = logEnd.watermark() == readPoint.watermark()
                ? new PastIndexes(readPoint.epochs(), readPoint.indexes(), readPoint.catalog())
                : fetchPastIndexes(gateway, logEnd, logEnd.watermark())
                        .orElseThrow(() -> new IOException(IndexExport.RELAY_FAILURE_MESSAGE));
        return new SurvivingHistory(gateway, readPoint, logEnd, lastIndexes, end.coveredRelays());
    }

    public List<ServedIndex> listIndexes() {
        return Objects.requireNonNull(lastIndexes.indexes());
    }

    /** Returns the catalog at the end, or null through a gateway of release 0.4.0. */
    public @Nullable Catalog findCatalog() {
        return lastIndexes.catalog() == null ? null : lastIndexes.catalog().decodeCatalog();
    }

    /** Returns whether home has every record of this history. */
    public boolean followsHome() {
        return logEnd.homeEpochs() != null
                && new History(logEnd.epochs()).findCommonSeqNo(logEnd.watermark(), new History(logEnd.homeEpochs()))
                        == logEnd.watermark();
    }

    /** Returns the position through which {@code backup} has this history. */
    long findCommonSeqNo(BackupContents backup) throws IOException {
        return new History(logEnd.epochs())
                .findCommonSeqNo(
                        Math.min(logEnd.watermark(), backup.getSeqNo()),
                        backup.readCatalog().history());
    }

    /** Fails unless {@code backup} has the same writes of this history as {@code home}, as the restored backup and any later one of home do. */
    void requireBackupOfHome(BackupContents backup, History home) throws IOException {
        History history = new History(logEnd.epochs());
        long backupSeqNo = findCommonSeqNo(backup);
        long sharedSeqNo = LostHistories.findSharedWriteSeqNo(history, logEnd.watermark(), home);
        if (backupSeqNo < sharedSeqNo || backupSeqNo > history.findCommonSeqNo(logEnd.watermark(), home)) {
            throw new IOException("the backup has the region's history through seq_no " + backupSeqNo
                    + ", but home has it through seq_no " + sharedSeqNo
                    + "; pass the backup from which home was restored, or a new backup of home, as --backup");
        }
    }

    /** Returns this history as if it ended with {@code catalog}. */
    public SurvivingHistory withCatalog(Catalog catalog) {
        return new SurvivingHistory(
                gateway,
                readPoint,
                logEnd,
                new PastIndexes(
                        lastIndexes.epochs(),
                        ServedIndex.describeIndexes(catalog, logEnd.name()),
                        EncodedCatalog.encodeCatalog(catalog)),
                coveredRelays);
    }

    /** Returns the region that need not report, or null. After a move of home, {@code backupHome} may have received the last writes like any other. */
    @Nullable
    String findFormerHome(String backupHome) {
        Catalog catalog = findCatalog();
        return catalog == null || catalog.topology().homeRegion().equals(backupHome) ? backupHome : null;
    }

    public ExportCoverage createCoverage(String backupHome, boolean allowsMissingWrites) {
        Catalog catalog = findCatalog();
        return new ExportCoverage(
                        logEnd.epochs(),
                        logEnd.watermark(),
                        catalog == null ? null : catalog.topology().collectVotingRelays(),
                        findFormerHome(backupHome),
                        null,
                        allowsMissingWrites)
                .withCoveredRelays(coveredRelays);
    }

    Optional<PastIndexes> fetchPastIndexes(long seqNo) throws IOException {
        return fetchPastIndexes(gateway, logEnd, seqNo);
    }

    private static Optional<PastIndexes> fetchPastIndexes(RestTarget gateway, RegionHistory region, long seqNo)
            throws IOException {
        for (String relay : region.relays()) {
            String path = "/_history/" + RestRequest.encodeSegment(relay) + "/indexes?at=" + seqNo;
            RestResponse response =
                    gateway.executeWithRetries(RestRequest.create("GET", path), RelayDeletes.RELAY_RETRY_TIMEOUT);
            if (response.isSuccessful()) {
                PastIndexes past = Json.MAPPER.readValue(response.body(), PastIndexes.class);
                if (past.indexes() != null
                        && new History(region.epochs()).findCommonSeqNo(seqNo, new History(past.epochs())) == seqNo) {
                    return Optional.of(past);
                }
            }
        }
        return Optional.empty();
    }
}

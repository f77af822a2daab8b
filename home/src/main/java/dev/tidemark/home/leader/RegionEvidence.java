package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.catalog.WriteHoldEditor;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.protocol.home.CheckWriteHoldRequest;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.protocol.home.RecordLoadedExportRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Ends a write hold only if every region has shown that it holds no record beyond home's and the loaded exports'. It keeps the last report
 * of each relay in this term, whatever its age, and also of the relays and regions that the restored topology lacks. {@code
 * models/write_hold.pml} checks the rules. Confined to the term's event loop.
 */
final class RegionEvidence {
    private final EventLoop loop;
    private final List<String> configuredRegions;
    private final Proposer proposer;
    private final LostHistoryGuard guard;
    private final long firstReportsDeadlineNanos;
    private final Map<String, RegionReport> reportsByRelay = new HashMap<>();

    /** Every reachable relay reports within {@code reportTimeout}. */
    RegionEvidence(LeaderTerm term, Proposer proposer, LostHistoryGuard guard, Duration reportTimeout) {
        loop = term.loop();
        configuredRegions = term.configuredRegions();
        this.proposer = proposer;
        this.guard = guard;
        firstReportsDeadlineNanos = loop.getNanoTime() + reportTimeout.toNanos();
    }

    void addReport(RegionReport report) {
        reportsByRelay.put(report.status().relayNode(), report);
        if (report.status().link().needsReseed()) {
            listLostPositions(report).forEach(guard::addLostPosition);
        }
    }

    Catalog recordLoad(WriteHoldEditor editor, RecordLoadedExportRequest request) {
        long lostSeqNo =
                collectLostSeqNos(ExportCoverage.NONE).values().stream().reduce(0L, Math::max);
        Catalog next = editor.recordLoad(request, lostSeqNo);
        if (proposer.getCatalog().writeHold() != null && !request.getCoverage().allowsMissingWrites()) {
            requireNoLostWrites(request.getCoverage());
            // A later report would not make an index pending again whose export has a gap.
            if (next.writeHold() == null || request.getCoverage().gapSeqNo() > 0) {
                requireKnownRegions(request.getCoverage());
            }
        }
        return next;
    }

    /** Without an export, {@link ExportCoverage#allowsMissingWrites} applies only to the regions that have not reported. */
    Catalog completeHold(WriteHoldEditor editor, ExportCoverage coverage) {
        WriteHold hold = proposer.getCatalog().writeHold();
        if (hold != null) {
            if (coverage.seqNo() == 0) {
                requireNoExports(hold);
            }
            if (!coverage.allowsMissingWrites() || coverage.seqNo() == 0) {
                requireNoLostWrites(coverage);
            }
            if (!coverage.allowsMissingWrites()) {
                requireKnownRegions(coverage);
            }
        }
        return editor.completeHold(coverage);
    }

    CheckWriteHoldRequest.Result checkRegions(ExportCoverage coverage) {
        return new CheckWriteHoldRequest.Result(
                listUnknownRegions(coverage), collectLostSeqNos(coverage), coverage.gatewayRegion());
    }

    /** After a re-seed every region follows home, and only the exports have the lost writes. */
    private void requireNoExports(WriteHold hold) {
        Catalog catalog = proposer.getCatalog();
        long beginSeqNo = hold.backupSeqNo() > 0 ? hold.backupSeqNo() : catalog.knownLossSeqNo();
        if (catalog.history().reseedSeqNo() > beginSeqNo
                || hold.reseedDeferred()
                || !hold.pendingIndexNames().isEmpty()) {
            throw new ApiException(
                    409,
                    "write_hold_conflict_exception",
                    "home still holds writes: a region had lost writes, which now only its exports may have. Run"
                            + " 'tidemark load' for each of those files, or accept their loss with 'tidemark resume-writes --skip-exports'");
        }
    }

    private void requireNoLostWrites(ExportCoverage coverage) {
        Map<String, Long> lostSeqNos = collectLostSeqNos(coverage);
        if (!lostSeqNos.isEmpty()) {
            throw new ApiException(
                    409,
                    "write_hold_conflict_exception",
                    "home still holds writes: the regions " + lostSeqNos.keySet() + " hold records through seq_no "
                            + lostSeqNos.values() + " that neither home nor the export has. Run 'tidemark recover' of"
                            + " this release through a gateway of such a region, or accept their loss with"
                            + " 'tidemark reseed --discard-region-data' and then 'tidemark resume-writes --skip-exports'");
        }
    }

    private void requireKnownRegions(ExportCoverage coverage) {
        List<String> unknownRegions = listUnknownRegions(coverage);
        if (!unknownRegions.isEmpty()) {
            throw new ApiException(
                    409,
                    "write_hold_unknown_region_exception",
                    "home still holds writes: the regions " + unknownRegions + " have not reported, and may hold later"
                            + " writes. Reconnect them, start or drain their stopped gateways, and repeat the command, or"
                            + " accept that loss with --allow-missing-writes"
                            + CheckWriteHoldRequest.describeNonMembers(
                                    unknownRegions, proposer.getCatalog().topology()));
        }
    }

    private Map<String, Long> collectLostSeqNos(ExportCoverage coverage) {
        Map<String, Long> seqNosByRegion = new TreeMap<>();
        for (RegionReport report : reportsByRelay.values()) {
            if (report.status().link().needsReseed()) {
                listLostPositions(report).stream()
                        .filter(position -> !coverage.containsPosition(position))
                        .forEach(position ->
                                seqNosByRegion.merge(report.status().region(), position.seqNo(), Math::max));
                long servedSeqNo = report.status().point().seqNo();
                if (coverage.gapSeqNo() > 0
                        && servedSeqNo > coverage.gapSeqNo()
                        && !listLostPositions(report).isEmpty()) {
                    seqNosByRegion.merge(report.status().region(), servedSeqNo, Math::max);
                }
            }
        }
        return seqNosByRegion;
    }

    private List<String> listUnknownRegions(ExportCoverage coverage) {
        // Until the deadline, a relay that no topology names may still report lost writes.
        boolean awaitsFirstReports = loop.getNanoTime() - firstReportsDeadlineNanos < 0;
        TreeSet<String> regions = new TreeSet<>();
        collectVotingRelays(coverage).forEach((region, relays) -> {
            if (awaitsFirstReports || !hasReported(region, relays) || awaitsGatewayReports(region)) {
                regions.add(region);
            }
        });
        for (RegionReport report : reportsByRelay.values()) {
            // The relay's own comparison of the histories is pending.
            if (!report.status().link().needsReseed()
                    && !listLostPositions(report).isEmpty()) {
                regions.add(report.status().region());
            }
        }
        return List.copyOf(regions);
    }

    /** Returns the relays whose reports are needed, by region. The list is empty for a region whose relays are not known. */
    private Map<String, List<String>> collectVotingRelays(ExportCoverage coverage) {
        Catalog catalog = proposer.getCatalog();
        Topology topology = catalog.topology();
        Map<String, List<String>> relaysByRegion = new TreeMap<>();
        // A re-seed makes the relays of home's topology vote again.
        if (coverage.votingRelaysByRegion() == null
                || coverage.seqNo() < catalog.history().reseedSeqNo()) {
            relaysByRegion.putAll(topology.collectVotingRelays());
        } else {
            relaysByRegion.putAll(coverage.votingRelaysByRegion());
            // A region that joined after the backup cannot learn the addresses of a home that has moved.
            relaysByRegion
                    .entrySet()
                    .removeIf(entry -> !topology.listRegions().contains(entry.getKey())
                            && entry.getValue().stream()
                                            .filter(coverage.coveredRelays()::contains)
                                            .count()
                                    > entry.getValue().size() / 2);
        }
        // Only the configuration file may name a region that joined after the backup, and alone has the lost writes.
        Map<String, List<String>> exportedRelays =
                Objects.requireNonNullElse(coverage.votingRelaysByRegion(), Map.of());
        configuredRegions.stream()
                .filter(region -> !topology.listRegions().contains(region) && !exportedRelays.containsKey(region))
                .forEach(region -> relaysByRegion.put(region, List.of()));
        if (coverage.gatewayRegion() != null) {
            relaysByRegion.putIfAbsent(coverage.gatewayRegion(), List.of());
        }
        relaysByRegion.keySet().removeIf(region -> region.equals(coverage.formerHome()));
        relaysByRegion.putIfAbsent(topology.homeRegion(), topology.listVotingRelays(topology.homeRegion()));
        return relaysByRegion;
    }

    /** A relay follows home only with a peer's agreement, and every read point is on a majority of the relays. */
    private boolean hasReported(String region, List<String> relays) {
        List<RegionStatus> statuses = reportsByRelay.values().stream()
                .map(RegionReport::status)
                .filter(status ->
                        status.region().equals(region) && (relays.isEmpty() || relays.contains(status.relayNode())))
                .toList();
        return statuses.stream().anyMatch(guard::followsThisHistory)
                || (statuses.size() > relays.size() / 2
                        && statuses.stream().anyMatch(status -> status.link().needsReseed()));
    }

    /** Beside emptied relays, a paused gateway may be the only witness of a lost write.  */
    private boolean awaitsGatewayReports(String region) {
        History history = proposer.getCatalog().history();
        return history.findPossibleRestoreSeqNo(proposer.getAppendedSeqNo()) > history.reseedSeqNo()
                && reportsByRelay.values().stream()
                        .filter(report -> report.status().region().equals(region))
                        .allMatch(RegionReport::lacksGatewayReports);
    }

    /** Omits the positions that a re-seed has superseded. */
    private List<History.Position> listLostPositions(RegionReport report) {
        RegionStatus status = report.status();
        List<History.Position> positions = report.heldPositions();
        if (positions == null) {
            long seqNo = Math.max(status.point().seqNo(), status.link().receivedSeqNo());
            positions = status.link().needsReseed() ? List.of(new History.Position(seqNo, 0)) : List.of();
        }
        History history = proposer.getCatalog().history();
        return positions.stream()
                .filter(position -> position.seqNo() > 0
                        && position.seqNo() >= history.reseedSeqNo()
                        && !history.containsPosition(position, proposer.getAppendedSeqNo()))
                .toList();
    }
}

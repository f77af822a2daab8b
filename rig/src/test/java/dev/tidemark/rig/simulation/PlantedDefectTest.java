package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.RegisterProtocol.Exchange;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterValue;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.protocol.home.WriteDelivery;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.transport.Lane;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each checker reports a defect that violates its invariant. */
class PlantedDefectTest {
    private static final int MAX_SEED = 200;

    static Stream<Arguments> listDefects() {
        return Stream.of(
                describeDefect("a chunk holds an outdated record", "I3", PlantedDefectTest::repeatOutdatedRecords),
                describeDefect("a catch-up omits tombstones", "I4", PlantedDefectTest::omitTombstones),
                describeDefect("a relay confirms a tick before its sync", "I5", UnsyncedVotes::new),
                describeDefect("home understates its position", "I6", PlantedDefectTest::understateCommitPosition),
                describeDefect("chunks share the live lane", "I7", SharedLane::new),
                describeDefect("a region reports ready too soon", "I8", PlantedDefectTest::reportReadyTooSoon),
                describeDefect("a relay trusts its own disk", "I9", PlantedDefectTest::forgetPeerRegisters),
                describeDefect("a resent write is not marked", "I10", PlantedDefectTest::omitUnconfirmedAttempts),
                describeDefect(
                        "no candidate reaches the relays", "convergence", PlantedDefectTest::withholdCandidates));
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void reportsDefect(String invariant, Supplier<Defect> defectFactory) {
        Stream<Throwable> failures = LongStream.rangeClosed(1, MAX_SEED)
                .parallel()
                .mapToObj(seed -> SeedRun.runSeed(seed, false, defectFactory.get()))
                .flatMap(run -> Stream.ofNullable(run.failure()));

        assertThat(failures.anyMatch(
                        failure -> String.valueOf(failure.getMessage()).startsWith(invariant + ": ")))
                .isTrue();
    }

    private static Arguments describeDefect(String name, String invariant, Supplier<Defect> defectFactory) {
        return argumentSet(invariant + ": " + name, invariant, defectFactory);
    }

    private static <M> Defect replaceMessages(Class<M> type, UnaryOperator<M> replacement) {
        return message -> type.isInstance(message) ? replacement.apply(type.cast(message)) : message;
    }

    private static Defect replaceChunkRecords(UnaryOperator<Stream<LogRecord>> replacement) {
        return replaceMessages(BackfillChunk.class, chunk -> {
            List<LogRecord> records = replacement
                    .apply(RecordCodec.decodeRecords(chunk.payload()).stream())
                    .toList();
            return new BackfillChunk(
                    chunk.range(), chunk.mark(), chunk.history(), RecordCodec.encodeRecords(records, false));
        });
    }

    private static Defect repeatOutdatedRecords() {
        return replaceChunkRecords(records -> records.map(record -> record instanceof DocumentRecord.Put put
                ? new DocumentRecord.Put(1, put.indexId(), put.id(), 1, put.source())
                : record));
    }

    private static Defect omitUnconfirmedAttempts() {
        return replaceMessages(
                WriteRequest.class,
                request -> request.delivery() == null
                        ? request
                        : request.withDelivery(new WriteDelivery(
                                request.delivery().requestId(),
                                request.delivery().attempt(),
                                List.of())));
    }

    private static Defect omitTombstones() {
        return replaceChunkRecords(records -> records.filter(DocumentRecord.Put.class::isInstance));
    }

    private static Defect understateCommitPosition() {
        return replaceMessages(
                CommitPosition.class, position -> new CommitPosition(position.seqNo() - 20, position.history()));
    }

    private static Defect forgetPeerRegisters() {
        return replaceMessages(
                RegisterValue.class,
                value -> value.lagNanos() == null
                        ? new RegisterValue(
                                value.relay(),
                                Tick.ZERO,
                                value.incarnations(),
                                value.votingSet(),
                                false,
                                value.complete(),
                                null,
                                List.of())
                        : value);
    }

    private static Defect withholdCandidates() {
        return replaceMessages(Exchange.class, _ -> new Exchange(Tick.ZERO, 0));
    }

    private static Defect reportReadyTooSoon() {
        return replaceMessages(RegionReport.class, report -> {
            RegionStatus status = report.status();
            Map<String, List<ReplicaStatus>> replicas = new TreeMap<>(status.replicas());
            replicas.replaceAll((_, statuses) -> statuses.stream()
                    .map(replica -> new ReplicaStatus(
                            replica.shard(),
                            ReplicaStatus.Phase.STREAMING,
                            List.of(status.point()),
                            0,
                            0,
                            0,
                            0,
                            0,
                            null))
                    .toList());
            return new RegionReport(new RegionStatus(
                    status.region(),
                    status.relayNode(),
                    status.point(),
                    status.lagMs(),
                    status.generations(),
                    status.link(),
                    replicas,
                    status.unavailableNodes()));
        });
    }

    private static final class UnsyncedVotes implements Defect {
        private Tick forwardedTick = Tick.ZERO;

        @Override
        public Object replaceMessage(Object message) {
            if (message instanceof Frame frame && frame.batch().tick() != null) {
                forwardedTick = Tick.selectNewer(forwardedTick, frame.batch().tick());
            }
            return message instanceof RegisterValue value
                    ? new RegisterValue(
                            value.relay(),
                            forwardedTick,
                            value.incarnations(),
                            value.votingSet(),
                            value.empty(),
                            value.complete(),
                            null,
                            List.of())
                    : message;
        }
    }

    private static final class SharedLane implements Defect {
        @Override
        public Object replaceMessage(Object message) {
            return message;
        }

        @Override
        public Lane replaceLane(Lane lane) {
            return lane == Lane.BULK ? Lane.LIVE : lane;
        }
    }
}

package dev.tidemark.rig.audit;

import static dev.tidemark.rig.audit.DocumentState.ABSENT;
import static dev.tidemark.rig.audit.Operation.Kind.CREATE;
import static dev.tidemark.rig.audit.Operation.Kind.DELETE;
import static dev.tidemark.rig.audit.Operation.Kind.DELETE_EXTERNAL;
import static dev.tidemark.rig.audit.Operation.Kind.INDEX;
import static dev.tidemark.rig.audit.Operation.Kind.INDEX_EXTERNAL;
import static dev.tidemark.rig.audit.Operation.Kind.INDEX_IF_SEQ_NO;
import static dev.tidemark.rig.audit.Operation.Kind.UPDATE;
import static dev.tidemark.rig.audit.Operation.Kind.UPDATE_NOOP;
import static dev.tidemark.rig.audit.Read.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.rig.audit.Read.Content;
import dev.tidemark.rig.audit.Read.Label;
import dev.tidemark.rig.audit.Read.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each case continues a valid history, in which document 0 has version 1 at position 10 and version 2 at 20. */
class HistoryTest {
    private static final DocumentState FIRST = new DocumentState(true, 1, 10, 1, 1, 0);
    private static final DocumentState SECOND = new DocumentState(true, 2, 20, 2, 1, 0);
    private static final Query GET = new Query(Read.Kind.GET, 0, 0, NONE, NONE);

    record Case(String name, Consumer<Script> steps, List<Promise> violations) {
        @Override
        public String toString() {
            return name;
        }
    }

    /** Appends calls of 1 ms, one after the other. Tokens count the writes from 1. */
    static final class Script {
        final Recorder recorder = new Recorder();
        boolean allowRecreate;
        ClusterVersion clusterVersion = ClusterVersion.LATEST;
        long nowMillis;

        Script() {
            addWrite(INDEX, 0, 201, 10, 1).addWrite(UPDATE, 0, 200, 20, 2).addGet(10, FIRST);
            recorder.layoutsByGeneration.put(1L, 0);
        }

        Script advanceClock(long millis) {
            nowMillis += millis;
            return this;
        }

        Call createCall(int status) {
            nowMillis += 2;
            return new Call("eu", "gateway", (nowMillis - 1) * 1_000_000, nowMillis * 1_000_000, status);
        }

        Script addWrite(Operation.Kind kind, long condition, int status, long seqNo, long version) {
            Operation operation = new Operation(recorder.writes.size() + 1, 0, kind, condition);
            recorder.writes.add(new Write(operation, createCall(status), seqNo, version));
            return this;
        }

        Script addUnsaved(Operation.Kind kind, int status) {
            return addWrite(kind, 0, status, 0, 0);
        }

        Script addRead(Query query, int status, Label label, Content content) {
            recorder.reads.add(new Read(query, createCall(status), label, content, ""));
            return this;
        }

        Script addDocument(Read.Kind kind, long watermark, DocumentState state, int layoutMask) {
            Content content = new Content(List.of(state), layoutMask, NONE, NONE);
            return addRead(new Query(kind, 0, 0, NONE, NONE), 200, createLabel(watermark), content);
        }

        Script addGet(long watermark, DocumentState state) {
            return addDocument(Read.Kind.MULTI_GET, watermark, state, 0);
        }

        Script addTotals(long watermark, long count, long sum) {
            Query query = new Query(Read.Kind.AGGREGATION, NONE, 0, NONE, NONE);
            return addRead(query, 200, createLabel(watermark), new Content(List.of(), 0, count, sum));
        }

        Script addLabel(Label label) {
            return addRead(GET, 200, label, Content.EMPTY);
        }

        Script addDemand(long minWatermark, long maxLagMillis, int status) {
            return addRead(
                    new Query(Read.Kind.GET, 0, 0, minWatermark, maxLagMillis), status, createLabel(20), Content.EMPTY);
        }

        Script addFailedReads(int seconds) {
            for (int i = 0; i < seconds; i++) {
                recorder.reads.add(new Read(GET, advanceClock(1_000).createCall(503), null, Content.EMPTY, ""));
            }
            return this;
        }

        Script addRefresh(long seqNo) {
            recorder.refreshes.add(new History.Refresh(createCall(200), seqNo));
            return this;
        }

        Script addEpisode(List<String> disconnected, List<String> unavailable) {
            recorder.episodes.add(
                    new History.Episode("fault", 0, Long.MAX_VALUE, disconnected, unavailable, List.of()));
            return this;
        }

        Script useClusterVersion(ClusterVersion version) {
            clusterVersion = version;
            return this;
        }

        Script enableRecreate() {
            allowRecreate = true;
            return this;
        }

        History createHistory() {
            return recorder.createHistory(
                    new History.Limits(60_000, TimeUnit.SECONDS.toNanos(3), allowRecreate, clusterVersion));
        }

        private static Label createLabel(long watermark) {
            return new Label(watermark, 1, 50_000, false);
        }
    }

    private static Case createCase(String name, Consumer<Script> steps, Promise... violations) {
        return new Case(name, steps, List.of(violations));
    }

    static Stream<Case> listWriteCases() {
        Promise linearizable = Promise.LINEARIZABLE;
        return Stream.of(
                createCase(
                        "valid conditions",
                        s -> s.addWrite(INDEX_IF_SEQ_NO, 10, 409, 0, 0)
                                .addWrite(INDEX_IF_SEQ_NO, 20, 200, 30, 3)
                                .addWrite(INDEX_EXTERNAL, 9, 200, 40, 9)
                                .addWrite(INDEX_EXTERNAL, 9, 409, 0, 0)
                                .addWrite(UPDATE_NOOP, 0, 200, 40, 9)
                                .addWrite(DELETE, 0, 200, 50, 10)
                                .addWrite(DELETE, 0, 404, 60, 11)
                                .addUnsaved(CREATE, 410)
                                .addUnsaved(UPDATE, 404)),
                createCase("position used twice", s -> s.addWrite(INDEX, 0, 200, 20, 3), Promise.WRITE_ORDER),
                createCase(
                        "write below a watermark",
                        s -> s.addTotals(40, 1, 3).addWrite(INDEX, 0, 200, 30, 3),
                        Promise.WRITE_ORDER),
                createCase("version repeated", s -> s.addWrite(INDEX, 0, 200, 30, 2), linearizable),
                createCase("version skipped", s -> s.addWrite(INDEX, 0, 200, 30, 4), linearizable),
                createCase("old if_seq_no saved", s -> s.addWrite(INDEX_IF_SEQ_NO, 10, 200, 30, 3), linearizable),
                createCase("current if_seq_no refused", s -> s.addWrite(INDEX_IF_SEQ_NO, 20, 409, 0, 0), linearizable),
                createCase(
                        "equal external version saved",
                        s -> s.addWrite(INDEX_EXTERNAL, 9, 200, 30, 9).addWrite(INDEX_EXTERNAL, 9, 200, 40, 9),
                        linearizable),
                createCase(
                        "external version equal to _version saved in 0.3",
                        s -> s.useClusterVersion(ClusterVersion.V0_3).addWrite(INDEX_EXTERNAL, 2, 200, 30, 2),
                        linearizable),
                createCase(
                        "external version equal to _version refused in 0.3",
                        s -> s.useClusterVersion(ClusterVersion.V0_3).addWrite(INDEX_EXTERNAL, 2, 409, 0, 0)),
                createCase(
                        "external version consumed by an update",
                        s -> s.addWrite(INDEX_EXTERNAL, 2, 409, 0, 0),
                        linearizable),
                createCase("external version below _version", s -> s.addWrite(INDEX_EXTERNAL, 1, 200, 30, 3)),
                createCase("second create saved", s -> s.addWrite(CREATE, 0, 201, 30, 3), linearizable),
                createCase("noop from an old state", s -> s.addWrite(UPDATE_NOOP, 0, 200, 10, 1), linearizable),
                createCase(
                        "create after a delete",
                        s -> s.addWrite(DELETE, 0, 200, 30, 3).addWrite(CREATE, 0, 201, 40, 4),
                        linearizable),
                createCase(
                        "allowed create after a delete",
                        s -> s.enableRecreate()
                                .addWrite(DELETE, 0, 200, 30, 3)
                                .addGet(30, ABSENT)
                                .addWrite(CREATE, 0, 201, 40, 4)
                                .addGet(40, new DocumentState(true, 4, 40, 4, 4, 0))),
                createCase(
                        "create after a versioned delete refused",
                        s -> s.enableRecreate()
                                .addWrite(DELETE_EXTERNAL, 9, 200, 30, 9)
                                .addUnsaved(CREATE, 410)),
                createCase(
                        "create after a versioned delete saved",
                        s -> s.enableRecreate()
                                .addWrite(DELETE_EXTERNAL, 9, 200, 30, 9)
                                .addWrite(CREATE, 0, 201, 40, 10),
                        linearizable),
                createCase(
                        "refusal before its cause was sent",
                        s -> s.addUnsaved(INDEX, 410).addWrite(DELETE, 0, 200, 30, 3),
                        linearizable),
                createCase(
                        "refusal concurrent with its cause",
                        s -> s.addUnsaved(INDEX, 410).advanceClock(-2).addWrite(DELETE, 0, 200, 30, 3)),
                createCase(
                        "429 saved",
                        s -> s.addUnsaved(INDEX, 429).addGet(30, new DocumentState(true, 3, 30, 3, 3, 0)),
                        Promise.REFUSED_NOT_SAVED,
                        Promise.EXACT_DOCUMENTS));
    }

    static Stream<Case> listUnknownOutcomeCases() {
        DocumentState third = new DocumentState(true, 3, 30, 3, 3, 0);
        DocumentState overwritten = new DocumentState(true, 4, 40, 3, 3, 0);
        return Stream.of(
                createCase("never saved", s -> s.addUnsaved(INDEX, 503).addGet(90, SECOND)),
                createCase(
                        "saved and read",
                        s -> s.addUnsaved(INDEX, 503).addGet(29, SECOND).addGet(30, third)),
                createCase("saved and overwritten", s -> s.addUnsaved(INDEX, 0).addWrite(INDEX, 0, 200, 40, 4)),
                createCase(
                        "delete saved late",
                        s -> s.addUnsaved(DELETE, 504)
                                .addGet(90, SECOND)
                                .addTotals(95, 0, 0)
                                .addGet(99, ABSENT)),
                createCase(
                        "saved after a write within its timeout",
                        s -> s.addUnsaved(INDEX, 503)
                                .advanceClock(29_000)
                                .addWrite(INDEX, 0, 200, 30, 3)
                                .addGet(40, overwritten)),
                createCase(
                        "saved after a write past its timeout",
                        s -> s.addUnsaved(INDEX, 503)
                                .advanceClock(31_000)
                                .addWrite(INDEX, 0, 200, 30, 3)
                                .addGet(40, overwritten),
                        Promise.EXACT_DOCUMENTS),
                createCase(
                        "saved before a write past its timeout",
                        s -> s.addUnsaved(INDEX, 503)
                                .advanceClock(31_000)
                                .addGet(28, SECOND)
                                .addWrite(INDEX, 0, 200, 30, 4)),
                createCase(
                        "saved late without a response",
                        s -> s.addUnsaved(INDEX, 0)
                                .advanceClock(31_000)
                                .addWrite(INDEX, 0, 200, 30, 3)
                                .addGet(40, overwritten)),
                createCase(
                        "saved twice",
                        s -> s.addUnsaved(INDEX, 503).addWrite(INDEX, 0, 200, 50, 5),
                        Promise.LINEARIZABLE),
                createCase(
                        "hidden at its position",
                        s -> s.addUnsaved(INDEX, 503).addGet(30, SECOND).addGet(31, third),
                        Promise.EXACT_DOCUMENTS),
                createCase(
                        "saved before it was sent",
                        s -> s.addGet(30, ABSENT).addUnsaved(DELETE, 503),
                        Promise.EXACT_DOCUMENTS),
                createCase(
                        "refusal by a delete that was not saved",
                        s -> s.addUnsaved(DELETE, 503).addUnsaved(INDEX, 410).addWrite(INDEX, 0, 200, 30, 3),
                        Promise.LINEARIZABLE),
                createCase(
                        "counted, but never saved",
                        s -> s.addUnsaved(DELETE, 503).addTotals(30, 0, 0).addGet(40, SECOND),
                        Promise.EXACT_TOTALS));
    }

    static Stream<Case> listContentCases() {
        Promise exact = Promise.EXACT_DOCUMENTS;
        return Stream.of(
                createCase(
                        "valid reads",
                        s -> s.addGet(19, FIRST)
                                .addTotals(19, 1, 1)
                                .addGet(20, SECOND)
                                .addTotals(20, 1, 2)),
                createCase("behind the watermark", s -> s.addGet(20, FIRST), exact),
                createCase("ahead of the watermark", s -> s.addGet(19, SECOND), exact),
                createCase("missing", s -> s.addGet(20, ABSENT), exact),
                createCase(
                        "update replaced the source",
                        s -> s.addGet(20, new DocumentState(true, 2, 20, 2, 2, 0)),
                        exact),
                createCase(
                        "increment counted once",
                        s -> s.addWrite(Operation.Kind.INCREMENT, 0, 200, 30, 3)
                                .addGet(30, new DocumentState(true, 3, 30, 3, 1, 1))),
                createCase(
                        "increment counted twice",
                        s -> s.addWrite(Operation.Kind.INCREMENT, 0, 200, 30, 3)
                                .addGet(30, new DocumentState(true, 3, 30, 3, 1, 2)),
                        exact),
                createCase("lost write", s -> s.addDocument(Read.Kind.FINAL_SEARCH, 20, FIRST, 0), Promise.DURABLE),
                createCase("wrong count", s -> s.addTotals(20, 2, NONE), Promise.EXACT_TOTALS),
                createCase("old sum", s -> s.addTotals(20, 1, 1), Promise.EXACT_TOTALS),
                createCase(
                        "version falls",
                        s -> s.addGet(20, SECOND).addGet(10, FIRST),
                        Promise.VERSION_ORDER,
                        Promise.WATERMARK_ORDER),
                createCase(
                        "concurrent reads differ",
                        s -> s.addGet(20, SECOND).advanceClock(-2).addGet(10, FIRST)),
                createCase(
                        "resurrection",
                        s -> s.addWrite(DELETE, 0, 200, 30, 3)
                                .addGet(30, ABSENT)
                                .addGet(30, SECOND),
                        Promise.VERSION_ORDER,
                        exact),
                createCase("one layout", s -> s.addDocument(Read.Kind.SEARCH, 20, SECOND, 0b01)),
                createCase(
                        "mixed layouts",
                        s -> s.addDocument(Read.Kind.SEARCH, 20, SECOND, 0b11),
                        Promise.ONE_GENERATION),
                createCase(
                        "other layout",
                        s -> s.addDocument(Read.Kind.SEARCH, 20, SECOND, 0b10),
                        Promise.ONE_GENERATION));
    }

    static Stream<Case> listLabelCases() {
        Promise demand = Promise.FRESHNESS_DEMAND;
        return Stream.of(
                createCase("watermark falls", s -> s.addGet(15, FIRST).addGet(14, FIRST), Promise.WATERMARK_ORDER),
                createCase(
                        "generation falls",
                        s -> s.addLabel(new Label(20, 2, 0, false)).addGet(20, SECOND),
                        Promise.GENERATION_ORDER),
                createCase(
                        "lag understated",
                        s -> s.advanceClock(500).addLabel(new Label(10, 1, 400, false)),
                        Promise.LAG_BOUND),
                createCase("lag bounded", s -> s.advanceClock(500).addLabel(new Label(10, 1, 510, false))),
                createCase("high lag not stale", s -> s.addLabel(new Label(20, 1, 60_001, false)), Promise.STALE_LABEL),
                createCase(
                        "unknown lag not stale", s -> s.addLabel(new Label(20, 1, NONE, false)), Promise.STALE_LABEL),
                createCase("low lag stale", s -> s.addLabel(new Label(20, 1, 100, true)), Promise.STALE_LABEL),
                createCase(
                        "valid demands",
                        s -> s.addDemand(20, NONE, 200).addDemand(21, NONE, 412).addDemand(NONE, 9, 412)),
                createCase("unmet min_watermark served", s -> s.addDemand(21, NONE, 200), demand),
                createCase("unmet max_lag served", s -> s.addDemand(NONE, 100, 200), demand),
                createCase("met demand refused", s -> s.addDemand(20, NONE, 412), demand),
                createCase("refresh of a write", s -> s.addRefresh(20).addGet(10, FIRST), Promise.REFRESH),
                createCase("refresh of the index", s -> s.addRefresh(0).addGet(10, FIRST), Promise.REFRESH));
    }

    static Stream<Case> listLagCases() {
        List<String> region = List.of("eu");
        return Stream.of(
                createCase(
                        "lag under the limit",
                        s -> s.advanceClock(2_900).addGet(10, FIRST).addGet(20, SECOND)),
                createCase("lag over the limit", s -> s.advanceClock(3_100).addGet(10, FIRST), Promise.LAG_LIMIT),
                createCase(
                        "lag while cut off",
                        s -> s.addEpisode(region, List.of()).advanceClock(9_000).addGet(10, FIRST)),
                createCase("stalled auditor", s -> s.advanceClock(9_000).addGet(20, SECOND)),
                createCase(
                        "no answers",
                        s -> s.addFailedReads(6).addGet(20, SECOND),
                        Promise.LAG_LIMIT,
                        Promise.AVAILABLE),
                createCase(
                        "no answers while cut off",
                        s -> s.addEpisode(region, List.of()).addFailedReads(6),
                        Promise.AVAILABLE),
                createCase(
                        "no answers without a majority",
                        s -> s.addEpisode(List.of(), region).addFailedReads(6)));
    }

    @ParameterizedTest
    @MethodSource({"listWriteCases", "listUnknownOutcomeCases", "listContentCases", "listLabelCases", "listLagCases"})
    void reportsExactlyThePlantedDefects(Case testCase) {
        Script script = new Script();
        testCase.steps.accept(script);

        assertThat(script.createHistory().checkPromises().listViolatedTallies())
                .extracting(Findings.Tally::promise)
                .containsExactlyInAnyOrderElementsOf(testCase.violations);
    }

    @Test
    void savedHistoryKeepsItsViolations(@TempDir Path directory) throws IOException {
        Script script =
                new Script().addGet(20, FIRST).addFailedReads(1).addRefresh(0).addEpisode(List.of(), List.of());
        script.recorder.checkNow(Promise.RECOVERY, false, "a node has exited");
        History history = script.createHistory();
        history.writeFile(directory.resolve("history"));

        History restored = History.readFile(directory.resolve("history"));

        assertThat(restored).isEqualTo(history);
        assertThat(restored.checkPromises().listViolatedTallies())
                .extracting(Findings.Tally::promise)
                .containsExactly(Promise.EXACT_DOCUMENTS, Promise.RECOVERY);
    }

    @Test
    void readsADocumentStateWithoutAViewCount() {
        assertThat(History.MAPPER.readValue("[true,2,20,2,1]", DocumentState.class))
                .isEqualTo(SECOND);
    }
}

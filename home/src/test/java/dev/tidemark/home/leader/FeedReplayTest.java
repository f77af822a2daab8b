package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static dev.tidemark.home.leader.Writes.withCondition;
import static dev.tidemark.protocol.home.WriteCondition.VersionType.EXTERNAL;
import static dev.tidemark.protocol.home.WriteCondition.VersionType.EXTERNAL_GTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.home.leader.WriteRulesTest.AllowRecreate;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A database's ordered feed, whose connector rewinds, beside unversioned writes. */
class FeedReplayTest {
    private static final int FEED_COUNT = 150;

    private enum Action {
        INDEX,
        CREATE,
        UPDATE,
        UPSERT,
        DELETE
    }

    /** {@code condition} is null for an unversioned event. */
    private record Event(
            Action action,
            Map<String, Integer> fields,
            @Nullable WriteCondition condition) {
        WriteOperation toOperation(String id) {
            String json = Json.MAPPER.writeValueAsString(fields);
            return withCondition(
                    switch (action) {
                        case INDEX -> createIndexWrite(id, json);
                        case CREATE ->
                            new WriteOperation(WriteOperation.Type.CREATE, INDEX_NAME, id, json.getBytes(UTF_8), null);
                        case UPDATE -> createUpdate(id, "{'doc':" + json + "}");
                        case UPSERT -> createUpdate(id, "{'doc':" + json + ",'doc_as_upsert':true}");
                        case DELETE -> createDelete(id);
                    },
                    condition);
        }
    }

    /** The events of one id, and the database's row after them, which is null if it is deleted. */
    private record Feed(List<Event> events, @Nullable Map<String, Integer> row) {}

    @Test
    void acceptsTheNextExternalVersionAfterUnversionedUpdates() {
        SimulatedHome home = createHome(1, AllowRecreate.FALSE, false);
        WriteOperation put = createIndexWrite("a", "{'views':0}");
        WriteOperation update = createUpdate("a", "{'doc':{'views':1},'detect_noop':false}");

        List<WriteResult> results = home.write(
                withCondition(put, createVersion(EXTERNAL, 10)),
                update,
                update,
                withCondition(put, createVersion(EXTERNAL_GTE, 10)),
                withCondition(put, createVersion(EXTERNAL, 11)),
                withCondition(put, createVersion(EXTERNAL_GTE, 11)),
                update,
                withCondition(createDelete("a"), createVersion(EXTERNAL, 11)),
                withCondition(createDelete("a"), createVersion(EXTERNAL, 12)));

        assertThat(results)
                .map(WriteResult::getHttpStatus)
                .containsExactly(201, 200, 200, 409, 200, 200, 200, 409, 200);
        assertThat(results).map(WriteResult::version).containsExactly(10L, 11L, 12L, 0L, 13L, 13L, 14L, 0L, 15L);
        assertThat(results.get(3).error().reason()).contains("current external version [10]");
    }

    @Test
    void restoresBothVersionsOfAnExportedRow() {
        SimulatedHome home = createHome(1, AllowRecreate.FALSE, false);
        long seqNo = home.write(withCondition(createIndexWrite("a", "{}"), createVersion(EXTERNAL, 10)))
                .getFirst()
                .seqNo();
        BiFunction<Long, String, WriteOperation> rowFactory = (version, externalVersion) -> withCondition(
                createIndexWrite("a", "{'views':3}"),
                new WriteCondition(
                        EXTERNAL_GTE, version, null, null, seqNo, true, ExternalVersion.parseText(externalVersion)));

        assertThat(home.write(
                        rowFactory.apply(9L, "10:earlier_put"),
                        rowFactory.apply(13L, "9:earlier_put"),
                        rowFactory.apply(13L, "10:earlier_put"),
                        rowFactory.apply(13L, "10:earlier_put"),
                        withCondition(createIndexWrite("a", "{}"), createVersion(EXTERNAL_GTE, 10)),
                        withCondition(createDelete("a"), createVersion(EXTERNAL, 11))))
                .map(result -> result.getHttpStatus() + " " + result.outcome() + " " + result.version())
                .containsExactly(
                        "400 FAILED 0",
                        "409 FAILED 0",
                        "200 UPDATED 13",
                        "200 NOOP 13",
                        "409 FAILED 0",
                        "200 DELETED 14");
    }

    @Test
    void deletesADocumentAtTheHighestVersion() {
        SimulatedHome home = createHome(1, AllowRecreate.FALSE, false);

        assertThat(home.write(
                        withCondition(createIndexWrite("a", "{}"), createVersion(EXTERNAL, Long.MAX_VALUE)),
                        createDelete("a")))
                .map(WriteResult::version)
                .containsExactly(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    @Test
    void deletesAgainWhatAReplayedUpsertRecreated() {
        SimulatedHome home = createHome(1, AllowRecreate.ALWAYS, false);
        WriteOperation upsert = createUpdate("a", "{'doc':{},'doc_as_upsert':true}");
        WriteOperation delete = withCondition(createDelete("a"), createVersion(EXTERNAL, 101));

        assertThat(home.write(upsert, delete, upsert, delete, delete))
                .map(WriteResult::getHttpStatus)
                .containsExactly(201, 200, 201, 200, 409);
    }

    @Property(tries = 24)
    void leavesAnIdDeletedWhoseLastEventIsADelete(
            @ForAll long seed, @ForAll AllowRecreate allowRecreate, @ForAll boolean skipWrites) {
        SimulatedHome home = createHome(seed, allowRecreate, skipWrites);
        Random random = new Random(seed);
        Map<String, List<Event>> deliveriesById = new HashMap<>();
        while (deliveriesById.size() < FEED_COUNT) {
            List<Event> events = generateFeed(random, allowRecreate, true).events();
            if (events.getLast().action() == Action.DELETE) {
                String id = "id" + deliveriesById.size();
                deliveriesById.put(id, deliverWithRewinds(home, random, id, events));
            }
        }

        Map<String, DocumentRecord> recordsById = collectLastRecords(home);
        deliveriesById.forEach((id, deliveries) ->
                assertThat(recordsById.get(id)).as("%s", deliveries).isInstanceOf(DocumentRecord.Delete.class));
    }

    @Property(tries = 24)
    void convergesToTheRowOfTheDatabase(
            @ForAll long seed, @ForAll AllowRecreate allowRecreate, @ForAll boolean skipWrites) {
        SimulatedHome home = createHome(seed, allowRecreate, skipWrites);
        Random random = new Random(seed);
        List<Feed> feeds = Stream.generate(() -> generateFeed(random, allowRecreate, false))
                .limit(FEED_COUNT)
                .toList();
        List<List<Event>> deliveriesByFeed = IntStream.range(0, FEED_COUNT)
                .mapToObj(index -> deliverWithRewinds(
                        home, random, "id" + index, feeds.get(index).events()))
                .toList();

        Map<String, DocumentRecord> recordsById = collectLastRecords(home);
        int exactCount = 0;
        for (int index = 0; index < FEED_COUNT; index++) {
            Feed feed = feeds.get(index);
            List<Event> deliveries = deliveriesByFeed.get(index);
            Object source = recordsById.get("id" + index) instanceof DocumentRecord.Put put
                    ? Json.MAPPER.readValue(put.source(), Map.class)
                    : null;
            List<Action> ambiguousActions = listAmbiguousActions(feed.events(), deliveries, true);
            // Only under ALWAYS does an unversioned index operation undo an ambiguous delete.
            if (allowRecreate != AllowRecreate.ALWAYS
                    && listAmbiguousActions(feed.events(), deliveries, false).contains(Action.DELETE)) {
                continue;
            }
            if (ambiguousActions.isEmpty()) {
                assertThat(source).as("%s", deliveries).isEqualTo(feed.row());
                exactCount++;
            } else if (!ambiguousActions.contains(Action.DELETE)) {
                assertThat(source).as("%s", deliveries).isNotNull();
            }
        }
        assertThat(exactCount).isGreaterThan(FEED_COUNT / 2);
    }

    /**
     * If the last event that replaces the whole document is a versioned index operation, returns the actions of the
     * earlier unversioned events that were delivered after its version. Home cannot distinguish them from new writes,
     * which a repetition of that operation must not undo.
     */
    private static List<Action> listAmbiguousActions(
            List<Event> events, List<Event> deliveries, boolean unversionedIndexReplaces) {
        Event replacement = events.reversed().stream()
                .filter(event ->
                        (event.action() == Action.INDEX && (unversionedIndexReplaces || event.condition() != null))
                                || event.action() == Action.DELETE)
                .findFirst()
                .orElse(null);
        if (replacement == null || replacement.action() == Action.DELETE || replacement.condition() == null) {
            return List.of();
        }
        return deliveries.stream()
                .dropWhile(event -> event.condition() == null
                        || event.condition().version() < replacement.condition().version())
                .filter(event -> event.condition() == null
                        && event.action() != Action.CREATE
                        && events.indexOf(event) < events.indexOf(replacement))
                .map(Event::action)
                .toList();
    }

    /** Unless {@code includesRefusedEvents}, each event is valid after those before it. */
    private static Feed generateFeed(Random random, AllowRecreate allowRecreate, boolean includesRefusedEvents) {
        List<Event> events = new ArrayList<>();
        Map<String, Integer> row = null;
        long version = random.nextBoolean() ? 0 : 100;
        for (int eventCount = 1 + random.nextInt(10); events.size() < eventCount; ) {
            Action action = Action.values()[random.nextInt(Action.values().length)];
            boolean versioned = (action == Action.INDEX || action == Action.DELETE) && random.nextInt(3) > 0;
            boolean canCreate = events.isEmpty()
                    || allowRecreate == AllowRecreate.ALWAYS
                    || (allowRecreate == AllowRecreate.TRUE && (versioned || action == Action.CREATE));
            boolean valid = switch (action) {
                case INDEX, UPSERT -> row != null || canCreate;
                case CREATE -> row == null && canCreate;
                case UPDATE -> row != null;
                case DELETE -> true;
            };
            if (!valid && !includesRefusedEvents) {
                continue;
            }

            WriteCondition condition = null;
            if (versioned) {
                boolean gte = random.nextBoolean();
                boolean followsVersionedPut = row != null && events.getLast().condition() != null;
                version += random.nextInt(gte && (action == Action.DELETE || followsVersionedPut) ? 0 : 1, 3);
                condition = createVersion(gte ? EXTERNAL_GTE : EXTERNAL, version);
            }
            Map<String, Integer> fields = Map.of("f" + random.nextInt(3), events.size());
            events.add(new Event(action, fields, condition));
            if (action == Action.DELETE) {
                row = null;
            } else if (valid) {
                row = row == null || action == Action.INDEX ? new HashMap<>() : row;
                row.putAll(fields);
            }
        }
        return new Feed(events, row);
    }

    /** Delivers all events, and then a suffix. Either pass may also rewind midway. Returns the deliveries in order. */
    private static List<Event> deliverWithRewinds(SimulatedHome home, Random random, String id, List<Event> events) {
        List<Event> deliveries = new ArrayList<>();
        for (int startOffset : List.of(0, random.nextInt(events.size() + 1))) {
            for (int offset = startOffset; offset < events.size(); ) {
                deliveries.add(events.get(offset));
                offset = random.nextInt(10) == 0 ? random.nextInt(offset + 1) : offset + 1;
            }
        }
        home.write(deliveries.stream().map(event -> event.toOperation(id)).toArray(WriteOperation[]::new));
        return deliveries;
    }

    /** Also asserts that no version falls. */
    private static Map<String, DocumentRecord> collectLastRecords(SimulatedHome home) {
        Map<String, DocumentRecord> recordsById = new HashMap<>();
        for (LogRecord record : home.listFullStateRecords()) {
            if (record instanceof DocumentRecord document) {
                DocumentRecord previous = recordsById.put(document.id(), document);
                assertThat(document.version()).isGreaterThanOrEqualTo(previous == null ? 0 : previous.version());
            }
        }
        return recordsById;
    }

    private static SimulatedHome createHome(long seed, AllowRecreate allowRecreate, boolean skipWrites) {
        SimulatedHome home = new SimulatedHome(seed, Map.of());
        home.createIndex(
                INDEX_NAME,
                "{'settings':{'allow_recreate':'" + allowRecreate + "','skip_writes_to_deleted':" + skipWrites + "}}");
        return home;
    }

    private static WriteCondition createVersion(VersionType type, long version) {
        return new WriteCondition(type, version, null, null);
    }

    private static WriteOperation createDelete(String id) {
        return new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, id, new byte[0], null);
    }
}

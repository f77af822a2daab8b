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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A database's ordered feed, whose connector rewinds, beside unversioned writes. */
class FeedReplayTest {
    private static final int FEED_COUNT = 150;

    private enum Action {
        INDEX,
        CREATE,
        UPDATE,
        UPSERT,
        INCREMENT,
        DELETE
    }

    /** {@code condition} is null for an unversioned event. {@code fields} differs among the events of one id. */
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
                        case INCREMENT -> createUpdate(id, "{'script':'ctx._source.f0 += 100'}");
                        case DELETE -> createDelete(id);
                    },
                    condition);
        }

        /** Returns the row after this event. A deleted row is null. */
        @Nullable
        Map<String, Integer> applyTo(@Nullable Map<String, Integer> row) {
            if (action == Action.DELETE) {
                return null;
            }
            Map<String, Integer> next = row == null || action == Action.INDEX ? new HashMap<>() : new HashMap<>(row);
            if (action == Action.INCREMENT) {
                next.merge("f0", 100, Integer::sum);
            } else {
                next.putAll(fields);
            }
            return next;
        }
    }

    /** The events of one id, their order with rewinds, and the database's row after them, which is null if it is deleted. */
    private record Feed(
            List<Event> events,
            List<Event> deliveries,
            @Nullable Map<String, Integer> row) {}

    private record Delivery(Event event, WriteResult result) {}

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
    void recreatesAnIdAfterAVersionedDeleteOnlyWithAHigherVersion() {
        SimulatedHome home = createHome(1, AllowRecreate.ALWAYS, false);
        WriteOperation upsert = createUpdate("a", "{'doc':{},'doc_as_upsert':true}");
        WriteOperation delete = withCondition(createDelete("a"), createVersion(EXTERNAL, 101));

        List<WriteResult> results =
                home.write(upsert, delete, upsert, delete, withCondition(upsert, createVersion(EXTERNAL, 102)), delete);

        assertThat(results).map(WriteResult::getHttpStatus).containsExactly(201, 200, 410, 409, 201, 409);
        assertThat(results.get(2).error().reason()).contains("external version [101]");
    }

    @Test
    void refusesAReplayOfUpdatesThatDependOnTheStoredSource() {
        SimulatedHome home = createHome(1, AllowRecreate.FALSE, false);
        home.write(createIndexWrite("a", "{'state':'draft','location':{'lat':1,'lon':2}}"));
        List<String> patches =
                List.of("{'state':'open'}", "{'state':'sold','location':{'lat':3}}", "{'location':null}");
        WriteOperation[] feed = IntStream.range(0, patches.size())
                .mapToObj(index -> withCondition(
                        createUpdate("a", "{'doc':" + patches.get(index) + "}"), createVersion(EXTERNAL, index + 1)))
                .toArray(WriteOperation[]::new);

        assertThat(home.write(feed)).map(WriteResult::getHttpStatus).containsExactly(200, 200, 200);
        assertThat(home.write(feed)).map(WriteResult::getHttpStatus).containsExactly(409, 409, 409);
        assertThat(home.getLastSource()).isEqualTo("{'state':'sold','location':null}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'doc':{'state':'sold','location':{'lat':3}}}",
                "{'doc':{'location.lat':3,'state':'sold'}}",
                "{'script':'ctx._source.state = 1; ctx._source.location.lat = 3'}"
            })
    void confirmsNoUnversionedPartialPointWhoseReplayWouldDropAnotherField(String body) {
        SimulatedHome home = createHome(1, AllowRecreate.FALSE, false);
        home.write(createIndexWrite("a", "{'state':'open','location':{'lat':1,'lon':2}}"));

        assertThat(home.write(createUpdate("a", body)).getFirst().toString())
                .contains("cannot update only [lat] of the geo point [location] together with other fields");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'script':'ctx._source.f0 = 2; ctx._source.sale.buyer = 7'}      | {'sale':null}
            {'script':'ctx._source.f0 = 2; ctx._source.sale.buyer = 7'}      | {'sale':[]}
            {'script':'ctx._source.f0 = 2; ctx._source.location.lat = 3; ctx._source.location.lon = 4'} | {'location':null}
            {'doc':{'f0':2,'location':{'lat':3,'lon':4}}}                    | {'location':'5,6'}
            """)
    void convergesInAnUnversionedReplayAfterAClearedObject(String body, String lastPatch) {
        SimulatedHome home = createHome(1, AllowRecreate.FALSE, false);
        home.write(createIndexWrite("a", "{'f0':0,'sale':{},'location':{'lat':1,'lon':2}}"));
        WriteOperation[] feed = {
            createUpdate("a", "{'doc':{'f0':1}}"),
            createUpdate("a", "{'doc':{'location':{'lat':9}}}"),
            createUpdate("a", body),
            createUpdate("a", "{'doc':" + lastPatch + "}")
        };
        assertThat(home.write(feed)).map(WriteResult::getHttpStatus).containsOnly(200);
        String expectedSource = home.getLastSource();

        home.write(feed);

        assertThat(home.getLastSource()).isEqualTo(expectedSource);
    }

    @Property(tries = 24)
    void leavesAnIdDeletedWhoseLastEventIsADelete(
            @ForAll long seed, @ForAll AllowRecreate allowRecreate, @ForAll boolean skipWrites) {
        SimulatedHome home = createHome(seed, allowRecreate, skipWrites);
        Random random = new Random(seed);
        Map<String, List<Delivery>> deliveriesById = new HashMap<>();
        while (deliveriesById.size() < FEED_COUNT) {
            List<Event> events = generateFeed(random, 0.6);
            if (events.getLast().action() == Action.DELETE) {
                String id = "id" + deliveriesById.size();
                deliveriesById.put(id, deliverEvents(home, id, addRewinds(random, events)));
            }
        }

        Map<String, DocumentRecord> recordsById = collectLastRecords(home);
        deliveriesById.forEach((id, deliveries) ->
                assertThat(recordsById.get(id)).as("%s", deliveries).isInstanceOf(DocumentRecord.Delete.class));
    }

    /**
     * The model knows no version rule. It applies each confirmed write, but a versioned one only once, so a retry or replay that
     * undoes a later write differs from it. Another client writes the same ids without versions.
     */
    @Property(tries = 24)
    void appliesEachVersionedWriteOfAMixedFeedOnceAndInOrder(
            @ForAll long seed, @ForAll AllowRecreate allowRecreate, @ForAll boolean skipWrites) {
        SimulatedHome home = createHome(seed, allowRecreate, skipWrites);
        Random random = new Random(seed);
        Map<String, List<Delivery>> deliveriesById = new HashMap<>();
        while (deliveriesById.size() < FEED_COUNT) {
            List<Event> events = addRewinds(random, generateFeed(random, 0.6));
            generateFeed(random, 0).forEach(event -> events.add(random.nextInt(events.size() + 1), event));
            String id = "id" + deliveriesById.size();
            deliveriesById.put(id, deliverEvents(home, id, events));
        }

        Map<String, DocumentRecord> recordsById = collectLastRecords(home);
        deliveriesById.forEach((id, deliveries) -> {
            Map<String, Integer> row = null;
            List<Event> versionedEvents = new ArrayList<>();
            for (Delivery delivery : deliveries) {
                Event event = delivery.event();
                if (delivery.result().hasRecord() && !versionedEvents.contains(event)) {
                    row = event.applyTo(row);
                    if (event.condition() != null) {
                        versionedEvents.add(event);
                    }
                }
            }
            assertThat(parseRow(recordsById.get(id))).as("%s", deliveries).isEqualTo(row);
            assertThat(versionedEvents.stream()
                            .map(event -> event.condition().version())
                            .toList())
                    .as("%s", deliveries)
                    .isSorted();
        });
    }

    /** The feed has a version on every event, or on none. Without versions it has no increments, and no refused events. */
    @Property(tries = 24)
    void convergesToTheRowOfTheDatabase(
            @ForAll long seed, @ForAll AllowRecreate allowRecreate, @ForAll boolean skipWrites) {
        SimulatedHome home = createHome(seed, allowRecreate, skipWrites);
        Random random = new Random(seed);
        Map<String, Map<String, Integer>> rowsById = new HashMap<>();
        while (rowsById.size() < FEED_COUNT) {
            boolean versioned = random.nextBoolean();
            List<Event> events = new ArrayList<>();
            Map<String, Integer> row = null;
            for (Event event : generateFeed(random, versioned ? 1 : 0)) {
                boolean canCreate = events.isEmpty()
                        || allowRecreate == AllowRecreate.ALWAYS
                        || (allowRecreate == AllowRecreate.TRUE && (versioned || event.action() == Action.CREATE));
                boolean valid = switch (event.action()) {
                    case INDEX, UPSERT -> row != null || canCreate;
                    case CREATE -> row == null && canCreate && !versioned;
                    case UPDATE -> row != null;
                    case INCREMENT -> row != null && row.containsKey("f0") && versioned;
                    case DELETE -> true;
                };
                if (valid) {
                    events.add(event);
                    row = event.applyTo(row);
                }
            }
            if (!events.isEmpty()) {
                String id = "id" + rowsById.size();
                deliverEvents(home, id, addRewinds(random, events));
                rowsById.put(id, row);
            }
        }

        Map<String, DocumentRecord> recordsById = collectLastRecords(home);
        rowsById.forEach(
                (id, row) -> assertThat(parseRow(recordsById.get(id))).as(id).isEqualTo(row));
    }

    /** Index operations and deletes may have versions, also equal ones. The oracle is the database's row, and reads no response. */
    @Property(tries = 24)
    void convergesToTheRowOfTheDatabaseInAMixedFeed(
            @ForAll long seed, @ForAll AllowRecreate allowRecreate, @ForAll boolean skipWrites) {
        SimulatedHome home = createHome(seed, allowRecreate, skipWrites);
        Random random = new Random(seed);
        List<Feed> feeds = Stream.generate(() -> generateMixedFeed(random, allowRecreate))
                .limit(FEED_COUNT)
                .toList();
        for (int index = 0; index < FEED_COUNT; index++) {
            deliverEvents(home, "id" + index, feeds.get(index).deliveries());
        }

        Map<String, DocumentRecord> recordsById = collectLastRecords(home);
        int exactCount = 0;
        for (int index = 0; index < FEED_COUNT; index++) {
            Feed feed = feeds.get(index);
            Object source = parseRow(recordsById.get("id" + index));
            List<Action> ambiguousActions = listAmbiguousActions(feed, true);
            // Only under ALWAYS does an unversioned index operation undo an ambiguous delete.
            if (allowRecreate != AllowRecreate.ALWAYS
                    && listAmbiguousActions(feed, false).contains(Action.DELETE)) {
                continue;
            }
            if (ambiguousActions.isEmpty()) {
                assertThat(source).as("%s", feed).isEqualTo(feed.row());
                exactCount++;
            } else if (!ambiguousActions.contains(Action.DELETE)) {
                assertThat(source).as("%s", feed).isNotNull();
            }
        }
        assertThat(exactCount).isGreaterThan(FEED_COUNT / 2);
    }

    /**
     * If the last event that replaces the whole document is a versioned index operation, returns the actions of the
     * earlier unversioned events that were delivered after its version. Home cannot distinguish them from new writes,
     * which a repetition of that operation must not undo.
     */
    private static List<Action> listAmbiguousActions(Feed feed, boolean unversionedIndexReplaces) {
        List<Event> events = feed.events();
        Event replacement = events.reversed().stream()
                .filter(event ->
                        (event.action() == Action.INDEX && (unversionedIndexReplaces || event.condition() != null))
                                || event.action() == Action.DELETE)
                .findFirst()
                .orElse(null);
        if (replacement == null || replacement.action() == Action.DELETE || replacement.condition() == null) {
            return List.of();
        }
        return feed.deliveries().stream()
                .dropWhile(event -> event.condition() == null
                        || event.condition().version() < replacement.condition().version())
                .filter(event -> event.condition() == null
                        && event.action() != Action.CREATE
                        && events.indexOf(event) < events.indexOf(replacement))
                .map(Event::action)
                .toList();
    }

    /** Each event is valid after those before it, so only a versioned one follows a versioned delete. */
    private static Feed generateMixedFeed(Random random, AllowRecreate allowRecreate) {
        List<Event> events = new ArrayList<>();
        Map<String, Integer> row = null;
        boolean hasVersionedTombstone = false;
        long version = random.nextBoolean() ? 0 : 100;
        for (int eventCount = 1 + random.nextInt(10); events.size() < eventCount; ) {
            Action action = Action.values()[random.nextInt(Action.values().length)];
            boolean versioned = (action == Action.INDEX || action == Action.DELETE) && random.nextInt(3) > 0;
            boolean canCreate = events.isEmpty()
                    || ((versioned || !hasVersionedTombstone)
                            && (allowRecreate == AllowRecreate.ALWAYS
                                    || (allowRecreate == AllowRecreate.TRUE
                                            && (versioned || action == Action.CREATE))));
            boolean valid = switch (action) {
                case INDEX, UPSERT -> row != null || canCreate;
                case CREATE -> row == null && canCreate;
                case UPDATE -> row != null;
                case INCREMENT -> false;
                case DELETE -> true;
            };
            if (!valid) {
                continue;
            }
            WriteCondition condition = null;
            if (versioned) {
                boolean gte = random.nextBoolean();
                boolean followsVersionedPut = row != null && events.getLast().condition() != null;
                version += random.nextInt(gte && (action == Action.DELETE || followsVersionedPut) ? 0 : 1, 3);
                condition = createVersion(gte ? EXTERNAL_GTE : EXTERNAL, version);
            }
            events.add(new Event(action, Map.of("f" + random.nextInt(3), events.size()), condition));
            row = events.getLast().applyTo(row);
            hasVersionedTombstone = row == null && (hasVersionedTombstone || versioned);
        }
        return new Feed(events, addRewinds(random, events), row);
    }

    /** Each event but a create has a version with {@code versionProbability}. Only an {@code external_gte} delete repeats one. */
    private static List<Event> generateFeed(Random random, double versionProbability) {
        List<Event> events = new ArrayList<>();
        long version = random.nextBoolean() ? -1 : 100;
        for (int eventCount = 1 + random.nextInt(12); events.size() < eventCount; ) {
            Action action = Action.values()[random.nextInt(Action.values().length)];
            WriteCondition condition = null;
            if (action != Action.CREATE && random.nextDouble() < versionProbability) {
                boolean gte = (action == Action.INDEX || action == Action.DELETE) && random.nextBoolean();
                version = Math.max(0, version + random.nextInt(gte && action == Action.DELETE ? 0 : 1, 3));
                condition = createVersion(gte ? EXTERNAL_GTE : EXTERNAL, version);
            }
            events.add(new Event(action, Map.of("f" + random.nextInt(3), events.size()), condition));
        }
        return events;
    }

    /** Returns all events, and then a suffix. Either pass may also repeat an event, or rewind midway. */
    private static List<Event> addRewinds(Random random, List<Event> events) {
        List<Event> deliveries = new ArrayList<>();
        for (int startOffset : List.of(0, random.nextInt(events.size() + 1))) {
            for (int offset = startOffset; offset < events.size(); ) {
                deliveries.add(events.get(offset));
                offset = switch (random.nextInt(12)) {
                    case 0 -> random.nextInt(offset + 1);
                    case 1, 2 -> offset;
                    default -> offset + 1;
                };
            }
        }
        return deliveries;
    }

    private static List<Delivery> deliverEvents(SimulatedHome home, String id, List<Event> events) {
        List<WriteResult> results =
                home.write(events.stream().map(event -> event.toOperation(id)).toArray(WriteOperation[]::new));
        return IntStream.range(0, events.size())
                .mapToObj(index -> new Delivery(events.get(index), results.get(index)))
                .toList();
    }

    private static @Nullable Object parseRow(@Nullable DocumentRecord record) {
        return record instanceof DocumentRecord.Put put ? Json.MAPPER.readValue(put.source(), Map.class) : null;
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
                "{'mappings':{'properties':{'f0':{'type':'long'},'location':{'type':'geo_point'}}},"
                        + "'settings':{'allow_recreate':'" + allowRecreate + "','skip_writes_to_deleted':" + skipWrites
                        + "}}");
        return home;
    }

    private static WriteCondition createVersion(VersionType type, long version) {
        return new WriteCondition(type, version, null, null);
    }

    private static WriteOperation createDelete(String id) {
        return new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, id, new byte[0], null);
    }
}

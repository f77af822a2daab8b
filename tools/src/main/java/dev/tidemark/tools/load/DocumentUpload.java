package dev.tidemark.tools.load;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.BulkWriter;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.WriteResult;
import dev.tidemark.tools.load.DocumentReader.Document;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends documents in concurrent bulks. An id always uses the same lane, a lane sends one bulk at a time, and a bulk
 * holds an id once. Each item carries {@code if_max_seq_no}, so an abandoned transmission that arrives late replaces no
 * later write. Of several rows with one id and version the last therefore wins, also when items are retried.
 */
public final class DocumentUpload {
    private static final int LANE_COUNT = 8;
    private static final int MAX_BULK_DOCUMENTS = 1_000;
    private static final int MAX_BULK_BYTES = 2 << 20;
    private static final int MAX_CONFLICT_ATTEMPTS = 100;
    /** Below the version of any document that the API creates without an external one. */
    private static final long INITIAL_VERSION = 0;

    private static final Pattern LATER_WRITE_REASON =
            Pattern.compile("current seqNo \\[(\\d+)] is above if_max_seq_no \\[\\d+]$");

    /** How a row competes with a stored document of the same id. */
    public enum Versioning {
        /** Rows have version 0. They raise no stored version, and are rejected if the document has a higher one. */
        INITIAL,
        /** Rows have external versions. A row below the stored version is outdated, which is not an error. */
        EXTERNAL,
        /** Rows replace any document, and raise its version by one. */
        OVERWRITE
    }

    /** {@code replacedCount} of the saved rows replaced a document or an earlier row with the same id. */
    public record Totals(long savedCount, long replacedCount, long outdatedCount, long rejectedCount) {
        public Totals addTotals(Totals other) {
            return new Totals(
                    savedCount + other.savedCount,
                    replacedCount + other.replacedCount,
                    outdatedCount + other.outdatedCount,
                    rejectedCount + other.rejectedCount);
        }
    }

    /** An empty {@code source} deletes the document. */
    public record Item(
            long lineNumber,
            String id,
            @Nullable Long version,
            @Nullable String externalVersion,
            long seqNo,
            byte[] source) {
        public static Item fromDocument(Document document) {
            return new Item(
                    document.lineNumber(),
                    document.id(),
                    document.version(),
                    document.externalVersion(),
                    document.seqNo(),
                    document.source().isNull() ? new byte[0] : Json.MAPPER.writeValueAsBytes(document.source()));
        }

        /** Returns the state that a row of an export describes, without an index. Its position is {@code watermark} if the row has none. */
        public DocumentRecord toRecord(long watermark) {
            long rowSeqNo = seqNo == 0 ? watermark : seqNo;
            long rowVersion = Objects.requireNonNullElse(version, INITIAL_VERSION);
            ExternalVersion external = externalVersion == null
                    ? ExternalVersion.ofLastWrite(rowVersion)
                    : ExternalVersion.parseText(externalVersion);
            return source.length == 0
                    ? new DocumentRecord.Delete(rowSeqNo, 0, id, rowVersion, external)
                    : new DocumentRecord.Put(rowSeqNo, 0, id, rowVersion, external, source);
        }

        Item toUnversionedDelete() {
            return new Item(lineNumber, id, null, null, seqNo, new byte[0]);
        }
    }

    private static final class Lane {
        /** An empty bulk ends the lane. */
        final BlockingQueue<List<Item>> bulks = new ArrayBlockingQueue<>(1);

        final Map<String, Item> itemsById = new LinkedHashMap<>();
        int byteCount;

        void addItem(Item item) throws InterruptedException {
            if (itemsById.containsKey(item.id())
                    || itemsById.size() >= MAX_BULK_DOCUMENTS
                    || byteCount >= MAX_BULK_BYTES) {
                flushItems();
            }
            itemsById.put(item.id(), item);
            byteCount += item.source().length;
        }

        void flushItems() throws InterruptedException {
            if (!itemsById.isEmpty()) {
                bulks.put(List.copyOf(itemsById.values()));
                itemsById.clear();
                byteCount = 0;
            }
        }
    }

    private final BulkWriter writer;
    private final String bulkPath;

    private final Versioning versioning;
    private final @Nullable Long maxReplacedSeqNo;
    private final boolean deletesAreFinal;
    private final @Nullable IOConsumer<Item> conflictConsumer;
    /** The highest position in a response so far. Every write that is saved from now on has a higher one. */
    private final AtomicLong knownSeqNo = new AtomicLong();

    private final Consumer<Row.Rejected> rejectionConsumer;
    private final List<Lane> lanes =
            Stream.generate(Lane::new).limit(LANE_COUNT).toList();
    private final LongAdder savedCount = new LongAdder();
    private final LongAdder replacedCount = new LongAdder();
    private final LongAdder outdatedCount = new LongAdder();
    private final LongAdder rejectedCount = new LongAdder();

    /**
     * {@code rejectionConsumer} is called from several threads. With a {@code maxReplacedSeqNo}, a row is rejected if its
     * document was written after that position, unless it is a delete and {@code deletesAreFinal}. A {@code conflictConsumer} receives
     * such rows instead, and they are not counted.
     */
    public DocumentUpload(
            BulkWriter writer,
            String indexName,
            Versioning versioning,
            String priority,
            @Nullable Long maxReplacedSeqNo,
            boolean deletesAreFinal,
            @Nullable IOConsumer<Item> conflictConsumer,
            Consumer<Row.Rejected> rejectionConsumer) {
        this.deletesAreFinal = deletesAreFinal;
        this.conflictConsumer = conflictConsumer;
        this.maxReplacedSeqNo = maxReplacedSeqNo;
        this.writer = writer;

        this.versioning = versioning;
        this.bulkPath = "/" + RestRequest.encodeSegment(indexName) + "/_bulk" + "?priority=" + priority;
        this.rejectionConsumer = rejectionConsumer;
    }

    /** Blocks until every row is saved or rejected. {@code progressListener} runs after each bulk, on any thread. */
    public void uploadAll(DocumentReader reader, Runnable progressListener) throws IOException {
        ParallelTasks.runAll(LANE_COUNT + 1, LANE_COUNT + 1, index -> {
            if (index == LANE_COUNT) {
                distributeDocuments(reader);
                return;
            }
            BlockingQueue<List<Item>> bulks = lanes.get(index).bulks;
            for (List<Item> bulk = bulks.take(); !bulk.isEmpty(); bulk = bulks.take()) {
                writeBulk(bulk);
                progressListener.run();
            }
        });
    }

    public Totals getTotals() {
        return new Totals(savedCount.sum(), replacedCount.sum(), outdatedCount.sum(), rejectedCount.sum());
    }

    private void distributeDocuments(DocumentReader reader) throws IOException, InterruptedException {
        for (Document document = reader.readDocument(this::rejectRow);
                document != null;
                document = reader.readDocument(this::rejectRow)) {
            lanes.get(Math.floorMod(document.id().hashCode(), LANE_COUNT)).addItem(Item.fromDocument(document));
        }
        outdatedCount.add(reader.getOutdatedCount());
        for (Lane lane : lanes) {
            lane.flushItems();
        }
        for (Lane lane : lanes) {
            lane.bulks.put(List.of());
        }
    }

    private void writeBulk(List<Item> bulk) throws IOException {
        List<Item> remaining = bulk;
        for (int attempt = 0; attempt < MAX_CONFLICT_ATTEMPTS && !remaining.isEmpty(); attempt++) {
            List<Item> conflicts = new ArrayList<>();
            writer.writeItems(remaining, this::encodeBulk, (item, result, maybeRepeated) -> {
                Matcher laterWrite = LATER_WRITE_REASON.matcher(result.error());
                if (maxReplacedSeqNo == null && result.status() == 409 && laterWrite.find()) {
                    knownSeqNo.accumulateAndGet(Long.parseLong(laterWrite.group(1)), Math::max);
                    conflicts.add(item);
                } else if (result.status() == 409 && isFinalDelete(item) && item.version() != null) {
                    conflicts.add(item.toUnversionedDelete());
                } else if (conflictConsumer != null && isWrittenAgain(result)) {
                    conflictConsumer.accept(item);
                } else {
                    knownSeqNo.accumulateAndGet(result.seqNo(), Math::max);
                    countResult(item, result, maybeRepeated);
                }
            });
            remaining = conflicts;
        }
        remaining.forEach(item -> rejectRow(new Row.Rejected(
                item.lineNumber(),
                "another writer changed document [" + item.id() + "] before each of " + MAX_CONFLICT_ATTEMPTS
                        + " attempts")));
    }

    /** A later write can equal the row, as after one increment of a counter in each history. */
    private boolean isWrittenAgain(WriteResult result) {
        return result.status() == 409 || (maxReplacedSeqNo != null && result.noopSeqNo() > maxReplacedSeqNo);
    }

    private boolean isFinalDelete(Item item) {
        return deletesAreFinal && item.source().length == 0;
    }

    private RestRequest encodeBulk(List<Item> items) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        long maxSeqNo = maxReplacedSeqNo == null ? knownSeqNo.get() : maxReplacedSeqNo;
        for (Item item : items) {
            ObjectNode action = Json.MAPPER.createObjectNode().put("_id", item.id());
            action.put("if_max_seq_no", isFinalDelete(item) ? Long.MAX_VALUE : maxSeqNo);
            if (maxReplacedSeqNo != null) {
                // Home has confirmed this row before, perhaps under a setting that has changed since.
                action.put("allow_recreate", true);
            }
            if (versioning == Versioning.INITIAL || item.version() != null) {
                action.put("version", Objects.requireNonNullElse(item.version(), INITIAL_VERSION))
                        .put("version_type", "external_gte");
            }
            if (item.externalVersion() != null) {
                action.put(ExternalVersion.FIELD_NAME, item.externalVersion());
            }
            boolean deletes = item.source().length == 0;
            lines.writeBytes(Json.MAPPER.writeValueAsBytes(Map.of(deletes ? "delete" : "index", action)));
            lines.write('\n');
            if (!deletes) {
                lines.writeBytes(item.source());
                lines.write('\n');
            }
        }
        return RestRequest.createBulk(bulkPath, lines.toByteArray());
    }

    private void countResult(Item item, WriteResult result, boolean maybeRepeated) throws IOException {
        // A no-op has status 200 and no position: the document already equals the row.
        if (result.isSaved() || result.status() == 200) {
            savedCount.increment();
            replacedCount.add(result.status() == 200 && !maybeRepeated ? 1 : 0);
        } else if (result.status() == 409 && maxReplacedSeqNo != null) {
            rejectRow(new Row.Rejected(
                    item.lineNumber(),
                    "document [" + item.id()
                            + "] was written again after home had lost this row, and keeps that write"));
        } else if (result.status() == 409 && versioning == Versioning.EXTERNAL) {
            outdatedCount.increment();
        } else if (result.status() == 409 && versioning == Versioning.INITIAL) {
            rejectRow(new Row.Rejected(
                    item.lineNumber(),
                    "document [" + item.id()
                            + "] has a version above 0 or is deleted, so it may be newer than this row; pass"
                            + " --version-field NAME, or --overwrite if no writer uses external versions"));

        } else if (List.of(400, 409, 410, 413).contains(result.status())) {
            rejectRow(new Row.Rejected(item.lineNumber(), result.error()));
        } else {
            throw new IOException(
                    "line " + item.lineNumber() + " failed with status " + result.status() + ": " + result.error());
        }
    }

    private void rejectRow(Row.Rejected row) {
        rejectedCount.increment();
        rejectionConsumer.accept(row);
    }
}

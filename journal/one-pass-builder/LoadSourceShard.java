package dev.tidemark.index.lucene;

import static dev.tidemark.index.lucene.Fixture.*;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.*;
import dev.tidemark.core.record.DocumentRecord.*;
import dev.tidemark.index.store.*;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.*;
import java.util.stream.*;

/** Loads shard 0 of 3 through the live write path, applies one standard write per three listings, and commits. Argument: the node name. */
public final class LoadSourceShard {
    public static void main(String[] arguments) throws Exception {
        OpenShard shard = openShard(openNode(arguments[0]), createLayout("standard"));
        ShardWriter writer = shard.storage().openWriter(null);
        long[] ids = LongStream.range(0, INDEX_LISTING_COUNT).filter(id -> SOURCE_RANGE.contains(HashRange.hashId("" + id))).toArray();
        long seqNo = 0, generatorNanos = 0, startNanos = getProcessCpuNanos();
        for (int start = 0; start < ids.length; start += 2000) {
            long firstSeqNo = seqNo + 1 - start;
            generatorNanos -= getThreadCpuNanos();
            List<Put> puts = IntStream.range(start, Math.min(ids.length, start + 2000)).mapToObj(i -> createPut(firstSeqNo + i, ids[i], 1, 0)).toList();
            generatorNanos += getThreadCpuNanos();
            for (Put put : puts) {
                writer.applyRecord(put, ShardWriter.Mode.LIVE);
                seqNo++;
            }
            writer.openSnapshot().close();
        }
        System.out.printf("RESULT live puts: %d documents, %.1f us%n", ids.length, (getProcessCpuNanos() - startNanos - generatorNanos) / 1e3 / ids.length);
        if (Boolean.getBoolean("putsOnly")) System.exit(0);
        WriteMix mix = new WriteMix(SOURCE_RANGE, seqNo, INDEX_LISTING_COUNT, 1);
        for (int count = 0; count < ids.length / 3; count += 500) {
            try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot()) {
                for (DocumentRecord record : mix.createTick(snapshot, 500)) writer.applyRecord(record, ShardWriter.Mode.LIVE);
            }
        }
        do {
            Thread.sleep(1000);
            writer.openSnapshot().close();
        } while (writer.hasReplacedSegments() || Thread.getAllStackTraces().keySet().stream().anyMatch(thread -> thread.getName().contains("Merge")));
        // A buffer is flushed within 10 s.
        for (int second = 0; second < 12; second++) {
            Thread.sleep(1000);
            writer.openSnapshot().close();
        }
        LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot();
        shard.storage().writeCommit(snapshot, createState(mix.seqNo), null);
        System.out.println("documents " + snapshot.getDocumentCount() + ", seqNo " + mix.seqNo + ", segments " + listSegmentSizes(snapshot));
        System.exit(0);
    }

    static Put createPut(long seqNo, long id, long version, int revision) {
        return new Put(seqNo, 1, Long.toString(id), version, Json.MAPPER.writeValueAsBytes(createSource(id, revision)));
    }

    /** Generates 15% creates, 20% edits, 50% price changes and 15% deletes in a hash range. Edits and price changes follow Zipf(0.9). */
    public static final class WriteMix {
        private final HashRange range;
        private final SplittableRandom random;
        private long nextId;
        public long seqNo;

        public WriteMix(HashRange range, long seqNo, long firstNewId, long seed) {
            this.range = range;
            this.seqNo = seqNo;
            nextId = firstNewId;
            random = new SplittableRandom(seed);
        }

        /** Returns at most one write per id. {@code snapshot} must reflect all earlier ticks. */
        public List<DocumentRecord> createTick(LuceneSnapshot snapshot, int writeCount) throws IOException {
            List<DocumentRecord> records = new ArrayList<>();
            Set<Long> writtenIds = new HashSet<>();
            while (records.size() < writeCount) {
                int percent = random.nextInt(85);
                long id;
                Put current;
                do {
                    id = percent < 70 ? sampleRank() : random.nextInt(INDEX_LISTING_COUNT);
                    current = range.contains(HashRange.hashId("" + id)) && writtenIds.add(id)
                            ? StoredDocuments.findDocument(snapshot.getSearcher().getIndexReader(), 1, "" + id) : null;
                } while (current == null);
                int revision = random.nextInt(1, Integer.MAX_VALUE);
                if (percent < 50) {
                    byte[] source = new String(current.source(), UTF_8).replaceFirst("\"price\":\\d+", "\"price\":" + LISTINGS.createPrice(id, revision)).getBytes(UTF_8);
                    AttributePatch patch = AttributePatch.derivePatch(current.source(), source);
                    records.add(patch.values().isEmpty() ? new Put(++seqNo, 1, current.id(), current.version() + 1, source)
                            : new Update(++seqNo, 1, current.id(), current.version() + 1, current.externalVersion(), current.contentSeqNo(), patch));
                } else if (percent < 70) {
                    records.add(createPut(++seqNo, id, current.version() + 1, revision));
                } else {
                    records.add(new Delete(++seqNo, 1, current.id(), current.version() + 1));
                    while (!range.contains(HashRange.hashId("" + nextId))) nextId++;
                    records.add(createPut(++seqNo, nextId++, 1, 0));
                }
            }
            return records;
        }

        private long sampleRank() {
            double root = random.nextDouble(Math.pow(0.5, 0.1), Math.pow(INDEX_LISTING_COUNT + 0.5, 0.1));
            return Math.clamp((long) (Math.pow(root, 10) - 0.5), 0, INDEX_LISTING_COUNT - 1);
        }
    }
}

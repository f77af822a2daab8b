package dev.tidemark.index.backfill;

import static dev.tidemark.index.lucene.Fixture.*;

import dev.tidemark.core.record.*;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.store.*;
import java.util.*;

/**
 * Runs release 0.5.0's local backfill of one shard with the limits of a node with 8 cores and a 4 GB heap, without live writes.
 * Arguments: source node, target node, layout name, hash range. The property commitDocuments sets the interval of progress commits.
 */
public final class CurrentRebuild {
    public static void main(String[] arguments) throws Exception {
        OpenShard source = openShard(openNode(arguments[0]), createLayout("standard"));
        Snapshot sourceSnapshot = source.storage().openSnapshot(source.commit());
        OpenShard target = openShard(openNode(arguments[1]), createLayout(arguments[2]));
        setCoreCount(target.node(), 8);
        target.node().setTaskRunner(new dev.tidemark.index.runtime.TaskRunner() {
            public void runTask(dev.tidemark.core.catalog.ShardId shard, dev.tidemark.index.runtime.WorkClass workClass,
                    dev.tidemark.index.runtime.TaskScope.Action action) throws java.io.IOException {
                action.run();
            }

            public boolean isBackground(dev.tidemark.core.catalog.ShardId shard) {
                return true;
            }
        });
        HashRange range = parseRange(arguments[3]);
        long seqNo = source.commit().getSeqNo();
        
        CostMeter meter = new CostMeter(arguments[1]);
        
        ShardWriter writer = target.storage().openWriter(null);
        BackfillWriter backfill = new BackfillWriter(writer, seqNo, true);
        Map<String, Long> committedFileSizes = new HashMap<>();
        Commit commit = null;
        int commitInterval = Integer.getInteger("commitDocuments", 400_000);
        long documentCount = 0, nextCommitCount = commitInterval;
        for (long hash = range.start(); hash < range.end(); ) {
            source.node().expireVerifiedBlocks();
            Snapshot.Scan scan = sourceSnapshot.scanRange(new HashRange(hash, range.end()), 360_000);
            documentCount += backfill.applyChunk(RecordCodec.encodeRecords(scan.documents(), false));
            hash = scan.range().end();
            if (documentCount >= nextCommitCount) {
                nextCommitCount += commitInterval;
                commit = replaceCommit(target.storage(), writer, commit, seqNo, committedFileSizes);
            }
        }
        
        for (boolean merged = !writer.startFinalMerges(); !merged; merged = writer.pollFinalMerges()) Thread.sleep(50);
        commit = replaceCommit(target.storage(), writer, commit, seqNo, committedFileSizes);
        meter.printCosts(arguments[2] + ":" + arguments[3], documentCount);
        
        long finalBytes = target.storage().listFiles(commit.id()).stream().mapToLong(file -> file.length()).sum();
        System.out.printf("final commit %d B/doc, distinct files of all commits %d B/doc%n", finalBytes / documentCount,
                committedFileSizes.values().stream().mapToLong(Long::longValue).sum() / documentCount);
        target.storage().close();
        org.apache.lucene.util.IOUtils.rm(ROOT.resolve(arguments[1]));
        System.exit(0);
    }

    /** {@code committedFileSizes} accumulates what a copy that prefetches every commit would fetch. */
    static Commit replaceCommit(ShardStorage storage, ShardWriter writer, Commit previous, long seqNo, Map<String, Long> committedFileSizes) throws Exception {
        try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot()) {
            Commit commit = storage.writeCommit(snapshot, createState(seqNo), null);
            storage.listFiles(commit.id()).forEach(file -> committedFileSizes.put(file.name() + file.checksum(), file.length()));
            if (previous != null) storage.deleteCommit(previous.id());
            System.out.println("commit: " + listSegmentSizes(snapshot));
            return commit;
        }
    }
}

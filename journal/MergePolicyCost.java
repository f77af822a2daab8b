import java.util.*;
import java.util.function.*;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.index.*;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.*;

/** Runs a policy on one of six shards of the standard workload. Merges take no time. Three values select ShardMergePolicy. */
public class MergePolicyCost implements MergePolicy.MergeContext {
    static final int DOCUMENT_COUNT = Integer.getInteger("documents", 3_333_333), DOCUMENT_BYTES = Integer.getInteger("documentBytes", 1_400), FLUSH_DOCUMENT_COUNT = 9_500;
    static final double SEARCHES_PER_WRITE = Double.parseDouble(System.getProperty("searchesPerWrite", "0"));
    static final boolean UPDATES_IN_PLACE = Boolean.getBoolean("updatesInPlace");
    static final long WRITE_COUNT = DOCUMENT_COUNT * (UPDATES_IN_PLACE ? 48L : 24L) / 5, UNMEASURED_WRITE_COUNT = WRITE_COUNT / 4;

    static class Segment {
        int liveCount;
        Segment successor;
    }

    final Map<SegmentCommitInfo, Segment> segments = new HashMap<>();
    final SegmentInfos infos = new SegmentInfos(Version.LATEST.major);
    int segmentNumber;

    public static void main(String[] arguments) throws Exception {
        System.out.println("tier floor deleted limit: merged documents per write, segments, GB");
        for (String argument : arguments) {
            double[] values = Arrays.stream(argument.split(",")).mapToDouble(Double::parseDouble).toArray();
            if (values.length == 3) {
                MergePolicy shardPolicy = createShardPolicy(values[0], (long) values[1] << 30, values[2] > 0);
                System.out.println(argument + ": " + (values[2] == 0 ? new MergePolicyCost().simulateWrites(shardPolicy)
                        : new MergePolicyCost().simulateBackfill(shardPolicy, (int) values[2])));
                continue;
            }
            var policy = new TieredMergePolicy().setSegmentsPerTier(values[0]).setFloorSegmentMB(values[1])
                    .setDeletesPctAllowed(values[2]).setMaxMergedSegmentMB(values[3]);
            System.out.println(argument + ": " + (values.length == 4 ? new MergePolicyCost().simulateWrites(policy)
                    : new MergePolicyCost().simulateBackfill(policy, (int) values[4])));
        }
    }

    static MergePolicy createShardPolicy(double deletedPercent, long memoryBytes, boolean backfilling) throws Exception {
        var budgetConstructor = Class.forName("dev.tidemark.index.lucene.DiskBudget").getDeclaredConstructors()[0];
        var constructor = Class.forName("dev.tidemark.index.lucene.ShardMergePolicy").getDeclaredConstructors()[0];
        budgetConstructor.setAccessible(true);
        constructor.setAccessible(true);
        LongSupplier diskBytes = () -> 1L << 40;
        Object policy = constructor.newInstance(budgetConstructor.newInstance(1, diskBytes, diskBytes), memoryBytes,
                (BooleanSupplier) () -> false, (Predicate<Object>) _ -> false);
        for (var setting : Map.of("deletedPercent", deletedPercent, "backfilling", backfilling).entrySet()) {
            var field = policy.getClass().getDeclaredField(setting.getKey());
            field.setAccessible(true);
            field.set(policy, setting.getValue());
        }
        return (MergePolicy) policy;
    }

    String simulateWrites(MergePolicy policy) throws Exception {
        var random = new SplittableRandom(1);
        Segment[] owners = new Segment[DOCUMENT_COUNT];
        Segment buffer = new Segment();
        long mergedCount = 0, flushCount = 0, segmentSum = 0, documentSum = 0;
        for (long write = -DOCUMENT_COUNT; write < WRITE_COUNT; write++) {
            // A delete and the create that takes its rank are one uniform replacement. The rest is Zipf(0.9).
            double kind = random.nextDouble();
            if (write >= 0 && (kind < 0.15 || (UPDATES_IN_PLACE && kind >= 0.5))) continue;
            int rank = write < 0 ? (int) -write - 1 : kind < 0.3 ? random.nextInt(DOCUMENT_COUNT)
                    : (int) ((Math.pow(1 + random.nextDouble() * 4.37, 10) - 1) * DOCUMENT_COUNT / 20e6);
            Segment owner = owners[rank];
            while (owner != null && owner.successor != null) owner = owner.successor;
            if (owner != null) owner.liveCount--;
            owners[rank] = buffer;
            if (++buffer.liveCount < FLUSH_DOCUMENT_COUNT) continue;
            addSegment(buffer);
            buffer = new Segment();
            if (write > 0 && SEARCHES_PER_WRITE > 0) {
                var field = policy.getClass().getDeclaredField("searchCount");
                field.setAccessible(true);
                var searchCount = (java.util.concurrent.atomic.LongAdder) field.get(policy);
                searchCount.add((long) (write * SEARCHES_PER_WRITE) - searchCount.sum());
            }
            long count = runMerges(policy);
            if (write >= UNMEASURED_WRITE_COUNT) {
                mergedCount += count;
                flushCount++;
                segmentSum += infos.size();
                documentSum += infos.totalMaxDoc();
            }
        }
        return "%.2f, %.1f, %.2f".formatted((double) mergedCount / (WRITE_COUNT - UNMEASURED_WRITE_COUNT),
                (double) segmentSum / flushCount, documentSum / flushCount * DOCUMENT_BYTES / 1e9);
    }

    /** Builds one of 12 shards, with one live write for every two documents. A fifth argument is the size of its flushes. */
    String simulateBackfill(MergePolicy policy, int flushDocumentCount) throws Exception {
        var random = new SplittableRandom(1);
        Segment[] owners = new Segment[DOCUMENT_COUNT / 2];
        Segment buffer = new Segment();
        long mergedCount = 0;
        for (int cursor = 0; cursor < owners.length; cursor++) {
            owners[cursor] = buffer;
            buffer.liveCount++;
            double kind = random.nextDouble(2);
            long rank = kind < 0.15 ? random.nextInt(owners.length) : (long) (Math.pow(1 + random.nextDouble() * 4.37, 10) / 12);
            int index = (int) ((rank + 1) * 1_000_003 % owners.length);
            if (kind < 0.85 && index < cursor) {
                Segment owner = owners[index];
                while (owner.successor != null) owner = owner.successor;
                owner.liveCount--;
                owners[index] = buffer;
                buffer.liveCount++;
            }
            if (buffer.liveCount >= flushDocumentCount || cursor == owners.length - 1) {
                addSegment(buffer);
                buffer = new Segment();
                mergedCount += runMerges(policy);
            }
        }
        return "%.2f merges per document, %d, %.2f".formatted(
                (double) mergedCount / owners.length, infos.size(), (double) infos.totalMaxDoc() * DOCUMENT_BYTES / 1e9);
    }

    long runMerges(MergePolicy policy) throws Exception {
        var specification = policy.findMerges(MergeTrigger.FULL_FLUSH, infos, this);
        if (specification == null) return 0;
        long mergedCount = 0;
        for (var merge : specification.merges) {
            Segment result = new Segment();
            for (var info : merge.segments) {
                Segment input = segments.remove(info);
                infos.remove(info);
                input.successor = result;
                result.liveCount += input.liveCount;
            }
            addSegment(result);
            mergedCount += result.liveCount;
        }
        return mergedCount + runMerges(policy);
    }

    void addSegment(Segment segment) {
        var description = new SegmentInfo(new ByteBuffersDirectory(), Version.LATEST, Version.LATEST, "_" + segmentNumber++,
                segment.liveCount, false, false, Codec.getDefault(), Map.of(), StringHelper.randomId(), Map.of(), null);
        var commitInfo = new SegmentCommitInfo(description, 0, 0, -1, -1, -1, StringHelper.randomId()) {
            @Override
            public long sizeInBytes() {
                return (long) description.maxDoc() * DOCUMENT_BYTES;
            }
        };
        segments.put(commitInfo, segment);
        infos.add(commitInfo);
    }

    public int numDeletesToMerge(SegmentCommitInfo info) { return numDeletedDocs(info); }

    public int numDeletedDocs(SegmentCommitInfo info) { return info.info.maxDoc() - segments.get(info).liveCount; }

    public InfoStream getInfoStream() { return InfoStream.NO_OUTPUT; }

    public Set<SegmentCommitInfo> getMergingSegments() { return Set.of(); }
}

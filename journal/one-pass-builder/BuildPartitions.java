package dev.tidemark.index.lucene;

import static dev.tidemark.index.lucene.Fixture.*;

import dev.tidemark.index.build.*;
import java.nio.file.*;
import org.apache.lucene.util.IOUtils;

/** Arguments: the source node, and jobs "LAYOUT:RANGE:MODE:THREADS". MODE is build, all or link. */
public final class BuildPartitions  {
    public static void main(String[] arguments) throws Exception {
        OpenShard source = openShard(openNode(arguments[0]), createLayout("standard"));
        LuceneSnapshot snapshot = (LuceneSnapshot) source.storage().openSnapshot(source.commit());
        System.out.println(listSegmentSizes(snapshot));
        PartitionBuilder builder = new PartitionBuilder(source.node(), SHARD);
        for (int index = 1; index < arguments.length; index++) {
            String[] job = arguments[index].split(":");
            Path target = ROOT.resolve("target-" + ProcessHandle.current().pid());
            IOUtils.rm(target);
            Files.createDirectories(target);
            source.node().expireVerifiedBlocks();
            boolean links = job[2].equals("link");
            BuildRequest request = new BuildRequest(createLayout("standard"), createLayout(job[0]), parseRange(job[1]), job[2].equals("all"), true, Integer.parseInt(job[3]));
            BuildEstimate estimate = links ? builder.estimateLink(snapshot, request) : builder.estimateBuild(snapshot, request);
            CostMeter meter = new CostMeter("target-" + ProcessHandle.current().pid(), arguments[0]);
            BuildResult result = links ? builder.linkShard(snapshot, request, target, _ -> {}) : builder.buildPartition(snapshot, request, target, _ -> {});
            meter.printCosts(arguments[index], result.documentCount());
            meter.stopped = true;
            long count = estimate.documentCount();
            System.out.printf("   estimate %s: %d documents, %.1f us, result %d B, temporary %d B, heap %d MB%n", estimate.method(), count, estimate.cpuNanos() / 1e3 / count, estimate.resultBytes() / count, estimate.temporaryBytes() / count, estimate.heapBytes() >> 20);
        }
        IOUtils.rm(ROOT.resolve("target-" + ProcessHandle.current().pid()));
        System.exit(0);
    }
}

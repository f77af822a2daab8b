package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Recorder.Gateway;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one {@link ChangeConsumer} in each region, and one that takes its cursor from region to region. */
final class ChangeConsumers implements AutoCloseable {
    private static final long REQUEST_DELAY_MILLIS = 200;

    private final List<ChangeConsumer> consumers;
    private final ScheduledExecutorService scheduler;

    ChangeConsumers(Recorder recorder, ReadClient readClient, String index, List<Gateway> gateways) {
        consumers = Stream.concat(
                        gateways.stream().collect(Collectors.groupingBy(Gateway::region)).values().stream(),
                        Stream.of(gateways))
                .filter(group -> !group.isEmpty())
                .distinct()
                .map(group -> new ChangeConsumer(recorder, readClient, index, group))
                .toList();
        scheduler = Executors.newScheduledThreadPool(consumers.size());
    }

    void startRequests() {
        for (ChangeConsumer consumer : consumers) {
            var _ = scheduler.scheduleWithFixedDelay(
                    consumer::advanceReplica, 0, REQUEST_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** After {@link #close}, advances each consumer that is below {@code seqNo} by one request. Returns null if none is. */
    @Nullable
    String findLaggingConsumer(long seqNo) {
        List<ChangeConsumer> lagging = consumers.stream()
                .filter(consumer -> consumer.getSeqNo() < seqNo)
                .toList();
        lagging.forEach(ChangeConsumer::advanceReplica);
        return lagging.isEmpty() ? null : lagging.size() + " consumers of the change feed lack seq_no " + seqNo;
    }

    void checkSavedWrites() {
        consumers.forEach(ChangeConsumer::checkSavedWrites);
    }

    @Override
    public void close() {
        scheduler.close();
    }
}

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.runtime.CpuScheduler;
import dev.tidemark.index.runtime.ReadQueue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends evenly spaced reads of 4 ms of CPU to a scheduler with one core, beside a rebuild that always has work. Pin it to one core.
 * Arguments: the reads' share of the core, the seconds, and whether the rebuild runs. The starvation timer has expired at second 0.
 */
public class RefusalExperiment {
    private static final long READ_NANOS = 4_000_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    public static void main(String[] arguments) throws ReflectiveOperationException {
        double load = Double.parseDouble(arguments[0]);
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        CpuScheduler scheduler = new CpuScheduler(new ThreadEventLoop("loop"), 1, new ReadQueue.Limits(1, 4000), metrics);
        ShardId shard = new ShardId(1, 2, 0);
        scheduler.setBackgroundShards(Set.of(shard));
        if (Boolean.parseBoolean(arguments[2])) {
            repeatTask(scheduler.getExecutors(shard).bulk());
            repeatTask(scheduler.getExecutors(shard).live());
        }
        Field timerField = CpuScheduler.class.getDeclaredField("starvationTimer");
        timerField.setAccessible(true);
        Object timer = timerField.get(scheduler);
        Field secondsField = timer.getClass().getDeclaredField("starvedSeconds");
        secondsField.setAccessible(true);
        secondsField.setDouble(timer, 120);
        AtomicLong refusedCount = new AtomicLong();
        long startNanos = System.nanoTime();
        long dueNanos = startNanos;
        for (int second = 20; second <= Integer.parseInt(arguments[1]); second += 20) {
            int readCount = 0;
            for (; dueNanos - startNanos < second * 1_000_000_000L; readCount++) {
                dueNanos += (long) (READ_NANOS / load);
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                scheduler.getReadQueue()
                        .submitRead(false, () -> consumeCpu(READ_NANOS))
                        .whenComplete((_, failure) -> refusedCount.addAndGet(failure == null ? 0 : 1));
            }
            System.out.printf("%d s: %d of %d refused; %.1f s of background CPU so far%n", second, refusedCount.getAndSet(0), readCount,
                    metrics.get("tidemark.index.cpu").tag("class", "background").counter().count());
        }
        System.exit(0);
    }

    private static void repeatTask(Executor executor) {
        executor.execute(() -> {
            consumeCpu(25 * READ_NANOS);
            repeatTask(executor);
        });
    }

    private static boolean consumeCpu(long nanos) {
        long endNanos = THREADS.getCurrentThreadCpuTime() + nanos;
        while (THREADS.getCurrentThreadCpuTime() < endNanos) {
            CpuScheduler.yieldCpu();
        }
        return true;
    }
}

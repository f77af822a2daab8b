package dev.tidemark.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class SendBatchTest {
    private final List<String> events = new ArrayList<>();

    @Test
    void submitsATaskOutsideABatchAtOnce() {
        SendBatch.submitTask(Runnable::run, () -> events.add("task"));

        assertThat(events).containsExactly("task");
    }

    @Test
    void submitsTheTasksForOneExecutorTogetherDespiteFailures() {
        List<Runnable> submittedTasks = new ArrayList<>();
        Executor executor = submittedTasks::add;
        Executor stoppedExecutor = _ -> {
            throw new RejectedExecutionException();
        };

        SendBatch.runBatched(() -> {
            SendBatch.submitTask(stoppedExecutor, () -> events.add("rejected"));
            SendBatch.submitTask(executor, () -> events.add("first"));
            SendBatch.submitTask(executor, () -> {
                throw new IllegalStateException("expected by the test");
            });
            SendBatch.submitTask(executor, () -> events.add("last"));
            assertThat(submittedTasks).isEmpty();
        });

        assertThat(submittedTasks).hasSize(1);
        submittedTasks.getFirst().run();
        assertThat(events).containsExactly("first", "last");
    }
}

package dev.tidemark.index.lucene;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.resources.ThreadResources;
import dev.tidemark.core.runtime.HeapBudget;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;

final class TestResources {
    private TestResources() {}

    /** Returns the resources of an index node with a heap of {@code heapBytes}. */
    static ThreadResources createResources(long heapBytes) {
        return new ThreadResources(
                List.of(Role.INDEX),
                Settings.DEFAULTS,
                new SimpleMeterRegistry(),
                new ThreadResources.Machine(Runtime.getRuntime().availableProcessors(), new HeapBudget(heapBytes, 1)),
                Runnable::run);
    }
}

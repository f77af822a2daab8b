package dev.tidemark.mapping;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.tidemark.core.catalog.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Compiles each layout once. A schema can hold tens of megabytes, so it stays only while the current catalog has its layout, while
 * it is in use, or until another is compiled. Thread-safe.
 */
final class SchemaCache {
    private final LoadingCache<Layout, Schema> usedSchemas =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build(this::compileSchema);

    /** Serves the pages of a dry run, and a new generation until its catalog is committed. */
    private final AtomicReference<Schema> lastCompiled = new AtomicReference<>();

    private final Map<Layout, CompletableFuture<Schema>> compilations = new ConcurrentHashMap<>();

    private volatile Map<Layout, AtomicReference<Schema>> retainedSchemas = Map.of();

    Schema getSchema(Layout layout) {
        AtomicReference<Schema> retained = retainedSchemas.get(layout);
        Schema schema = retained == null ? null : retained.get();
        if (schema == null) {
            schema = usedSchemas.get(layout);
            if (retained != null) {
                retained.set(schema);
            }
        }
        return schema;
    }

    /** Returns without waiting. All callers share one compilation, which runs on the {@code executor} of the first. */
    CompletableFuture<Schema> loadSchema(Layout layout, Executor executor) {
        AtomicReference<Schema> retained = retainedSchemas.get(layout);
        Schema schema = retained == null ? null : retained.get();
        schema = schema == null ? usedSchemas.getIfPresent(layout) : schema;
        if (schema != null) {
            return CompletableFuture.completedFuture(schema);
        }
        CompletableFuture<Schema> compilation = compilations.computeIfAbsent(
                layout, _ -> CompletableFuture.supplyAsync(() -> getSchema(layout), executor));
        return compilation.whenComplete((_, _) -> compilations.remove(layout, compilation));
    }

    /** Compiles nothing, so an event loop may call it. */
    void retainLayouts(List<Layout> layouts) {
        Map<Layout, AtomicReference<Schema>> retained = new HashMap<>();
        layouts.forEach(layout -> retained.put(layout, new AtomicReference<>(usedSchemas.getIfPresent(layout))));
        retainedSchemas = retained;
    }

    private Schema compileSchema(Layout layout) {
        Schema schema = new Schema(layout);
        lastCompiled.set(schema);
        return schema;
    }
}

package dev.tidemark.index.runtime;

import dev.tidemark.core.Futures;
import dev.tidemark.core.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous work of one component. Callbacks run on the event loop, and none runs after the scope or one of its
 * ancestors is closed. Confined to the event loop.
 */
public final class TaskScope {
    /** Blocking work with a result. */
    public interface Task<T> {
        T run() throws IOException;
    }

    /** Blocking work without a result. */
    public interface Action {
        void run() throws IOException;
    }

    private final EventLoop loop;
    private final @Nullable TaskScope parent;
    private final Consumer<Throwable> onFailure;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private int runningTaskCount;
    private boolean closed;

    /** Creates a root scope whose failed tasks are reported to {@code onFailure}. */
    public TaskScope(EventLoop loop, Consumer<Throwable> onFailure) {
        this(loop, null, onFailure);
    }

    private TaskScope(EventLoop loop, @Nullable TaskScope parent, Consumer<Throwable> onFailure) {
        this.loop = loop;
        this.parent = parent;
        this.onFailure = onFailure;
    }

    public TaskScope createChild() {
        return createChild(onFailure);
    }

    public TaskScope createChild(Consumer<Throwable> onChildFailure) {
        return new TaskScope(loop, this, onChildFailure);
    }

    public boolean isOpen() {
        return !closed && (parent == null || parent.isOpen());
    }

    /** Runs {@code task}. A result that is {@link AutoCloseable} is closed if it cannot be delivered. */
    public <T> void submitTask(Executor executor, Task<T> task, Consumer<T> onResult) {
        addRunningTasks(1);
        executor.execute(() -> {
            Runnable completion;
            try {
                T result = task.run();
                completion = () -> deliverResult(executor, result, onResult);
            } catch (IOException | RuntimeException | InternalError e) {
                // InternalError is how the JVM reports an I/O error in a memory-mapped file.
                completion = () -> reportFailure(e);
            }
            Runnable callback = completion;
            loop.execute(() -> {
                callback.run();
                addRunningTasks(-1);
            });
        });
    }

    public void submitAction(Executor executor, Action action, Runnable onDone) {
        submitTask(
                executor,
                () -> {
                    action.run();
                    return true;
                },
                _ -> onDone.run());
    }

    /** Closes {@code resource} on {@code executor}, also after this scope is closed. */
    public void releaseResource(Executor executor, AutoCloseable resource) {
        submitAction(
                executor,
                () -> {
                    try {
                        resource.close();
                    } catch (Exception e) {
                        throw new IOException("cannot close " + resource, e);
                    }
                },
                () -> {});
    }

    /** Delivers the outcome of a remote call. Closing the scope does not wait for it. */
    public <T> void awaitResponse(CompletableFuture<T> call, Consumer<T> onResponse, Consumer<Throwable> onError) {
        call.whenComplete((response, error) -> loop.execute(() -> {
            if (isOpen() && error == null) {
                onResponse.accept(response);
            } else if (isOpen()) {
                onError.accept(Futures.unwrapFailure(error));
            }
        }));
    }

    public void scheduleTask(Duration delay, Runnable task) {
        loop.checkInEventLoop();
        loop.schedule(delay, () -> {
            if (isOpen()) {
                task.run();
            }
        });
    }

    public void reportFailure(Throwable failure) {
        loop.checkInEventLoop();
        if (isOpen()) {
            onFailure.accept(failure);
        }
    }

    /** Cancels all callbacks, and runs {@code onDrained} once no task of this scope or its descendants is running. */
    public void close(Runnable onDrained) {
        closed = true;
        drained.thenRun(() -> loop.execute(onDrained));
        addRunningTasks(0);
    }

    private <T> void deliverResult(Executor executor, T result, Consumer<T> onResult) {
        if (isOpen()) {
            onResult.accept(result);
        } else if (result instanceof AutoCloseable resource) {
            releaseResource(executor, resource);
        }
    }

    private void addRunningTasks(int delta) {
        loop.checkInEventLoop();
        runningTaskCount += delta;
        if (closed && runningTaskCount == 0) {
            drained.complete(null);
        }
        if (parent != null) {
            parent.addRunningTasks(delta);
        }
    }
}

package dev.tidemark.home.consensus.member;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.ReplicatedStateMachine;
import dev.tidemark.protocol.home.CheckpointProtocol;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;

/** A list of the numbers that begin each payload. It is durable only when flushed, and records contract violations. */
public final class ListStateMachine implements ReplicatedStateMachine {
    record State(LogPosition position, List<Long> values) {}

    private static final byte[] MULTI_CHUNK_FILE = new byte[5 * CheckpointProtocol.CHUNK_BYTES / 2];

    static {
        new Random(1).nextBytes(MULTI_CHUNK_FILE);
    }

    final List<String> violations = new CopyOnWriteArrayList<>();
    public volatile long ledTerm;
    volatile int installCount;
    volatile int clearCount;
    volatile int checkpointCount;
    volatile boolean corruptsCheckpoints;
    volatile long storedBytes;
    volatile Runnable beforeVerification = () -> {};
    public volatile boolean hasHungRead;

    private final StateFile<State> file;
    private final List<Long> values = new ArrayList<>();
    private LogPosition position = LogPosition.NONE;
    private volatile LogPosition durablePosition = LogPosition.NONE;

    ListStateMachine(Path directory) {
        file = openFile(directory);
        file.readValue().ifPresent(this::replaceState);
    }

    public synchronized List<Long> listValues() {
        return List.copyOf(values);
    }

    @Override
    public synchronized void applyEntry(LogPosition next, byte[] payload) {
        if (next.index() != position.index() + 1 || (ledTerm != 0 && next.term() != ledTerm)) {
            violations.add("applied " + next + " after " + position + " while leading term " + ledTerm);
        }
        position = next;
        if (payload.length > 0) {
            values.add(ByteBuffer.wrap(payload).getLong());
        }
    }

    @Override
    public LogPosition getDurablePosition() {
        return durablePosition;
    }

    @Override
    public synchronized void requestFlush() {
        file.writeValue(new State(position, values));
        durablePosition = position;
    }

    @Override
    public synchronized void onLeadershipGained(long term) {
        if (ledTerm != 0 || position.term() != term) {
            violations.add("gained term " + term + " at " + position + " while leading term " + ledTerm);
        }
        ledTerm = term;
    }

    @Override
    public void onLeadershipLost() {
        if (ledTerm == 0) {
            violations.add("lost leadership without holding it");
        }
        ledTerm = 0;
    }

    @Override
    public synchronized void createCheckpoint(Path directory) {
        checkpointCount++;
        openFile(directory).writeValue(new State(position, values));
        new FileDisk(directory).replaceFile("large", MULTI_CHUNK_FILE);
        new FileDisk(directory).replaceFile("empty", new byte[0]);
        if (corruptsCheckpoints) {
            new FileDisk(directory).replaceFile("large", new byte[MULTI_CHUNK_FILE.length]);
        }
    }

    @Override
    public LogPosition verifyCheckpoint(Path directory) throws IOException {
        beforeVerification.run();
        if (Arrays.equals(Files.readAllBytes(directory.resolve("large")), new byte[MULTI_CHUNK_FILE.length])) {
            throw new IOException("corrupt checkpoint " + directory);
        }
        return openFile(directory).readValue().orElseThrow().position();
    }

    @Override
    public Optional<Long> findOldestOperationNanos() {
        return hasHungRead ? Optional.of(0L) : Optional.empty();
    }

    @Override
    public long getStoredBytes() {
        return storedBytes;
    }

    @Override
    public synchronized void installCheckpoint(Path directory) {
        try {
            if (!Arrays.equals(Files.readAllBytes(directory.resolve("large")), MULTI_CHUNK_FILE)
                    || Files.size(directory.resolve("empty")) != 0) {
                violations.add("the checkpoint differs from its source");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        replaceState(openFile(directory).readValue().orElseThrow());
        requestFlush();
        installCount++;
    }

    @Override
    public synchronized void clearState() {
        replaceState(new State(LogPosition.NONE, List.of()));
        requestFlush();
        storedBytes = 0;
        clearCount++;
    }

    private void replaceState(State state) {
        position = state.position();
        durablePosition = position;
        values.clear();
        values.addAll(state.values());
    }

    private static StateFile<State> openFile(Path directory) {
        return new StateFile<>(new FileDisk(directory), "values", 1, State.class);
    }
}

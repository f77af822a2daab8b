package dev.tidemark.home.consensus;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.protocol.home.CheckpointProtocol;
import dev.tidemark.protocol.home.CheckpointProtocol.Chunk;
import dev.tidemark.protocol.home.CheckpointProtocol.CreateLogCheckpoint;
import dev.tidemark.protocol.home.CheckpointProtocol.FileEntry;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import dev.tidemark.protocol.home.CheckpointProtocol.ReleaseLogCheckpoint;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves checkpoints of the local state, at most one per requester. Confined to a loop that may block. */
public final class CheckpointSource {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointSource.class);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    private record Lease(Manifest manifest, long lastUseNanos) {}

    private final Path directory;
    private final EventLoop loop;
    private final StateMachineDriver driver;
    private final Predicate<UUID> isMemberOfGroup;
    private final Map<Address, Lease> leasesByRequester = new HashMap<>();

    /** Replaces the contents of {@code directory}. */
    public CheckpointSource(
            Path directory, EventLoop loop, StateMachineDriver driver, Predicate<UUID> isMemberOfGroup) {
        this.directory = directory;
        this.loop = loop;
        this.driver = driver;
        this.isMemberOfGroup = isMemberOfGroup;
    }

    public void startServing(Endpoint endpoint) {
        loop.execute(() -> deleteDirectory(directory));
        endpoint.onRequest(
                CreateLogCheckpoint.class,
                loop,
                (sender, request) -> runHandler(() -> createCheckpoint(sender, request)));
        endpoint.onRequest(ReadLogCheckpoint.class, loop, (_, request) -> runHandler(() -> readChunk(request)));
        endpoint.onMessage(
                ReleaseLogCheckpoint.class,
                loop,
                (_, message) ->
                        releaseLeases(lease -> lease.manifest().checkpointId().equals(message.checkpointId())));
        loop.schedulePeriodically(
                IDLE_TIMEOUT.dividedBy(4),
                () -> releaseLeases(lease -> loop.getNanoTime() - lease.lastUseNanos() > IDLE_TIMEOUT.toNanos()));
    }

    private Manifest createCheckpoint(Address requester, CreateLogCheckpoint request) throws IOException {
        Lease previous = leasesByRequester.get(requester);
        releaseLeases(lease -> lease.equals(previous));
        UUID checkpointId = UUID.randomUUID();
        Path checkpoint = Files.createDirectories(directory).resolve(checkpointId.toString());
        try {
            UUID groupId = request.groupId();
            if ((groupId != null && !isMemberOfGroup.test(groupId)) || !driver.createCheckpoint(checkpoint)) {
                throw new IOException("this node holds no state of group " + request.groupId());
            }
            List<FileEntry> files = new ArrayList<>();
            try (DirectoryStream<Path> paths = Files.newDirectoryStream(checkpoint)) {
                for (Path path : paths) {
                    files.add(new FileEntry(String.valueOf(path.getFileName()), Files.size(path)));
                }
            }
            Manifest manifest = new Manifest(checkpointId, files);
            leasesByRequester.put(requester, new Lease(manifest, loop.getNanoTime()));
            return manifest;
        } finally {
            if (!leasesByRequester.containsKey(requester)) {
                deleteDirectory(checkpoint);
            }
        }
    }

    private Chunk readChunk(ReadLogCheckpoint request) throws IOException {
        // Behind a load balancer, the chunks of a backup are requested through any gateway.
        Map.Entry<Address, Lease> lease = leasesByRequester.entrySet().stream()
                .filter(candidate ->
                        candidate.getValue().manifest().checkpointId().equals(request.checkpointId()))
                .findFirst()
                .orElseThrow(
                        () -> new IOException("checkpoint " + request.checkpointId() + " has expired or was replaced"));
        Manifest manifest = lease.getValue().manifest();
        if (request.fileIndex() < 0 || request.fileIndex() >= manifest.files().size() || request.offset() < 0) {
            throw ApiException.illegalArgument(
                    "expected a file from 0 to " + (manifest.files().size() - 1) + " and an offset of at least 0, got "
                            + request.fileIndex() + " and " + request.offset());
        }
        lease.setValue(new Lease(manifest, loop.getNanoTime()));
        FileEntry entry = manifest.files().get(request.fileIndex());
        Path path = directory.resolve(request.checkpointId().toString()).resolve(entry.name());
        byte[] bytes = new byte[Math.clamp(entry.byteCount() - request.offset(), 0, CheckpointProtocol.CHUNK_BYTES)];
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(request.offset());
            file.readFully(bytes);
        }
        return new Chunk(bytes, CheckpointProtocol.computeChecksum(bytes));
    }

    private void releaseLeases(Predicate<Lease> isReleased) {
        for (Map.Entry<Address, Lease> entry : Map.copyOf(leasesByRequester).entrySet()) {
            if (isReleased.test(entry.getValue())) {
                leasesByRequester.remove(entry.getKey());
                deleteDirectory(directory.resolve(
                        entry.getValue().manifest().checkpointId().toString()));
            }
        }
    }

    private static void deleteDirectory(Path path) {
        try {
            IOUtils.rm(path);
        } catch (IOException e) {
            LOG.warn("cannot delete the checkpoint {}: {}", path, e.toString());
        }
    }

    private static <T> CompletableFuture<T> runHandler(IOSupplier<T> handler) {
        try {
            return CompletableFuture.completedFuture(handler.get());
        } catch (IOException | UncheckedIOException e) {
            return CompletableFuture.failedFuture(ApiException.unavailable("cannot serve a checkpoint: " + e));
        }
    }
}

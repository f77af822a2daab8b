package dev.tidemark.core.runtime;

import dev.tidemark.core.config.Setting;
import dev.tidemark.core.config.Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A node's directory in shared memory, which outlives its process but not the boot. Restoring or damaging the data
 * directory cannot roll it back, so the promises that a role records there bound what it may have forgotten.
 */
public final class AckMarkerDirectory {
    /** Set by the node's process. No settings class has it, because a directory on a disk could be rolled back. */
    public static final Setting<String> PATH = new Setting<>("ack_marker_directory", "", text -> text);

    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final Path MOUNT_TABLE = Path.of("/proc/self/mountinfo");

    private AckMarkerDirectory() {}

    public static Path resolvePath(String clusterId, String nodeName) {
        String key = String.join("\n", System.getProperty("user.name"), clusterId, nodeName);
        return SHARED_MEMORY.resolve("tidemark-" + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)));
    }

    /** Creates the directory if necessary. Throws if there is no shared memory, or if another user could change it. */
    public static Path createDirectory(String clusterId, String nodeName) throws IOException {
        long device = (Long) Files.getAttribute(SHARED_MEMORY, "unix:dev");
        if (!isTmpfs(device, Files.readAllLines(MOUNT_TABLE, StandardCharsets.ISO_8859_1))) {
            throw new IOException(SHARED_MEMORY + " is not a tmpfs");
        }
        Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
        Path path = Files.createDirectories(
                resolvePath(clusterId, nodeName), PosixFilePermissions.asFileAttribute(ownerOnly));
        PosixFileAttributes attributes =
                Files.readAttributes(path, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (!attributes.permissions().equals(ownerOnly)
                || !attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))) {
            throw new IOException(path + " is not private to the user of this process");
        }
        return path;
    }

    /**
     * Finds the mount by {@code device}, a Linux {@code dev_t}. {@link Files#getFileStore} takes the first mount at a path, and so
     * reports a container's own tmpfs for a disk that is mounted over it.
     */
    static boolean isTmpfs(long device, List<String> mountInfoLines) {
        String deviceNumbers = ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xfff00));
        return mountInfoLines.stream()
                .anyMatch(line -> line.split(" ", 4)[2].equals(deviceNumbers) && line.contains(" - tmpfs "));
    }

    /** Returns null if the node has no acknowledgement marker directory. */
    public static @Nullable Disk openDisk(Settings settings) {
        String path = settings.get(PATH);
        return path.isEmpty() ? null : new FileDisk(Path.of(path));
    }
}

package dev.tidemark.rig.audit;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Faults of a node's disk. A node must be paused or stopped while its files are copied or damaged. */
public final class DiskFaults {
    private static final int RECENT_FILE_COUNT = 8;
    private static final int MAX_TORN_BYTES = 4_096;

    private DiskFaults() {}

    /** Replaces {@code target} with a copy of {@code source}. */
    public static void copyDirectory(Path source, Path target) throws IOException {
        IOUtils.rm(target);
        Files.createDirectories(target.getParent());
        for (Path path : walkTree(source).toList()) {
            try {
                Files.copy(path, target.resolve(source.relativize(path)));
            } catch (NoSuchFileException deleted) {
                // The node had begun to delete the file when it was paused.
            }
        }
    }

    /** Makes every file write of a process fail, as on a full disk, or ends that. Returns false if it has exited. */
    public static boolean setWritesFailing(long pid, boolean failing) throws IOException, InterruptedException {
        Process command = new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=" + (failing ? "0:" : "unlimited:"))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        return command.waitFor() == 0;
    }

    /** Inverts one byte of a random file. Each kind of file is equally likely. Returns a description. */
    static String corruptFile(Path directory, Random random) throws IOException {
        Map<String, List<Path>> filesByKind = listFiles(directory).stream()
                .collect(
                        Collectors.groupingBy(file -> getFileKind(directory, file), TreeMap::new, Collectors.toList()));
        if (filesByKind.isEmpty()) {
            return "found no file to corrupt in " + directory;
        }
        List<Path> files = List.copyOf(filesByKind.values()).get(random.nextInt(filesByKind.size()));
        Path file = files.get(random.nextInt(files.size()));
        long offset = random.nextLong(Math.max(1, findDataLength(file)));
        invertByte(file, offset);
        return "inverted byte " + offset + " of " + file;
    }

    public static void invertByte(Path file, long offset) throws IOException {
        try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
            access.seek(offset);
            int value = access.read();
            access.seek(offset);
            access.write(~value);
        }
    }

    /** Tears the end of one of the files that were written last. Returns a description. */
    static String tearWrite(Path directory, Random random) throws IOException {
        List<Path> files = listFiles(directory).stream()
                .collect(Collectors.toMap(
                        Path::getParent,
                        file -> file,
                        (first, second) ->
                                first.toFile().lastModified() >= second.toFile().lastModified() ? first : second))
                .values()
                .stream()
                .sorted(Comparator.comparing(Path::toFile, Comparator.comparingLong(File::lastModified))
                        .reversed())
                .limit(RECENT_FILE_COUNT)
                .toList();
        if (files.isEmpty()) {
            return "found no file to tear in " + directory;
        }
        Path file = files.get(random.nextInt(files.size()));
        long length = Math.max(0, findDataLength(file) - random.nextInt(1, MAX_TORN_BYTES));
        truncateFile(file, length);
        return "truncated " + file + " to " + length + " bytes";
    }

    public static void truncateFile(Path file, long length) throws IOException {
        try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
            access.setLength(length);
        }
    }

    /** Returns the length without the zeros of a preallocated end. */
    public static long findDataLength(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return length;
    }

    /** Returns the files of the roles that are not empty, in order of their paths. */
    public static List<Path> listFiles(Path directory) {
        return walkTree(directory)
                .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                .filter(path -> directory.relativize(path).getNameCount() > 1)
                .sorted()
                .toList();
    }

    /** Unlike {@link Files#walk}, it tolerates concurrent deletes. */
    private static Stream<Path> walkTree(Path path) {
        File[] children = path.toFile().listFiles();
        return children == null
                ? Stream.of(path)
                : Stream.concat(Stream.of(path), Stream.of(children).flatMap(child -> walkTree(child.toPath())));
    }

    /** All Lucene files are one kind. Elsewhere, the files of a directory whose names differ only in digits are. */
    private static String getFileKind(Path directory, Path file) {
        String name = directory.relativize(file).toString();
        return name.replaceAll("/_[^/]*$", "/_").replaceAll("\\d+", "");
    }
}

package dev.tidemark.cli.differential;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The number of compared requests of each kind, and their unexplained differences. Thread-safe. */
public final class DifferenceReport {
    private final Path directory;
    private final List<String> differences = new ArrayList<>();
    private final Map<String, Integer> requestCounts = new TreeMap<>();

    public DifferenceReport(Path directory) {
        this.directory = directory;
    }

    public synchronized void countRequest(String kind) {
        requestCounts.merge(kind, 1, Integer::sum);
    }

    public synchronized List<String> listRequestKinds() {
        return List.copyOf(requestCounts.keySet());
    }

    public synchronized void addDifference(String description) {
        differences.add(description);
    }

    public synchronized List<String> listDifferences() {
        return List.copyOf(differences);
    }

    /** Saves input that reproduces a difference. */
    void writeAttachment(String fileName, CharSequence content) throws IOException {
        Files.writeString(directory.resolve(fileName), content);
    }

    public synchronized void writeFiles() throws IOException {
        Files.write(directory.resolve("differences.txt"), differences);
        Files.write(
                directory.resolve("counts.txt"),
                requestCounts.entrySet().stream()
                        .map(count -> count.getValue() + "\t" + count.getKey())
                        .toList());
    }
}

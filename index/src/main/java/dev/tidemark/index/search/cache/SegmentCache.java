package dev.tidemark.index.search.cache;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.CopyLeases;
import dev.tidemark.index.segment.ContentIds;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.index.vector.VectorIndexes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.Terms;

/** What a node keeps in memory for its disk segments: their access paths, and the lengths of their text fields. Thread-safe. */
public final class SegmentCache {
    final LiveTotals liveTotals = new LiveTotals();

    final VectorIndexes vectorIndexes;

    private final AccessPathManager paths;

    /** An entry is removed when its segment closes. */
    private final Map<SegmentInfo, SegmentLengths> lengthsBySegment = new ConcurrentHashMap<>();

    public SegmentCache(AccessPathManager paths) {
        this(paths, VectorIndexes.DISABLED);
    }

    public SegmentCache(AccessPathManager paths, VectorIndexes vectorIndexes) {
        this.vectorIndexes = vectorIndexes;
        this.paths = paths;
    }

    public AccessPathManager getPaths() {
        return paths;
    }

    /** See {@link AccessPathManager#openLease}. */
    public CopyLeases.Lease openLease() {
        return paths.openLease();
    }

    /** Loads or counts the lengths of the text fields of {@code segments}, which must stay open. */
    public void warmLengths(List<LeafReader> segments) throws IOException {
        for (LeafReader segment : segments) {
            SegmentContent content = new SegmentContent(segment);
            if (!content.isInMemory()) {
                getLengths(content).warmFields(content);
            }
        }
    }

    /** {@code content} is on disk. */
    SegmentLengths getLengths(SegmentContent content) {
        return lengthsBySegment.computeIfAbsent(Objects.requireNonNull(content.findSegmentInfo()), info -> {
            content.addClosedListener(() -> lengthsBySegment.remove(info));
            // The readers of a commit, and of a writer that starts from it, have the same content.
            String contentId = ContentIds.getContentId(info);
            return lengthsBySegment.entrySet().stream()
                    .filter(other -> ContentIds.getContentId(other.getKey()).equals(contentId))
                    .map(Map.Entry::getValue)
                    .findFirst()
                    .orElseGet(SegmentLengths::new);
        });
    }

    /** Scores need the lengths, so no budget limits them. They take about one byte per document and field. */
    static final class SegmentLengths {
        private final Map<String, FieldLengths> lengthsByField = new ConcurrentHashMap<>();
        private volatile boolean fileRead;

        FieldLengths getField(SegmentContent content, String fieldName) throws IOException {
            // Opening the file can suspend a background task, so it holds no lock that a search needs.
            if (!fileRead) {
                FieldLengthFile.readFields(Objects.requireNonNull(content.findSegmentInfo()))
                        .forEach((name, stored) -> lengthsByField.putIfAbsent(name, new FieldLengths(name, stored)));
                fileRead = true;
            }
            return lengthsByField.computeIfAbsent(fieldName, _ -> new FieldLengths(fieldName, null));
        }

        private void warmFields(SegmentContent content) throws IOException {
            LeafReader reader = content.getReader();
            for (FieldInfo field : reader.getFieldInfos()) {
                // Any field loads the file, which a commit's reader can do only now.
                FieldLengths lengths = getField(content, field.name);
                if (field.hasNorms() && Terms.getTerms(reader, field.name).getSumDocFreq() > reader.maxDoc()) {
                    lengths.getLengths(reader, CurrentTask::yieldCpu);
                }
            }
        }
    }
}

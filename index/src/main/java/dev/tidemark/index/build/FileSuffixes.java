package dev.tidemark.index.build;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.codecs.perfield.PerFieldDocValuesFormat;
import org.apache.lucene.codecs.perfield.PerFieldPostingsFormat;
import org.apache.lucene.index.FieldInfo;

/** Assigns fields to files as Lucene's per-field formats do, whose readers follow the attributes of each field. Not thread-safe. */
final class FileSuffixes {
    /** The attributes that name the files of one kind. */
    enum Kind {
        POSTINGS(PerFieldPostingsFormat.PER_FIELD_FORMAT_KEY, PerFieldPostingsFormat.PER_FIELD_SUFFIX_KEY),
        DOC_VALUES(PerFieldDocValuesFormat.PER_FIELD_FORMAT_KEY, PerFieldDocValuesFormat.PER_FIELD_SUFFIX_KEY);

        private final String formatKey;
        private final String numberKey;

        Kind(String formatKey, String numberKey) {
            this.formatKey = formatKey;
            this.numberKey = numberKey;
        }
    }

    private final Set<String> linkedSuffixes = new HashSet<>();
    private final Set<String> newSuffixes = new HashSet<>();

    /** Keeps the files that the attributes of {@code field} name. It precedes every {@link #assignFiles}. */
    void keepFiles(Kind kind, FieldInfo field) {
        linkedSuffixes.add(field.getAttribute(kind.formatKey) + "_" + field.getAttribute(kind.numberKey));
    }

    /** {@code nameEnding} is the name of an old file without its segment's. */
    boolean isKept(String nameEnding) {
        return linkedSuffixes.stream().anyMatch(suffix -> nameEnding.startsWith("_" + suffix + "."));
    }

    /** Returns the segment suffix of new files for {@code fields}. */
    String assignFiles(Kind kind, String formatName, List<FieldInfo> fields) {
        int number = 0;
        while (linkedSuffixes.contains(formatName + "_" + number) || !newSuffixes.add(formatName + "_" + number)) {
            number++;
        }
        for (FieldInfo field : fields) {
            field.putAttribute(kind.formatKey, formatName);
            field.putAttribute(kind.numberKey, Integer.toString(number));
        }
        return formatName + "_" + number;
    }
}

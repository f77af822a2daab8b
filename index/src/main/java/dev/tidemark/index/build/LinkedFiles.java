package dev.tidemark.index.build;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.codecs.perfield.PerFieldDocValuesFormat;
import org.apache.lucene.codecs.perfield.PerFieldPostingsFormat;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReader;
import org.jspecify.annotations.Nullable;

/** The files of an old segment, some of which a new segment with the same id and doc ids shares as hard links. */
record LinkedFiles(SegmentInfo info, Path path) {
    /** Returns null unless each file of {@code segment}, which is in {@code path}, is by itself and in a format that is still written. */
    static @Nullable LinkedFiles openSegment(LeafReader segment, Path path, BuildServices services) {
        SegmentInfo info = ((SegmentReader) FilterLeafReader.unwrap(segment)).getSegmentInfo().info;
        if (info.getUseCompoundFile() || !info.getCodec().getName().equals(SegmentWriter.CODEC.getName())) {
            return null;
        }
        for (FieldInfo field : segment.getFieldInfos()) {
            String postingsFormat = field.getAttribute(PerFieldPostingsFormat.PER_FIELD_FORMAT_KEY);
            String docValuesFormat = field.getAttribute(PerFieldDocValuesFormat.PER_FIELD_FORMAT_KEY);
            if ((postingsFormat != null
                            && !postingsFormat.equals(
                                    services.getPostingsFormat(field.name).getName()))
                    || (docValuesFormat != null
                            && !docValuesFormat.equals(
                                    services.getDocValuesFormat(field.name).getName()))) {
                return null;
            }
        }
        return new LinkedFiles(info, path);
    }

    /** Links the files whose names, without the segment's, pass {@code filter}. Returns their new names. */
    List<String> linkFiles(Predicate<String> filter, SegmentTarget target) throws IOException {
        List<String> newNames = new ArrayList<>();
        for (String name : info.files()) {
            String ending = IndexFileNames.stripSegmentName(name);
            if (filter.test(ending)) {
                newNames.add(target.name() + ending);
                Files.createLink(target.path().resolve(newNames.getLast()), path.resolve(name));
            }
        }
        return newNames;
    }
}

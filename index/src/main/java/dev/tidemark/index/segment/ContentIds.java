package dev.tidemark.index.segment;

import java.util.HexFormat;
import java.util.Objects;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.util.StringHelper;

/**
 * Identifies the indexed content of a disk segment, across the readers of commits and of writers. Lucene's id does not suffice: it is in
 * the header of each file, so a segment that links some files of another generation's has the same one.
 */
public final class ContentIds {
    private static final String ATTRIBUTE = "Tidemark.contentId";

    private ContentIds() {}

    public static String getContentId(SegmentInfo segment) {
        return Objects.requireNonNullElseGet(
                segment.getAttribute(ATTRIBUTE), () -> HexFormat.of().formatHex(segment.getId()));
    }

    /** Distinguishes a new {@code segment} from those with the same Lucene id. */
    public static void assignContentId(SegmentInfo segment) {
        segment.putAttribute(ATTRIBUTE, HexFormat.of().formatHex(StringHelper.randomId()));
    }
}

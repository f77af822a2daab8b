package dev.tidemark.query.fetch;

import dev.tidemark.core.JsonObjectReader;
import java.util.List;

/**
 * How one field is highlighted.
 *
 * @param fragmentCount 0 to return whole values
 * @param fragmentSize 0 for whole sentences
 * @param noMatchSize the length of the start of a field without a match that is returned
 */
record HighlightOptions(
        String preTag,
        String postTag,
        int fragmentCount,
        int fragmentSize,
        int noMatchSize,
        boolean requireFieldMatch,
        boolean orderByScore,
        boolean escapeHtml) {
    static final String ERROR_TYPE = "x_content_parse_exception";
    static final HighlightOptions DEFAULTS = new HighlightOptions("<em>", "</em>", 5, 100, 0, true, false, false);

    HighlightOptions readOverrides(JsonObjectReader reader) {
        reader.getChoice("type", "unified");
        reader.getChoice("boundary_scanner", "sentence");
        reader.getBoolean("force_source", false);
        List<String> preTags = reader.listStrings("pre_tags");
        List<String> postTags = reader.listStrings("post_tags");
        if (!preTags.isEmpty() && postTags.isEmpty()) {
            throw reader.createError("has [pre_tags] without [post_tags]");
        }
        return new HighlightOptions(
                preTags.isEmpty() ? preTag : preTags.getFirst(),
                postTags.isEmpty() ? postTag : postTags.getFirst(),
                reader.getInt("number_of_fragments", fragmentCount, 0, Integer.MAX_VALUE),
                reader.getInt("fragment_size", fragmentSize, 0, Integer.MAX_VALUE),
                reader.getInt("no_match_size", noMatchSize, 0, Integer.MAX_VALUE),
                reader.getBoolean("require_field_match", requireFieldMatch),
                reader.findNode("order") == null
                        ? orderByScore
                        : reader.getChoice("order", "none", "score").equals("score"),
                reader.findNode("encoder") == null
                        ? escapeHtml
                        : reader.getChoice("encoder", "default", "html").equals("html"));
    }
}

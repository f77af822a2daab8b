package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import java.util.function.Consumer;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/**
 * A {@code rank_feature} field. Its value has the precision of Lucene's {@code FeatureField}, so that scores equal OpenSearch's. It is a
 * doc value instead of a term frequency, so that an update changes it in place.
 */
public final class RankFeatureMapping extends NumericMapping {
    public static final String TYPE_NAME = "rank_feature";

    /** The low bits of the float that are 0, which leaves 9 significant bits. */
    public static final int DROPPED_BIT_COUNT = 15;

    private final boolean positiveScoreImpact;

    RankFeatureMapping(String name, JsonObjectReader parameters) {
        super(name, TYPE_NAME, NumericType.FLOAT);
        positiveScoreImpact = parameters.getBoolean("positive_score_impact", true);
    }

    /** If false, the doc value is the reciprocal of the source's value. */
    public boolean hasPositiveScoreImpact() {
        return positiveScoreImpact;
    }

    @Override
    public String findOnlyQueryType() {
        return TYPE_NAME;
    }

    @Override
    @Nullable
    Long encodeScalar(@Nullable String text, boolean quoted) {
        if (text == null) {
            return null;
        }
        float value = positiveScoreImpact ? Float.parseFloat(text) : 1 / Float.parseFloat(text);
        if (!(value >= Float.MIN_NORMAL && Float.isFinite(value))) {
            throw new IllegalArgumentException("value [" + text + "] is not a positive, finite and normal float");
        }
        return (long) (Float.floatToIntBits(value) >>> DROPPED_BIT_COUNT) << DROPPED_BIT_COUNT;
    }

    @Override
    void addValue(@Nullable String text, boolean quoted, @Nullable Consumer<IndexableField> document) {
        Long value = encodeScalar(text, quoted);
        if (value != null && document != null) {
            document.accept(new SortedNumericDocValuesField(getName(), value));
        }
    }
}

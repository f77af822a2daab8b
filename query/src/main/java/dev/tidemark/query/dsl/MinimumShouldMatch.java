package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The {@code minimum_should_match} parameter: {@code 2}, {@code -1}, {@code 75%} or {@code 2<-25% 9<-3}. */
final class MinimumShouldMatch {
    private MinimumShouldMatch() {}

    static Query applyMinimum(Query query, @Nullable String specification) {
        if (specification == null || !(query instanceof BooleanQuery booleanQuery)) {
            return query;
        }
        int optionalCount = booleanQuery.getClauses(BooleanClause.Occur.SHOULD).size();
        try {
            return new BooleanQuery.Builder()
                    .add(booleanQuery.clauses())
                    .setMinimumNumberShouldMatch(Math.max(0, computeMinimum(optionalCount, specification.trim())))
                    .build();
        } catch (NumberFormatException e) {
            throw new ApiException(
                    400, "query_shard_exception", "invalid [minimum_should_match] value [" + specification + "]");
        }
    }

    private static int computeMinimum(int optionalCount, String specification) {
        if (specification.contains("<")) {
            int minimum = optionalCount;
            for (String condition : specification.replaceAll(" ?< ?", "<").split(" +", -1)) {
                String[] parts = condition.split("<", -1);
                if (parts.length != 2) {
                    throw new NumberFormatException(condition);
                }
                if (optionalCount <= Integer.parseInt(parts[0])) {
                    break;
                }
                minimum = computeMinimum(optionalCount, parts[1]);
            }
            return minimum;
        }
        float count = specification.endsWith("%")
                ? optionalCount * Integer.parseInt(specification.substring(0, specification.length() - 1)) * 0.01f
                : (float) Integer.parseInt(specification);
        return count < 0 ? optionalCount + (int) count : (int) count;
    }
}

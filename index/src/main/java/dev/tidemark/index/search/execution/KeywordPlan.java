package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.FieldCodec;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.rows.GroupedCopy;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.cache.ShardTerm;
import dev.tidemark.index.search.cache.TermSet;
import dev.tidemark.mapping.NumericMapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** Any of a few terms of a keyword or boolean field, without scores. Frequent terms are matched by their codes in the packed rows. */
final class KeywordPlan extends Plan {
    /** Postings up to this length are cheaper than rows, both to read and to probe. */
    private static final int MAX_RARE_DOC_FREQ = 128;

    private final LiveSearcher searcher;
    private final String fieldName;
    private final TermSet terms;
    private final boolean isBoolean;
    private final Plan postings;

    /** Filled on first use. */
    private final List<ShardTerm> shardTerms = new ArrayList<>();

    private KeywordPlan(LiveSearcher searcher, FieldInfo field, TermSet terms, Plan postings) {
        super(postings.constantScore);
        this.searcher = searcher;
        fieldName = field.name;
        isBoolean = field.getDocValuesType() == DocValuesType.SORTED_NUMERIC;
        this.terms = terms;
        this.postings = postings;
    }

    /** Returns a plan with the matches and the constant score of {@code postings}, which is the plan of {@code terms}. */
    static Plan wrapPlan(LiveSearcher searcher, TermSet terms, Plan postings) {
        if (terms.getTermCount() > RowCondition.MAX_RANGE_COUNT) {
            return postings;
        }
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            FieldInfo field = leaf.reader().getFieldInfos().fieldInfo(terms.getFieldName());
            if (field != null) {
                DocValuesType type = field.getDocValuesType();
                return type == DocValuesType.SORTED_SET || type == DocValuesType.SORTED_NUMERIC
                        ? new KeywordPlan(searcher, field, terms, postings)
                        : postings;
            }
        }
        return postings;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return OpeningOrder.TERM_SET;
    }

    /** Rows count only as many matches as the search needs. */
    @Override
    public int countLiveMatches(CachedSegment segment) throws IOException {
        PathVersion paths = segment.findPaths();
        return paths != null && paths.findGroupedCopy(fieldName) != null ? -1 : postings.countLiveMatches(segment);
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        CachedSegment segment = range.segment();
        PathVersion paths = segment.findPaths();
        long docFreq = segment.isInMemory() ? 0 : sumDocFreqs(segment);
        if (docFreq <= MAX_RARE_DOC_FREQ) {
            return postings.openMatcher(range, leadCost, 0);
        }
        FieldCodec codec = paths == null ? null : paths.findCodec(fieldName);
        segment.addCredit(
                new PathKey(PathKey.Kind.FIELD, fieldName), (long) (Math.min(leadCost, docFreq) * Costs.PROBE_NANOS));
        if (paths == null || codec == null) {
            return postings.openMatcher(range, leadCost, 0);
        }
        long[] codes = listCodes(segment, codec);
        RowClause clause = new RowClause(
                fieldName,
                List.of(RowCondition.createSet(codec.getField(), codes)),
                (double) docFreq / segment.getMaxDoc(),
                List.of(
                        new RowSource.Index(
                                docFreq, terms.getTermCount(), () -> postings.openMatcher(range, leadCost, 0)),
                        createCopySource(paths, codes, docFreq)));
        return new RowMatcher(workspace, segment, paths.getRows(), List.of(clause));
    }

    private long sumDocFreqs(CachedSegment segment) throws IOException {
        @Nullable MappedPostings[] lists = findSegmentPostings(segment);
        if (lists != null) {
            long sum = 0;
            for (MappedPostings list : lists) {
                sum += list == null ? 0 : list.getDocFreq();
            }
            return sum;
        }
        while (shardTerms.size() < terms.getTermCount()) {
            shardTerms.add(searcher.findTerm(new Term(fieldName, terms.getTerm(shardTerms.size()))));
        }
        long sum = 0;
        for (ShardTerm term : shardTerms) {
            sum += term.getDocFreq(segment);
        }
        return sum;
    }

    private @Nullable MappedPostings @Nullable [] findSegmentPostings(CachedSegment segment) throws IOException {
        return TermSetPlan.isLookedUpByShard(terms) ? null : terms.findPostings(segment);
    }

    /** The codes ascend, as the terms do. */
    private long[] listCodes(CachedSegment segment, FieldCodec codec) throws IOException {
        long[] codes = new long[terms.getTermCount()];
        int count = 0;
        @Nullable MappedPostings[] lists = findSegmentPostings(segment);
        for (int i = 0; i < codes.length; i++) {
            if (lists == null ? shardTerms.get(i).getDocFreq(segment) > 0 : lists[i] != null) {
                long value = isBoolean
                        ? NumericMapping.decodeBooleanTerm(terms.getTerm(i))
                        : lists == null
                                ? shardTerms.get(i).findOrdinal(segment)
                                : segment.findOrdinal(fieldName, terms.getTerm(i), lists[i]);
                if (value >= codec.getMinimum() && value <= codec.getMaximum()) {
                    codes[count++] = codec.encodeValue(value);
                }
            }
        }
        return Arrays.copyOf(codes, count);
    }

    private RowSource createCopySource(PathVersion paths, long[] codes, long docFreq) {
        PathKey path = new PathKey(PathKey.Kind.GROUPED, fieldName);
        GroupedCopy.Version copy = paths.findGroupedCopy(fieldName);
        if (copy == null) {
            return new RowSource.AbsentCopy(path, docFreq, true);
        }
        return new RowSource.Copy(path, docFreq, true, copy.getSlots(), () -> {
            int[] slices = new int[2 * codes.length];
            Arrays.setAll(slices, i -> (int) codes[i / 2] + i % 2);
            copy.findStartSlots(slices);
            return slices;
        });
    }
}

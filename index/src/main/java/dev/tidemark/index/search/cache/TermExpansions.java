package dev.tidemark.index.search.cache;

import dev.tidemark.index.memory.MemoryTerms;
import dev.tidemark.index.postings.MappedTerms;
import dev.tidemark.index.postings.TermSignature;
import dev.tidemark.query.dsl.ShardSearcher.SimilarTerm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.CompiledAutomaton;

/**
 * Finds the terms of a shard that start with, or resemble, a given one. Terms of deleted documents must be skipped, because
 * they differ between replicas.
 */
final class TermExpansions {

    private static final int MAX_REMEMBERED_BYTES = 1 << 21;
    private static final int BYTES_PER_REMEMBERED_TERM = 80;

    private TermExpansions() {}

    /** Returns the first {@code maxCount} terms of live documents that start with {@code prefix}. */
    static List<Term> listCompletions(LiveSearcher searcher, Term prefix, int maxCount) throws IOException {
        List<Term> completions = new ArrayList<>();
        Terms terms = MultiTerms.getTerms(searcher.getCachedReader(), prefix.field());
        TermsEnum cursor = terms == null ? TermsEnum.EMPTY : terms.iterator();
        BytesRef bytes = cursor.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END ? null : cursor.term();
        while (bytes != null && completions.size() < maxCount && StringHelper.startsWith(bytes, prefix.bytes())) {
            Term term = new Term(prefix.field(), bytes);
            if (searcher.findTerm(term).hasLiveDocument()) {
                completions.add(term);
            }
            bytes = cursor.next();
        }
        return completions;
    }

    /**
     * Returns the terms within {@code editCount} edits of {@code term}: the most similar first, then in term order. The
     * similarity is that of Lucene's {@code FuzzyQuery}.
     */
    static List<SimilarTerm> listSimilarTerms(
            LiveSearcher searcher, Term term, int editCount, int prefixLength, boolean transpositions)
            throws IOException {
        int[] target = decodeCodePoints(term.bytes());
        int fixedLength = Math.min(prefixLength, target.length);
        Map<BytesRef, SimilarTerm> similarTerms = new TreeMap<>();
        Consumer<BytesRef> addIfSimilar = bytes -> {
            int[] candidate = decodeCodePoints(bytes);
            int distance =
                    candidate.length >= fixedLength && Arrays.equals(target, 0, fixedLength, candidate, 0, fixedLength)
                            ? computeDistance(target, fixedLength, candidate, fixedLength, editCount, transpositions)
                            : editCount + 1;
            if (distance <= editCount && !similarTerms.containsKey(bytes)) {
                Term similar = new Term(term.field(), bytes);
                float similarity =
                        distance == 0 ? 1 : 1 - (float) distance / (float) Math.min(target.length, candidate.length);
                similarTerms.put(similar.bytes(), new SimilarTerm(similar, similarity));
            }
        };
        BytesRef prefix = new BytesRef(new String(target, 0, fixedLength));
        CompiledAutomaton automaton = null;
        List<MappedTerms> mappedFields = new ArrayList<>();
        for (CachedSegment segment : searcher.getSegments()) {
            searcher.checkDeadline();

            Terms terms = segment.getReader().terms(term.field());
            if (terms instanceof MappedTerms mapped) {
                mappedFields.add(mapped);
            } else if (terms instanceof MemoryTerms recent) {
                // Testing every term is cheaper than sorting them and compiling an automaton.
                int signature = TermSignature.computeSignature(term.bytes());
                recent.visitTerms(bytes -> {
                    if (StringHelper.startsWith(bytes, prefix)
                            && TermSignature.computeMinDistance(signature, TermSignature.computeSignature(bytes))
                                    <= editCount) {
                        addIfSimilar.accept(bytes);
                    }
                });
            } else if (terms != null) {
                if (automaton == null) {
                    automaton = new FuzzyQuery(term, editCount, prefixLength, 1, transpositions).getAutomata();
                }
                for (TermsEnum cursor = automaton.getTermsEnum(terms); cursor.next() != null; ) {
                    addIfSimilar.accept(cursor.term());
                }
            }
        }
        visitMappedTerms(searcher, mappedFields, term.bytes(), prefix, editCount, addIfSimilar);
        return similarTerms.values().stream()
                .sorted(Comparator.comparingDouble(SimilarTerm::similarity).reversed())
                .toList();
    }

    /**
     * Segments share most of their words. So a candidate that the largest dictionary has too is marked in the others, where
     * later searches skip it.
     */
    private static void visitMappedTerms(
            LiveSearcher searcher,
            List<MappedTerms> fields,
            BytesRef term,
            BytesRef prefix,
            int editCount,
            Consumer<BytesRef> visitor)
            throws IOException {
        if (fields.isEmpty()) {
            return;
        }
        MappedTerms largest = Collections.max(fields, Comparator.comparingLong(MappedTerms::size));
        Set<BytesRef> candidates = new HashSet<>();
        largest.visitSimilarTerms(
                term, prefix, editCount, new Bits.MatchNoBits((int) largest.size()), (candidate, _) -> {
                    visitor.accept(candidate);
                    if (fields.size() > 1
                            && (long) candidates.size() * (candidate.length + BYTES_PER_REMEMBERED_TERM)
                                    < MAX_REMEMBERED_BYTES) {
                        candidates.add(BytesRef.deepCopyOf(candidate));
                    }
                });
        for (MappedTerms field : fields) {
            searcher.checkDeadline();
            if (!field.equals(largest)) {
                FixedBitSet sharedOrdinals = field.getSharedTermBits(largest);
                field.visitSimilarTerms(term, prefix, editCount, sharedOrdinals, (candidate, ordinal) -> {
                    if (candidates.contains(candidate)) {
                        sharedOrdinals.set(ordinal);
                    } else {
                        visitor.accept(candidate);
                    }
                });
            }
        }
    }

    private static int[] decodeCodePoints(BytesRef term) {
        int[] codePoints = new int[term.length];
        int length = UnicodeUtil.UTF8toUTF32(term, codePoints);
        return length == codePoints.length ? codePoints : Arrays.copyOf(codePoints, length);
    }

    /** Returns the edit distance between two suffixes, or more than {@code maxDistance}, which is at most 2. */
    private static int computeDistance(
            int[] left, int leftStart, int[] right, int rightStart, int maxDistance, boolean transpositions) {
        int i = leftStart;
        int j = rightStart;
        while (i < left.length && j < right.length && left[i] == right[j]) {
            i++;
            j++;
        }
        int lengthDifference = Math.abs((left.length - i) - (right.length - j));
        if (i == left.length || j == right.length) {
            return lengthDifference;
        }
        if (maxDistance == 0 || lengthDifference > maxDistance) {
            return maxDistance + 1;
        }
        int distance = computeDistance(left, i + 1, right, j + 1, maxDistance - 1, transpositions);
        distance = Math.min(distance, computeDistance(left, i + 1, right, j, maxDistance - 1, transpositions));
        distance = Math.min(distance, computeDistance(left, i, right, j + 1, maxDistance - 1, transpositions));
        if (transpositions
                && i + 1 < left.length
                && j + 1 < right.length
                && left[i] == right[j + 1]
                && left[i + 1] == right[j]) {
            distance = Math.min(distance, computeDistance(left, i + 2, right, j + 2, maxDistance - 1, true));
        }
        return distance + 1;
    }
}

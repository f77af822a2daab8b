package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedPostings.BLOCK_SIZE;
import static dev.tidemark.index.postings.TextSearch.*;

import dev.tidemark.index.postings.SearchExperiment.TermList;
import java.util.*;
import jdk.incubator.vector.*;

/**
 * An executor for the experiment only, of up to four words in up to four fields. It first counts matches up to the limit,
 * and then ranks the remaining documents one list at a time, by descending maximum score.
 */
final class TextExecutor {
    private static final int BATCH_SIZE = 1024;
    private static final float[] MAX_PRICE_FACTORS = new float[4097];

    static {
        for (int i = 0; i < MAX_PRICE_FACTORS.length; i++) {
            MAX_PRICE_FACTORS[i] = (float) Math.log10(64.0 * i + 65) * 1.00001f;
        }
    }

    /** A list that gives a term's best score in the fields from {@code firstField} to before {@code endField}. */
    private record Source(TermList list, int term, int firstField, int endField, boolean hasTuples, float maxScore) {}

    private final Corpus corpus;
    private final TermList[][] lists;
    private final Set<String> options;
    private final boolean combined;
    private final boolean skipsBlocks;
    private final int firstField;
    private final java.util.zip.CRC32C checksum = new java.util.zip.CRC32C();

    // The batch.
    private final int[] docIds = new int[BATCH_SIZE];
    private final int[] leadIndexes = new int[BATCH_SIZE];
    private final int[] indexes = new int[BATCH_SIZE];
    private final int[] absences = new int[BATCH_SIZE];
    private final int[] missCounts = new int[BATCH_SIZE];
    private final int[] selection = new int[BATCH_SIZE + 1];
    private final int[] impacts = new int[BATCH_SIZE];
    private final int[] presence = new int[BATCH_SIZE];
    private final long[] rows = new long[BATCH_SIZE];
    private final float[] bounds = new float[BATCH_SIZE];
    private final float[] termScores = new float[BATCH_SIZE];
    private final float[] listScores = new float[BATCH_SIZE];
    private final double[][] clauseScores = new double[4][BATCH_SIZE];

    // The search.
    private final long[] hits = new long[PAGE_SIZE];
    private final byte[] brandRejections = new byte[8192];
    private final long[] sellerHashes = new long[256];
    private TextSearch search;
    private int termCount;
    private int[] words;
    private float[][] weights;
    private List<Source> sources;
    private boolean hasRowFilters;
    private int endDocId;
    private int hitCount;
    private int matchCount;
    private long lowestHit;

    private long decodedCount;
    private long probeCount;
    private long impactCount;
    private long rowCount;
    private long listBytes;

    TextExecutor(Corpus corpus, TermList[][] lists, Set<String> options) {
        this.corpus = corpus;
        this.lists = lists;
        this.options = options;
        combined = options.contains("combined");
        skipsBlocks = !options.contains("noblockmax");
        firstField = options.contains("single") ? corpus.fieldCount - 1 : 0;
    }

    String formatPage() {
        return corpus.formatPage(matchCount, Arrays.copyOf(hits, hitCount));
    }

    String formatCounters(int searchCount) {
        return "per search: %d doc ids decoded, %d probes, %d impacts, %d rows, %d bytes in its lists".formatted(
                decodedCount / searchCount, probeCount / searchCount, impactCount / searchCount, rowCount / searchCount, listBytes / searchCount);
    }

    void executeSearch(TextSearch nextSearch) {
        prepareSearch(nextSearch);
        if (sources.isEmpty() || endDocId == 0 || tryLeadByBrands()) {
            return;
        }
        List<Source[][]> clauses = groupSources(sources, combined || search.crossFields);
        int from = 0;
        if (search.requiredCount == 1) {
            countUnion();
        } else {
            for (int step = Math.clamp(8192L * corpus.maxDoc / (1 + countLeadPostings()), 1, corpus.maxDoc); from < endDocId && matchCount < COUNT_LIMIT; ) {
                enumerateMatches(clauses, from, from = Math.min(endDocId, from + step), true);
            }
        }
        if (search.sortsByDate) {
            for (int step = Math.clamp(64L * corpus.maxDoc / (1 + countLeadPostings()), 1, corpus.maxDoc); from < endDocId && hitCount < PAGE_SIZE; step *= 2) {
                enumerateMatches(clauses, from, from = Math.min(endDocId, from + step), false);
            }
        } else if (from < endDocId) {
            List<Source> order = combined ? createRankingSources() : new ArrayList<>(sources);
            order.sort((left, right) -> Float.compare(right.maxScore, left.maxScore));
            for (int step = options.contains("docorder") ? corpus.maxDoc / 256 : corpus.maxDoc; from < endDocId; step *= 2) {
                int to = Math.min(endDocId, from + step);
                for (int i = 0; i < order.size(); i++) {
                    rankList(order.get(i), order.subList(i + 1, order.size()), from, to);
                }
                from = to;
            }
        }
    }

    private void prepareSearch(TextSearch nextSearch) {
        search = nextSearch;
        hitCount = 0;
        matchCount = 0;
        lowestHit = 0;
        termCount = search.words.length;
        long[] keys = new long[termCount];
        for (int term = 0; term < termCount; term++) {
            int word = corpus.wordNumbers.get(search.words[term]);
            keys[term] = (long) corpus.liveFrequencies[corpus.fieldCount - 1][word] << 32 | word;
        }
        Arrays.sort(keys);
        words = new int[termCount];
        weights = new float[termCount][];
        sources = new ArrayList<>();
        for (int term = 0; term < termCount; term++) {
            words[term] = (int) keys[term];
            weights[term] = corpus.computeWeights(search, words[term], firstField);
            if (combined) {
                addSource(sources, term, firstField, corpus.fieldCount, true);
            }
            for (int field = corpus.fieldCount - 1; !combined && field >= firstField; field--) {
                addSource(sources, term, field, field + 1, false);
            }
        }
        for (Source source : sources) {
            listBytes += source.list.bytes().byteSize();
            if (options.contains("verify")) {
                checksum.update(source.list.bytes().asByteBuffer());
            }
        }
        endDocId = corpus.maxDoc;
        for (int low = 0; search.minCreatedMillis != Long.MIN_VALUE && low < endDocId; ) {
            int middle = (low + endDocId) >>> 1;
            if (corpus.createdMillis[middle] >= search.minCreatedMillis) {
                low = middle + 1;
            } else {
                endDocId = middle;
            }
        }
        hasRowFilters = search.brands != null || search.excludedSellers != null || search.conditionMask != 31 || search.minPrice > 0 || search.maxPrice < 200_000;
        Arrays.fill(brandRejections, (byte) (search.brands == null ? 0 : -1));
        for (int i = 0; search.brands != null && i < search.brands.length; i++) {
            brandRejections[search.brands[i]] = 0;
        }
        Arrays.fill(sellerHashes, 0);
        for (int i = 0; search.excludedSellers != null && i < search.excludedSellers.length; i++) {
            sellerHashes[search.excludedSellers[i] >> 6 & 255] |= 1L << search.excludedSellers[i];
        }
    }

    private void addSource(List<Source> target, int term, int from, int to, boolean hasTuples) {
        float maxScore = 0;
        for (int field = from; field < to; field++) {
            TermList list = lists[field][words[term]];
            maxScore = list == null ? maxScore : Math.max(maxScore, scoreImpact(term, field, list.postings().getMaxImpact()));
        }
        if (maxScore > 0) {
            target.add(new Source(lists[hasTuples ? corpus.fieldCount : from][words[term]], term, from, to, hasTuples, maxScore));
        }
    }

    /** The first tier of a combined list is the title's own list. */
    private List<Source> createRankingSources() {
        List<Source> ranking = new ArrayList<>();
        for (int term = 0; term < termCount; term++) {
            int field = firstField;
            if (field == 0 && !options.contains("notier")) {
                addSource(ranking, term, field++, 1, false);
            }
            while (field < corpus.fieldCount) {
                addSource(ranking, term, field, field = search.crossFields ? corpus.fieldCount : field + 1, true);
            }
        }
        return ranking;
    }

    /** Returns the clauses, one per field unless {@code singleClause}. A clause has the sources of each term. */
    private List<Source[][]> groupSources(List<Source> ungrouped, boolean singleClause) {
        List<Source[][]> clauses = new ArrayList<>();
        for (int field = firstField; field < (singleClause ? firstField + 1 : corpus.fieldCount); field++) {
            clauses.add(selectClause(ungrouped, singleClause ? -1 : field));
        }
        return clauses;
    }

    private Source[][] selectClause(List<Source> ungrouped, int field) {
        Source[][] clause = new Source[termCount][0];
        for (Source source : ungrouped) {
            if (field < 0 || source.firstField == field) {
                Source[] termSources = clause[source.term] = Arrays.copyOf(clause[source.term], clause[source.term].length + 1);
                termSources[termSources.length - 1] = source;
            }
        }
        return clause;
    }

    private long countLeadPostings() {
        long count = 0;
        for (Source source : sources) {
            count += source.term <= termCount - search.requiredCount ? source.list.size() : 0;
        }
        return count;
    }

    private boolean tryLeadByBrands() {
        if (search.brands == null) {
            return false;
        }
        long postingCount = 0;
        for (int brand : search.brands) {
            postingCount += lists[corpus.fieldCount + 1][brand].size();
        }
        if (postingCount * (termCount - search.requiredCount + 1) > countLeadPostings() * (search.requiredCount > 1 ? 0.5 : 2)) {
            return false;
        }
        Source[][] clause = selectClause(sources, -1);
        for (int brand : search.brands) {
            scanList(lists[corpus.fieldCount + 1][brand], 0, endDocId, count -> {
                collectMatches(filterRows(retainCandidates(clause, 0, search.requiredCount, count)), 0, -1, true);
                return true;
            });
        }
        return true;
    }

    private void scanList(TermList list, int from, int to, java.util.function.IntPredicate batchConsumer) {
        int endIndex = list.docIds().countPostingsBefore(to);
        for (int index = list.docIds().countPostingsBefore(from); index < endIndex; index += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, endIndex - index);
            list.docIds().readDocIds(index, count, from, docIds);
            decodedCount += count;
            from = docIds[count - 1];
            if (!batchConsumer.test(count)) {
                return;
            }
        }
    }

    private void countUnion() {
        List<Source> order = new ArrayList<>(sources);
        order.sort((left, right) -> right.list.size() - left.list.size());
        Source longest = order.getFirst();
        int deletedCount = longest.list.size() - corpus.liveFrequencies[combined && firstField == 0 ? corpus.fieldCount : longest.firstField][words[longest.term]];
        if (!hasRowFilters && longest.list.docIds().countPostingsBefore(endDocId) - deletedCount >= COUNT_LIMIT) {
            matchCount = COUNT_LIMIT;
        }
        for (int i = 0; i < order.size() && matchCount < COUNT_LIMIT; i++) {
            Source lead = order.get(i);
            List<Source> earlier = order.subList(0, i);
            scanList(lead.list, 0, endDocId, count -> {
                count = retainSearchedFields(lead, filterRows(count));
                for (Source source : earlier) {
                    probeSource(source, count, indexes);
                    count = retainBySign(count, indexes, 0);
                }
                return (matchCount += count) < COUNT_LIMIT;
            });
        }
    }

    private int retainSearchedFields(Source lead, int count) {
        if (!combined || firstField == 0) {
            return count;
        }
        probeSource(lead, count, indexes);
        return retainBySign(count, indexes, 1);
    }

    /** Collects each match from the first list of its first matching clause. */
    private void enumerateMatches(List<Source[][]> clauses, int from, int to, boolean counts) {
        for (Source[][] clause : clauses) {
            int earlierMask = 0;
            for (int term = 0; term <= termCount - search.requiredCount; term++) {
                for (Source lead : clause[term]) {
                    int excludedMask = earlierMask;
                    scanList(lead.list, from, to, count -> {
                        collectMatches(retainSearchedFields(lead, filterRows(retainCandidates(clause, lead.term + 1, search.requiredCount - 1, count))), excludedMask,
                                clauses.size() > 1 ? lead.firstField : -1, counts);
                        return true;
                    });
                    earlierMask |= lead.hasTuples ? 0x1111 << term : 1 << 4 * lead.firstField + term;
                }
            }
        }
    }

    /** Keeps the documents with {@code requiredCount} of the terms from {@code firstTerm}. */
    private int retainCandidates(Source[][] clause, int firstTerm, int requiredCount, int count) {
        int allowedMisses = termCount - firstTerm - requiredCount;
        Arrays.fill(missCounts, 0, allowedMisses > 0 ? count : 0, 0);
        for (int term = firstTerm; requiredCount > 0 && term < termCount && count > 0; term++) {
            probeTerm(clause[term], count);
            if (allowedMisses == 0) {
                count = retainBySign(count, absences, 1);
                continue;
            }
            int retainedCount = 0;
            for (int i = 0; i < count; i++) {
                int missCount = missCounts[i] + (absences[i] >>> 31);
                docIds[retainedCount] = docIds[i];
                missCounts[retainedCount] = missCount;
                retainedCount += (missCount - allowedMisses - 1) >>> 31;
            }
            count = retainedCount;
        }
        return count;
    }

    /** Makes an element of {@code absences} negative if no source has the document. */
    private void probeTerm(Source[] termSources, int count) {
        if (termSources.length == 0) {
            Arrays.fill(absences, 0, count, -1);
            return;
        }
        probeList(termSources[0].list, count, absences);
        for (int source = 1; source < termSources.length; source++) {
            probeList(termSources[source].list, count, indexes);
            for (int i = 0; i < count; i++) {
                absences[i] &= indexes[i];
            }
        }
    }

    private void probeList(TermList list, int count, int[] results) {
        probeCount += count;
        list.docIds().findIndexes(docIds, count, results);
    }

    /** As {@link #probeList}, but ignores the postings of a combined list that are only in fields outside the search. */
    private void probeSource(Source source, int count, int[] results) {
        probeList(source.list, count, results);
        for (int i = 0; combined && firstField > 0 && i < count; i++) {
            if (results[i] >= 0 && corpus.impactTuples[source.list.postings().readImpact(results[i]) >>> 8] >>> 16 * firstField == 0) {
                results[i] = -1;
            }
        }
    }

    /** Keeps the documents whose value has another sign bit than {@code rejectedSign}. */
    private int retainBySign(int count, int[] values, int rejectedSign) {
        var species = IntVector.SPECIES_PREFERRED;
        int retainedCount = 0;
        int i = 0;
        for (; i <= count - species.length(); i += species.length()) {
            var mask = IntVector.fromArray(species, values, i).lanewise(VectorOperators.XOR, rejectedSign << 31).lt(0);
            IntVector.fromArray(species, docIds, i).compress(mask).intoArray(docIds, retainedCount);
            IntVector.fromArray(species, leadIndexes, i).compress(mask).intoArray(leadIndexes, retainedCount);
            retainedCount += mask.trueCount();
        }
        for (; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            leadIndexes[retainedCount] = leadIndexes[i];
            retainedCount += (values[i] >>> 31) ^ rejectedSign;
        }
        return retainedCount;
    }

    /** Keeps the live documents that pass the filters, with their {@code bounds}. */
    private int filterRows(int count) {
        if (hasRowFilters) {
            testRows(count);
        } else {
            long[] liveWords = corpus.liveWords;
            for (int i = 0; i < count; i++) {
                absences[i] = ((int) (liveWords[docIds[i] >> 6] >>> docIds[i]) & 1) - 1;
            }
        }
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            bounds[retainedCount] = bounds[i];
            retainedCount += ~absences[i] >>> 31;
        }
        return retainedCount;
    }

    private void readRows(int count) {
        long[] allRows = corpus.rows;
        for (int i = 0; i < count; i++) {
            rows[i] = allRows[docIds[i]];
        }
    }

    private void testRows(int count) {
        rowCount += count;
        readRows(count);
        int minPrice = search.minPrice;
        int maxPrice = search.maxPrice;
        int conditionMask = search.conditionMask;
        for (int i = 0; i < count; i++) {
            int price = Corpus.decodePrice(rows[i]);
            absences[i] = (price - minPrice) | (maxPrice - price) | (conditionMask >> Corpus.decodeCondition(rows[i]) & 1) - 1 | brandRejections[Corpus.decodeBrand(rows[i])];
        }
        for (int i = 0; search.excludedSellers != null && i < count; i++) {
            int seller = Corpus.decodeSeller(rows[i]);
            if ((sellerHashes[seller >> 6 & 255] >>> seller & 1) != 0 && Arrays.binarySearch(search.excludedSellers, seller) >= 0) {
                absences[i] = -1;
            }
        }
    }

    /** Reads the impacts of the batch's documents in {@code source}; {@code selection} has their batch indexes. */
    private int readImpacts(Source source, int count) {
        probeList(source.list, count, indexes);
        int foundCount = 0;
        for (int i = 0; i < count; i++) {
            selection[foundCount] = i;
            foundCount += ~indexes[i] >>> 31;
        }
        MappedPostings postings = source.list.postings();
        for (int i = 0; i < foundCount; i++) {
            impacts[i] = postings.readImpact(indexes[selection[i]]);
        }
        impactCount += foundCount;
        return foundCount;
    }

    private float scoreImpact(int term, int field, int impact) {
        return Corpus.computeScore(weights[term][field], corpus.computeFactor(field, impact));
    }

    /** Converts {@code impacts} to {@code listScores}. */
    private void scoreImpacts(Source source, int field, int count) {
        float[] inverseNorms = corpus.inverseNorms[field];
        for (int i = 0; i < count; i++) {
            int impact = source.hasTuples ? (char) (corpus.impactTuples[impacts[i] >>> 8] >> 16 * field) : impacts[i];
            listScores[i] = (impact >>> 8) * inverseNorms[impact & 0xFF];
        }
        float weight = weights[source.term][field];
        for (int i = 0; i < count; i++) {
            listScores[i] = Corpus.computeScore(weight, listScores[i]);
        }
    }

    /** Scores the batch exactly. {@code presence} has bit {@code 4 * field + term}. */
    private void scoreBatch(int count) {
        Arrays.fill(presence, 0, count, 0);
        for (int field = 0; field < corpus.fieldCount; field++) {
            Arrays.fill(clauseScores[field], 0, count, 0);
        }
        for (int next = 0; next < sources.size(); ) {
            Arrays.fill(termScores, 0, count, 0);
            for (int term = sources.get(next).term; next < sources.size() && sources.get(next).term == term; next++) {
                Source source = sources.get(next);
                int foundCount = readImpacts(source, count);
                for (int field = source.firstField; field < source.endField; field++) {
                    scoreImpacts(source, field, foundCount);
                    addScores(field, 1 << 4 * field + term, foundCount);
                }
            }
            for (int i = 0; search.crossFields && i < count; i++) {
                clauseScores[0][i] += termScores[i];
            }
        }
    }

    private void addScores(int field, int presenceBit, int foundCount) {
        for (int i = 0; i < foundCount; i++) {
            presence[selection[i]] |= presenceBit & -Float.floatToRawIntBits(listScores[i]) >> 31;
            if (search.crossFields) {
                termScores[selection[i]] = Math.max(termScores[selection[i]], listScores[i]);
            } else {
                clauseScores[field][selection[i]] += listScores[i];
            }
        }
    }

    private void collectMatches(int count, int excludedMask, int clauseField, boolean counts) {
        if (count == 0) {
            return;
        }
        scoreBatch(count);
        float maxDecay = search.hasFunctions ? (float) corpus.computeDecay(docIds[0]) * 1.00001f : 1;
        if (search.hasFunctions) {
            readRows(count);
        }
        for (int i = 0; i < count; i++) {
            int bits = presence[i];
            int matchingField = -1;
            float score = 0;
            if (search.crossFields) {
                matchingField = Integer.bitCount((bits | bits >> 4 | bits >> 8 | bits >> 12) & 15) >= search.requiredCount ? 0 : -1;
                score = (float) clauseScores[0][i];
            }
            for (int field = corpus.fieldCount - 1; !search.crossFields && field >= firstField; field--) {
                if (Integer.bitCount(bits >> 4 * field & 15) >= search.requiredCount) {
                    matchingField = field;
                    score = Math.max(score, (float) clauseScores[field][i]);
                }
            }
            if (matchingField >= 0 && (bits & excludedMask) == 0 && (clauseField < 0 || clauseField == matchingField)) {
                matchCount += counts ? 1 : 0;
                if (!search.hasFunctions) {
                    offerHit(Corpus.encodeHit(search.sortsByDate ? 0 : score, docIds[i]));
                } else if (score * maxDecay * computeMaxRowFactor(rows[i]) >= getMinScore()) {
                    offerHit(Corpus.encodeHit(corpus.applyFunctions(docIds[i], score), docIds[i]));
                }
            }
        }
    }

    private static float computeMaxRowFactor(long row) {
        return (1 + 0.5f * ((Corpus.decodeCondition(row) - 1) >>> 31)) * MAX_PRICE_FACTORS[Corpus.decodePrice(row) >> 6];
    }

    private float getMinScore() {
        return Float.intBitsToFloat((int) (lowestHit >> 32));
    }

    /** Keeps {@code hits} in descending order. A document may be offered again. */
    private void offerHit(long hit) {
        if (hit <= lowestHit) {
            return;
        }
        int index = hitCount;
        while (index > 0 && hits[index - 1] < hit) {
            index--;
        }
        if (index == 0 || hits[index - 1] != hit) {
            hitCount = Math.min(PAGE_SIZE, hitCount + 1);
            System.arraycopy(hits, index, hits, index + 1, hitCount - 1 - index);
            hits[index] = hit;
            lowestHit = hitCount == PAGE_SIZE ? hits[PAGE_SIZE - 1] : 0;
        }
    }

    /**
     * A document's score is a sum over one source per term. The first of those sources finds it, so the bound of a
     * document of {@code lead} needs only the {@code later} sources.
     */
    private void rankList(Source lead, List<Source> later, int from, int to) {
        Source[][] others = selectClause(later, search.crossFields ? -1 : lead.firstField);
        others[lead.term] = new Source[0];
        float otherMax = 0;
        int allowedMisses = 1 - search.requiredCount;
        for (Source[] termSources : others) {
            otherMax += termSources.length > 0 ? termSources[0].maxScore : 0;
            allowedMisses += termSources.length > 0 ? 1 : 0;
        }
        if (allowedMisses < 0 || lead.maxScore + otherMax < computeMinTextScore(from, otherMax)) {
            return;
        }
        DocIdList list = lead.list.docIds();
        int endIndex = list.countPostingsBefore(to);
        for (int index = list.countPostingsBefore(from), size = BLOCK_SIZE; index < endIndex; size = Math.min(BATCH_SIZE, 2 * size)) {
            float minScore = computeMinTextScore(from, otherMax);
            if (lead.maxScore + otherMax < minScore) {
                return;
            }
            int count = 0;
            while (index < endIndex && count + BLOCK_SIZE <= size) {
                int runEnd = index;
                while (runEnd < endIndex && count + runEnd - index + BLOCK_SIZE <= size && isCompetitive(lead, runEnd / BLOCK_SIZE, minScore - otherMax)) {
                    runEnd = Math.min(endIndex, (runEnd | (BLOCK_SIZE - 1)) + 1);
                }
                if (runEnd == index) {
                    index = (index | (BLOCK_SIZE - 1)) + 1;
                    continue;
                }
                count = appendRun(list, index, runEnd - index, from, count);
                from = docIds[count - 1];
                index = runEnd;
            }
            rankBatch(lead, others, otherMax, allowedMisses, minScore, count);
        }
    }

    private int appendRun(DocIdList list, int index, int length, int minDocId, int count) {
        list.readDocIds(index, length, minDocId, indexes);
        System.arraycopy(indexes, 0, docIds, count, length);
        for (int i = 0; i < length; i++) {
            leadIndexes[count + i] = index + i;
        }
        decodedCount += length;
        return count + length;
    }

    private boolean isCompetitive(Source lead, int block, float minScore) {
        return !skipsBlocks || lead.hasTuples || minScore <= 0 || scoreImpact(lead.term, lead.firstField, lead.list.postings().readMaxImpact(block)) >= minScore;
    }

    /** Only the score of a single term is bounded without rounding errors, so only there can a tie be rejected. */
    private float computeMinTextScore(int minDocId, float otherMax) {
        if (search.hasFunctions) {
            return (float) (getMinScore() * 0.9999 / (corpus.computeDecay(minDocId) * (1 + 0.5 * (search.conditionMask & 1)) * Math.log10(1 + search.maxPrice)));
        }
        return otherMax > 0 ? getMinScore() * 0.9999f : minDocId >= Integer.MAX_VALUE - (int) lowestHit ? Math.nextUp(getMinScore()) : getMinScore();
    }

    private void rankBatch(Source lead, Source[][] others, float otherMax, int allowedMisses, float minScore, int count) {
        for (Source[] termSources : others) {
            float minTermScore = termSources.length == 0 ? 0 : minScore - (lead.maxScore + otherMax - termSources[0].maxScore);
            if (termSources.length > 0 && (allowedMisses == 0 || minTermScore > 0)) {
                int sourceCount = 1;
                while (sourceCount < termSources.length && termSources[sourceCount].maxScore >= minTermScore) {
                    sourceCount++;
                }
                probeTerm(Arrays.copyOf(termSources, sourceCount), count);
                count = retainBySign(count, absences, 1);
            }
        }
        readLeadImpacts(lead.list.postings(), count);
        Arrays.fill(bounds, 0, count, 0);
        Arrays.fill(missCounts, 0, count, 0);
        Arrays.fill(termScores, 0, count, 0);
        raiseTermScores(lead, count);
        count = retainByBound(count, minScore - otherMax, 0);
        for (Source[] termSources : others) {
            if (termSources.length > 0 && count > 0) {
                Arrays.fill(termScores, 0, count, 0);
                for (Source source : termSources) {
                    raiseTermScores(source, readImpacts(source, count));
                }
                count = retainByBound(count, minScore - (otherMax -= termSources[0].maxScore), allowedMisses);
            }
        }
        count = filterRows(count);
        collectMatches(search.hasFunctions && count > 0 ? retainByRowFactors(count) : count, 0, -1, false);
    }

    private void readLeadImpacts(MappedPostings postings, int count) {
        for (int i = 0; i < count; i++) {
            impacts[i] = postings.readImpact(leadIndexes[i]);
            selection[i] = i;
        }
        impactCount += count;
    }

    private void raiseTermScores(Source source, int foundCount) {
        for (int field = source.firstField; field < source.endField; field++) {
            scoreImpacts(source, field, foundCount);
            for (int i = 0; i < foundCount; i++) {
                termScores[selection[i]] = Math.max(termScores[selection[i]], listScores[i]);
            }
        }
    }

    /** Adds {@code termScores} to {@code bounds}, and keeps the documents whose sum reaches {@code minSum}. */
    private int retainByBound(int count, float minSum, int allowedMisses) {
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            float sum = bounds[i] + termScores[i];
            int missCount = missCounts[i] + ((Float.floatToRawIntBits(termScores[i]) - 1) >>> 31);
            docIds[retainedCount] = docIds[i];
            bounds[retainedCount] = sum;
            missCounts[retainedCount] = missCount;
            retainedCount += ~(Float.floatToRawIntBits(sum - minSum) | (allowedMisses - missCount)) >>> 31;
        }
        return retainedCount;
    }

    private int retainByRowFactors(int count) {
        rowCount += hasRowFilters ? 0 : count;
        readRows(count);
        float minProduct = (float) (getMinScore() * 0.9999 / corpus.computeDecay(docIds[0]));
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            retainedCount += ~Float.floatToRawIntBits(bounds[i] * computeMaxRowFactor(rows[i]) - minProduct) >>> 31;
        }
        return retainedCount;
    }
}

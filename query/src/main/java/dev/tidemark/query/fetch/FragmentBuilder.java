package dev.tidemark.query.fetch;

import dev.tidemark.core.ApiException;
import dev.tidemark.mapping.AsciiTokenizer;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StandardTextField;
import dev.tidemark.query.dsl.InterruptibleTerms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import org.apache.lucene.search.uhighlight.FieldOffsetStrategy;
import org.apache.lucene.search.uhighlight.LabelledCharArrayMatcher;
import org.apache.lucene.search.uhighlight.MemoryIndexOffsetStrategy;
import org.apache.lucene.search.uhighlight.OffsetsEnum;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageScorer;
import org.apache.lucene.search.uhighlight.UHComponents;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Highlights one field. Lucene finds the matches in the analyzed values and scores the passages. Not thread-safe. */
final class FragmentBuilder {
    private static final String VALUE_SEPARATOR = String.valueOf(PassageBoundaries.SEPARATOR);
    private static final Comparator<Passage> BY_OFFSET = Comparator.comparingInt(Passage::getStartOffset);
    private static final Comparator<Passage> BY_SCORE = Comparator.comparingDouble(Passage::getScore);

    private final HighlightOptions options;
    private final boolean wholeValues;
    private final Supplier<FieldOffsetStrategy> matchFinderFactory;

    /** In ascending order. Null if the query also has phrases or patterns. */
    private final BytesRef @Nullable [] terms;

    private @Nullable FieldOffsetStrategy matchFinder;

    private final Runnable deadlineCheck;

    /** The highlighted query, with the automata that all fields without {@code require_field_match} share. */
    static final class SharedQuery {
        private final Query query;
        private LabelledCharArrayMatcher @Nullable [] automata;

        SharedQuery(Query query) {
            this.query = query;
        }
    }

    /** Bounds the output of one hit's highlighting. */
    static final class Budget {
        private static final int MAX_CHARACTER_COUNT = 4 << 20;

        private long characterCount;

        String countText(String text) {
            characterCount += text.length();
            if (characterCount > MAX_CHARACTER_COUNT) {
                throw ApiException.illegalArgument(
                        "the [highlight] of one hit has more than " + MAX_CHARACTER_COUNT + " characters");
            }
            return text;
        }
    }

    /** Exposes the part of Lucene's highlighter that finds matches. */
    private static final class StrategyFactory extends UnifiedHighlighter {
        private final @Nullable SharedQuery shared;

        StrategyFactory(UnifiedHighlighter.Builder builder, @Nullable SharedQuery shared) {
            super(builder);
            this.shared = shared;
        }

        @Override
        protected LabelledCharArrayMatcher[] getAutomata(String fieldName, Query query, Set<HighlightFlag> flags) {
            if (shared == null) {
                return super.getAutomata(fieldName, query, flags);
            }
            if (shared.automata == null) {
                shared.automata = super.getAutomata(fieldName, query, flags);
            }
            return shared.automata;
        }

        UHComponents extractComponents(String fieldName, Query query) {
            return getHighlightComponents(fieldName, query, extractTerms(query));
        }

        FieldOffsetStrategy createStrategy(UHComponents components, Runnable deadlineCheck) {
            return components.phraseHelper().hasPositionSensitivity()
                    ? new PhraseStrategy(components, getIndexAnalyzer(), deadlineCheck)
                    : getOffsetStrategy(getOptimizedOffsetSource(components), components);
        }
    }

    /** Matches phrases in an index of the text, and checks the deadline meanwhile. */
    private static final class PhraseStrategy extends MemoryIndexOffsetStrategy {
        private final Runnable deadlineCheck;

        PhraseStrategy(UHComponents queryComponents, Analyzer indexAnalyzer, Runnable deadlineCheck) {
            super(queryComponents, indexAnalyzer);
            this.deadlineCheck = deadlineCheck;
        }

        @Override
        protected OffsetsEnum createOffsetsEnumFromReader(LeafReader reader, int docId) throws IOException {
            LeafReader interruptible = new FilterLeafReader(reader) {
                @Override
                public @Nullable Terms terms(String fieldName) throws IOException {
                    Terms terms = in.terms(fieldName);
                    return terms == null ? null : new InterruptibleTerms(terms, deadlineCheck);
                }

                @Override
                public @Nullable CacheHelper getCoreCacheHelper() {
                    return null;
                }

                @Override
                public @Nullable CacheHelper getReaderCacheHelper() {
                    return null;
                }
            };
            return super.createOffsetsEnumFromReader(interruptible, docId);
        }
    }

    FragmentBuilder(
            Schema schema, FieldMapping field, SharedQuery shared, HighlightOptions options, Runnable deadlineCheck) {
        this.deadlineCheck = deadlineCheck;
        this.options = options;
        wholeValues = options.fragmentCount() == 0 || field instanceof KeywordMapping;
        StrategyFactory factory = new StrategyFactory(
                UnifiedHighlighter.builderWithoutSearcher(schema.getAnalyzer())
                        // Without it, each word of a phrase is tagged by itself.
                        .withWeightMatches(false)
                        .withFieldMatcher(name -> {
                            // Lucene calls this before it compiles each clause.
                            deadlineCheck.run();
                            return options.requireFieldMatch()
                                    ? name.equals(field.getName())
                                    : schema.findField(name) != null;
                        }),
                options.requireFieldMatch() ? null : shared);
        UHComponents components = factory.extractComponents(field.getName(), shared.query);
        matchFinderFactory = () -> factory.createStrategy(components, deadlineCheck);
        terms = components.phraseHelper().hasPositionSensitivity() || components.automata().length > 0
                ? null
                : Stream.of(components.terms()).distinct().sorted().toArray(BytesRef[]::new);
    }

    List<String> buildFragments(List<IndexableField> values, Budget budget) {
        StringJoiner joiner = new StringJoiner(VALUE_SEPARATOR);
        values.forEach(value -> joiner.add(
                value.binaryValue() == null
                        ? value.stringValue()
                        : value.binaryValue().utf8ToString()));
        String text = joiner.toString();
        if (text.isEmpty()) {
            return List.of();
        }

        deadlineCheck.run();
        PassageBoundaries boundaries = new PassageBoundaries(text, wholeValues, options.fragmentSize());
        List<Passage> passages = findPassages(text, values.getFirst() instanceof StandardTextField, boundaries);
        if (passages.isEmpty() && options.noMatchSize() > 0) {
            String fragment = formatPassage(text, boundaries.createLeadingPassage(options.noMatchSize()), budget);
            return fragment.isBlank() ? List.of() : List.of(fragment);
        }
        PassageScorer scorer = new PassageScorer();
        passages.forEach(passage -> passage.setScore(scorer.score(passage, text.length())));
        return passages.stream()
                .sorted(BY_SCORE.thenComparing(BY_OFFSET).reversed())
                .limit(options.fragmentCount() == 0 ? Integer.MAX_VALUE : options.fragmentCount())
                .sorted(options.orderByScore() ? BY_SCORE.reversed().thenComparing(BY_OFFSET) : BY_OFFSET)
                .map(passage -> formatPassage(text, passage, budget))
                .toList();
    }

    private OffsetsEnum findMatches(String text, boolean standardAnalyzer) throws IOException {
        AsciiTokenizer tokenizer = standardAnalyzer ? AsciiTokenizer.tryCreate(text) : null;
        if (tokenizer != null && terms != null) {
            return new TermOffsets(tokenizer, terms);
        }
        matchFinder = matchFinder == null ? matchFinderFactory.get() : matchFinder;
        return matchFinder.getOffsetsEnum(null, -1, text);
    }

    private List<Passage> findPassages(String text, boolean standardAnalyzer, PassageBoundaries boundaries) {
        List<Passage> passages = new ArrayList<>();
        try (OffsetsEnum matches = findMatches(text, standardAnalyzer)) {
            while (matches.nextPosition() && matches.startOffset() < text.length()) {
                deadlineCheck.run();
                if (passages.isEmpty()
                        || matches.startOffset() >= passages.getLast().getEndOffset()) {
                    passages.add(boundaries.createPassage(matches.startOffset()));
                }
                passages.getLast()
                        .addMatch(matches.startOffset(), matches.endOffset(), matches.getTerm(), matches.freq());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return passages;
    }

    /** Overlapping matches share one pair of tags. */
    private String formatPassage(String text, Passage passage, Budget budget) {
        StringBuilder fragment = new StringBuilder();
        int position = passage.getStartOffset();
        int match = 0;
        while (match < passage.getNumMatches()) {
            int start = passage.getMatchStarts()[match];
            int end = passage.getMatchEnds()[match++];
            while (match < passage.getNumMatches() && passage.getMatchStarts()[match] < end) {
                end = Math.max(end, passage.getMatchEnds()[match++]);
            }
            end = Math.min(end, passage.getEndOffset());
            Stream.of(
                            encodeText(text.substring(position, start)),
                            options.preTag(),
                            encodeText(text.substring(start, end)),
                            options.postTag())
                    .map(budget::countText)
                    .forEach(fragment::append);
            position = end;
        }
        return fragment.append(budget.countText(encodeText(text.substring(position, passage.getEndOffset()))))
                .toString()
                .trim();
    }

    private String encodeText(String text) {
        return options.escapeHtml() ? SimpleHTMLEncoder.htmlEncode(text) : text;
    }
}

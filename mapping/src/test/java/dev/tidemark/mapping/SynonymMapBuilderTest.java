package dev.tidemark.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.fst.IntsRefFSTEnum;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SynonymMapBuilderTest {
    /** U+FB01 precedes U+1F600 in code point order, and follows it in UTF-16 order. */
    private static final List<String> SYLLABLES =
            List.of("a", "b", "ab", "é", "\uFB01", "\uD83D\uDE00", "a\0b", "c\0c");

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 30, 5_000})
    void buildsTheSameEntriesAsLucene(int pairCount) throws IOException {
        Random random = new Random(pairCount);
        SynonymMap.Builder expected = new SynonymMap.Builder(true);
        SynonymMapBuilder actual = new SynonymMapBuilder();
        for (int i = 0; i < pairCount; i++) {
            CharsRef input = createPhrase(random);
            CharsRef output = createPhrase(random);
            boolean includesOriginal = random.nextInt(8) == 0;
            expected.add(input, output, includesOriginal);
            actual.addPair(input, output, includesOriginal);
        }

        assertThat(describeMap(actual.buildMap())).isEqualTo(describeMap(expected.build()));
    }

    @Test
    void addsUpTheOutputsOfAnInputThatSeveralRulesHave() throws IOException {
        SynonymMapBuilder builder = new SynonymMapBuilder();
        builder.addPair(new CharsRef("tv"), new CharsRef("telly"), false);
        builder.addPair(new CharsRef("tv"), new CharsRef("screen"), false);
        builder.addPair(new CharsRef("pc"), new CharsRef("workstation"), false);
        builder.addPair(new CharsRef("tv"), new CharsRef("telly"), true);

        assertThat(builder.computeMaxOutputLength()).isEqualTo("tellyscreentelly".length());
    }

    private static CharsRef createPhrase(Random random) {
        return new CharsRef(random.ints(1 + random.nextInt(3), 0, SYLLABLES.size())
                .mapToObj(SYLLABLES::get)
                .collect(Collectors.joining()));
    }

    private static List<String> describeMap(SynonymMap map) throws IOException {
        List<String> lines = new ArrayList<>(List.of("context " + map.maxHorizontalContext));
        for (int ordinal = 0; ordinal < map.words.size(); ordinal++) {
            lines.add(map.words.get(ordinal, new BytesRef()).toString());
        }
        if (map.fst != null) {
            IntsRefFSTEnum<BytesRef> entries = new IntsRefFSTEnum<>(map.fst);
            for (var entry = entries.next(); entry != null; entry = entries.next()) {
                lines.add(entry.input + " " + entry.output);
            }
        }
        return lines;
    }
}

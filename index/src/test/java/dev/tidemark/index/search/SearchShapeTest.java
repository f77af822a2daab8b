package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SearchShapeTest {
    @Test
    void ignoresValues() {
        assertThat(computeShape("{'size':20,'query':{'match':{'a':'x'},'range':{'b':{'gte':1}}}}"))
                .isEqualTo(computeShape("{'size':50,'query':{'match':{'a':'y\\':{1'},'range':{'b':{'gte':1000}}}}"));
    }

    @Test
    void distinguishesKeysPageSizesAndLongBodies() {
        assertThat(Stream.of(
                                "{'query':{'match':{'a':'x'}}}",
                                "{'query':{'match':{'b':'x'}}}",
                                "{'query':{'match':{'a':'x'}},'aggs':{'c':{'terms':{'field':'c'}}}}",
                                "{'query':{'match':{'a':'x'}},'size':10}",
                                "{'query':{'match':{'a':'x'}},'size':1000}",
                                "{'query':{'match':{'a':'" + "x ".repeat(5_000) + "'}}}",
                                "{'unterminated\\")
                        .map(SearchShapeTest::computeShape))
                .doesNotHaveDuplicates();
    }

    private static int computeShape(String body) {
        return SearchShape.computeShape("items", body.replace('\'', '"').getBytes(UTF_8));
    }
}

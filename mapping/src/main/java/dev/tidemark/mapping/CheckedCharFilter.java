package dev.tidemark.mapping;

import java.io.IOException;
import java.io.Reader;
import java.util.function.Consumer;
import org.apache.lucene.analysis.CharFilter;
import org.jspecify.annotations.Nullable;

/** Reads the whole text, and passes it on unchanged once a check has accepted it. */
final class CheckedCharFilter extends CharFilter {
    private final Consumer<String> check;
    private @Nullable Reader checkedText;

    CheckedCharFilter(Reader input, Consumer<String> check) {
        super(input);
        this.check = check;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        if (checkedText == null) {
            StringBuilder text = new StringBuilder();
            // Reader.readAllAsString would allocate 16 KiB for each value.
            char[] chunk = new char[256];
            for (int count = input.read(chunk); count >= 0; count = input.read(chunk)) {
                text.append(chunk, 0, count);
            }
            check.accept(text.toString());
            checkedText = Reader.of(text);
        }
        return checkedText.read(buffer, offset, length);
    }

    @Override
    protected int correct(int currentOffset) {
        return currentOffset;
    }
}

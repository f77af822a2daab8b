package dev.tidemark.index.paths;

import dev.tidemark.index.rows.PackedField;
import dev.tidemark.mapping.StoredDocuments;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The bits of each field in a table's words.
 *
 * @param wordBytes the word size of each column
 */
record RowLayout(Map<FieldSummary, PackedField> fields, List<Integer> wordBytes) {
    /** Fields of different groups share no word. */
    private enum Group {
        /** Searches read it for many candidates. */
        SCANNED,
        /** Searches read it mostly for bounds and ties. */
        PROBED,
        /** It would make the readers of earlier ticks restore the other fields' words. */
        WRITE_HEAVY
    }

    private static final class Word {
        final Group group;
        final int startBit;
        final List<FieldSummary> fields = new ArrayList<>();

        Word(Group group, int startBit) {
            this.group = group;
            this.startBit = startBit;
        }

        int countBits() {
            return startBit
                    + fields.stream().mapToInt(FieldSummary::getMinBitCount).sum();
        }
    }

    /** Puts each field into the first word with room, by descending credit per bit. */
    static RowLayout computeLayout(Collection<FieldSummary> summaries, Credits credits, boolean hasLiveness) {
        List<Word> words = new ArrayList<>();
        if (hasLiveness) {
            words.add(new Word(Group.SCANNED, PackedField.LIVENESS.bitCount()));
        }
        Comparator<FieldSummary> order =
                Comparator.comparingDouble(field -> -credits.getReadCredit(field.name()) / field.getMinBitCount());
        for (FieldSummary field : summaries.stream()
                .sorted(order.thenComparing(FieldSummary::name))
                .toList()) {
            Group group = classifyField(field, credits);
            Word word = words.stream()
                    .filter(other -> other.group == group && other.countBits() + field.getMinBitCount() <= Long.SIZE)
                    .findFirst()
                    .orElseGet(() -> {
                        words.add(new Word(group, 0));
                        return words.getLast();
                    });
            word.fields.add(field);
        }
        RowLayout layout = new RowLayout(new HashMap<>(), new ArrayList<>());
        words.forEach(layout::appendWord);
        return layout;
    }

    List<String> listFieldNames() {
        return fields.keySet().stream().map(FieldSummary::name).toList();
    }

    /** Updatable fields divide the unused bits, up to the width of an order key. */
    private void appendWord(Word word) {
        int wordBits = word.countBits() > Integer.SIZE ? Long.SIZE : Integer.SIZE;
        int updatableCount =
                (int) word.fields.stream().filter(RowLayout::isUpdatable).count();
        int extraBitCount = (wordBits - word.countBits()) / Math.max(1, updatableCount);
        int shift = word.startBit;
        for (FieldSummary field : word.fields) {
            int bitCount = field.getMinBitCount();
            bitCount += isUpdatable(field) ? Math.clamp(Integer.SIZE - (long) bitCount, 0, extraBitCount) : 0;
            fields.put(field, new PackedField(wordBytes.size(), shift, bitCount));
            shift += bitCount;
        }
        wordBytes.add(wordBits / Byte.SIZE);
    }

    private static boolean isUpdatable(FieldSummary field) {
        return field.type() == FieldSummary.Type.UPDATABLE_NUMBER;
    }

    private static Group classifyField(FieldSummary field, Credits credits) {
        if (field.name().equals(StoredDocuments.UPDATE_SEQ_NO_FIELD) || credits.isWriteHeavy(field.name())) {
            return Group.WRITE_HEAVY;
        }
        return field.monotonic() || field.name().equals(StoredDocuments.CONTENT_SEQ_NO_FIELD)
                ? Group.PROBED
                : Group.SCANNED;
    }

    /**
     * Estimates what searches spend on reading {@code fields}. A word is read about as often as its most used field, and costs
     * twice as much with a write-heavy one.
     */
    double estimateReadCost(Credits credits) {
        Map<Integer, Double> costsByColumn = new HashMap<>();
        Set<Integer> writeHeavyColumns = new HashSet<>();
        fields.forEach((field, bits) -> {
            switch (classifyField(field, credits)) {
                case SCANNED -> costsByColumn.merge(bits.columnIndex(), credits.getReadCredit(field.name()), Math::max);
                case WRITE_HEAVY -> writeHeavyColumns.add(bits.columnIndex());
                case PROBED -> {}
            }
        });
        return costsByColumn.entrySet().stream()
                .mapToDouble(cost -> cost.getValue() * (writeHeavyColumns.contains(cost.getKey()) ? 2 : 1))
                .sum();
    }
}

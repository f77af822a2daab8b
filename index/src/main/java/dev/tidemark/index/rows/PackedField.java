package dev.tidemark.index.rows;

/** An unsigned code of {@code bitCount} bits, from bit {@code shift} on, in one column of a {@link RowTable}. */
public record PackedField(int columnIndex, int shift, int bitCount) {
    /** 1 for a live document; 0 for a deleted one, and in a vacant slot of an {@link OrderedCopy}. */
    public static final PackedField LIVENESS = new PackedField(0, 0, 1);

    public PackedField {
        if (shift < 0 || bitCount < 1 || shift + bitCount > Long.SIZE) {
            throw new IllegalArgumentException("shift " + shift + " and bitCount " + bitCount + " do not fit a long");
        }
    }

    public long getMaxCode() {
        return -1L >>> (Long.SIZE - bitCount);
    }

    public long extractCode(long word) {
        return (word >>> shift) & getMaxCode();
    }

    public long replaceCode(long word, long code) {
        if ((code & ~getMaxCode()) != 0) {
            throw new IllegalArgumentException("code " + code + " exceeds bitCount " + bitCount);
        }
        return (word & ~(getMaxCode() << shift)) | (code << shift);
    }
}

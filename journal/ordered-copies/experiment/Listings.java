import dev.tidemark.index.rows.PackedField;

/** The rows as plain arrays by doc id: the initial data of each design, and the model for brute force. */
record Listings(long[] rows, int[] views) {
    static final PackedField ROW = new PackedField(0, 0, 64);
    static final PackedField PRICE = new PackedField(0, 1, 18);
    static final PackedField BRAND = new PackedField(0, 19, 13);
    static final PackedField CONDITION = new PackedField(0, 32, 3);
    static final PackedField CATEGORY = new PackedField(0, 35, 11);
    static final PackedField CELL = new PackedField(0, 46, 14);
    static final PackedField VIEWS = new PackedField(1, 0, 32);

    static final int MISSING_PRICE = 0;

    /** The code of a document with several prices, or with one that exceeds 18 bits. */
    static final int ESCAPED_PRICE = (1 << 18) - 1;

    /** The key of a copy. */
    enum Order {
        BY_CATEGORY(CATEGORY),
        BY_BRAND(BRAND),
        BY_CELL(CELL),
        BY_PRICE(PRICE),
        BY_VIEWS(VIEWS);

        final PackedField field;

        Order(PackedField field) {
            this.field = field;
        }

        long extractCode(long row, long viewCount) {
            return this == BY_VIEWS ? viewCount : field.extractCode(row);
        }
    }

    Listings copyListings() {
        return new Listings(rows.clone(), views.clone());
    }

    void setCode(int docId, PackedField field, long code) {
        if (field == VIEWS) {
            views[docId] = (int) code;
        } else {
            rows[docId] = field.replaceCode(rows[docId], code);
        }
    }

    boolean isLive(int docId) {
        return (rows[docId] & 1) != 0;
    }
}

package dev.tidemark.rig.simulation;

import dev.tidemark.protocol.home.WriteOperation;

/** A write that stores its unique {@code number} as the price. Two of three updates also add it to {@code views}, by a script. */
record NumberedWrite(int number, WriteOperation.Type type, long sendNanos) {
    String formatBody() {
        return switch (type) {
            // Without the array, an index operation on a similar document is an attribute update.
            case INDEX, CREATE ->
                "{\"price\":" + number + ",\"views\":0" + (number % 3 == 0 ? ",\"tags\":[" + number + "]}" : "}");
            case UPDATE ->
                isIncrement()
                        ? "{\"script\":\"ctx._source.price = " + number + "; ctx._source.views += " + number + "\"}"
                        : "{\"doc\":{\"price\":" + number + "}}";
            case DELETE -> "";
        };
    }

    /** Returns the value of {@code views} after this write. */
    long computeViews(long previousViews) {
        return type == WriteOperation.Type.UPDATE ? previousViews + (isIncrement() ? number : 0) : 0;
    }

    private boolean isIncrement() {
        return number % 3 > 0;
    }
}

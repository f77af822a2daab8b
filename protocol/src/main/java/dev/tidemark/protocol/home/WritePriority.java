package dev.tidemark.protocol.home;

/** The admission class of a write request. */
public enum WritePriority {
    NORMAL,
    /** Takes only the capacity that normal writes and searches leave, and a minimum rate. */
    LOW;

    /** Parses the value of the {@code priority} parameter. */
    public static WritePriority parseName(String name) {
        return switch (name) {
            case "normal" -> NORMAL;
            case "low" -> LOW;
            default -> throw new IllegalArgumentException("expected [low] or [normal]");
        };
    }
}

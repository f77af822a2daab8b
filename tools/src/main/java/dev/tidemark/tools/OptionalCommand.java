package dev.tidemark.tools;

/** A picocli command that the command line finds with a {@link java.util.ServiceLoader}, if its jar is installed. */
public interface OptionalCommand {}

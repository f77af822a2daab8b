package dev.tidemark.tools.load;

import tools.jackson.databind.node.ObjectNode;

/** One record of a file, with the number of the line on which it starts. */
public sealed interface Row {
    long lineNumber();

    record Parsed(long lineNumber, ObjectNode fields) implements Row {}

    record Rejected(long lineNumber, String reason) implements Row {}
}

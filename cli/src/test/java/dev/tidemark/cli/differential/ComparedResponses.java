package dev.tidemark.cli.differential;

import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The responses of OpenSearch ({@code expected}) and Tidemark ({@code actual}) to one search or bulk item. */
record ComparedResponses(ObjectNode request, int expectedStatus, JsonNode expected, int actualStatus, JsonNode actual) {
    /**
     * Returns the first difference. A generated request can have several errors, of which either system may report
     * any, so only the status of an error is compared. If OpenSearch fails, Tidemark must only not fail too.
     */
    Optional<String> findDifference() {
        if (actualStatus >= 500 || (expectedStatus != actualStatus && expectedStatus < 500)) {
            return Optional.of(
                    "status: expected " + expectedStatus + " " + ResponseComparison.abbreviate(expected.path("error"))
                            + ", got " + actualStatus + " " + ResponseComparison.abbreviate(actual.path("error")));
        }
        return expectedStatus >= 400 ? Optional.empty() : ResponseComparison.findDifference("", expected, actual);
    }

    boolean hasSameStatuses(ComparedResponses other) {
        return expectedStatus == other.expectedStatus && actualStatus == other.actualStatus;
    }

    boolean hasSameErrorType(ComparedResponses other) {
        return actual.at("/error/type").equals(other.actual.at("/error/type"));
    }

    String describeOutcome() {
        if (expectedStatus >= 400) {
            return expectedStatus >= 500 ? "no reference" : "rejected";
        }
        return expected.has("hits")
                        && expected.at("/hits/hits").isEmpty()
                        && expected.at("/hits/total/value").asInt(0) == 0
                ? "no hits"
                : "answered";
    }
}

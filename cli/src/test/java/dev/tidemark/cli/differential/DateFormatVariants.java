package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares the value that each named date format gives to each combination of a date, a time and a zone. */
public final class DateFormatVariants {
    private static final List<String> FORMATS = Stream.concat(
                    Stream.of(
                            "basic_date",
                            "basic_date_time",
                            "basic_date_time_no_millis",
                            "iso8601",
                            "strict_date_optional_time_nanos"),
                    Stream.of(
                                    "date_optional_time",
                                    "date",
                                    "date_time",
                                    "date_time_no_millis",
                                    "date_hour",
                                    "date_hour_minute",
                                    "date_hour_minute_second",
                                    "date_hour_minute_second_millis",
                                    "year",
                                    "year_month",
                                    "year_month_day")
                            .flatMap(name -> Stream.of(name, "strict_" + name)))
            .toList();
    private static final String DATES = "2020|2020-12|2020-12-31|2020-2-3|+12020-12-31|20201231|2020123";
    private static final String TIMES =
            "|T|T16|T16:05|T16:05:07|T6:5:7|T16:05:07.1|T16:05:07.123456789|T16:05:07,123|T160507|T160507.123|t16:05:07";
    private static final String ZONES = "|Z|z|+0130|+01:30|Europe/Paris";

    private enum Outcome {
        ONLY_OPENSEARCH_ACCEPTS,
        ONLY_TIDEMARK_ACCEPTS,
        VALUES_DIFFER
    }

    /** A difference that docs/compatibility.md lists, with regular expressions for the format and the text. */
    private record Rule(Outcome outcome, String formatPattern, String textPattern) {}

    private static final List<Rule> RULES = List.of(
            new Rule(Outcome.VALUES_DIFFER, ".*", "2020T\\d.*"),
            new Rule(Outcome.ONLY_OPENSEARCH_ACCEPTS, "iso8601|strict_date_optional_time.*", "\\+12020.*"),
            new Rule(Outcome.ONLY_OPENSEARCH_ACCEPTS, "iso8601", ".*T\\D.*"),
            new Rule(Outcome.ONLY_OPENSEARCH_ACCEPTS, "year", "\\d{6,}"),
            new Rule(Outcome.ONLY_OPENSEARCH_ACCEPTS, "basic_date", "\\d{7}"),
            new Rule(Outcome.ONLY_TIDEMARK_ACCEPTS, "date_optional_time", ".*T16[^:].*"),
            new Rule(Outcome.ONLY_TIDEMARK_ACCEPTS, "strict_date_(optional_time_nanos|time)", "(?!.*:05:07).*T.*"),
            new Rule(Outcome.ONLY_TIDEMARK_ACCEPTS, "(strict_)?date_time", ".*(t16.*|z)"),
            new Rule(Outcome.ONLY_TIDEMARK_ACCEPTS, "date_time", ".*(Paris|7[Z+].*)"),
            new Rule(Outcome.ONLY_TIDEMARK_ACCEPTS, "date_hour_minute_second_millis", ".*\\.\\d{4,}"));

    private DateFormatVariants() {}

    public static void compareSpellings(ServerPair servers) throws IOException {
        ObjectNode fields = createObject();
        FORMATS.forEach(
                format -> fields.set(format, createObject("type", "date", "format", format, "ignore_malformed", true)));
        ObjectNode text = createObject("type", "keyword", "fields", fields);
        servers.compareRequest(
                "fixed",
                "PUT /dates?timeout=2m",
                createObject("mappings", createObject("properties", createObject("text", text))));
        StringBuilder lines = new StringBuilder();
        for (String date : DATES.split("\\|", -1)) {
            for (String time : TIMES.split("\\|", -1)) {
                for (String zone : ZONES.split("\\|", -1)) {
                    String spelling = date + time + zone;
                    lines.append(createObject("index", createObject("_id", spelling)) + "\n"
                            + createObject("text", spelling) + "\n");
                }
            }
        }
        servers.compareRequest("bulk", "POST /dates/_bulk?timeout=2m", lines);
        servers.refreshIndex("dates");
        ObjectNode search = createObject(
                "size",
                1000,
                "sort",
                "_id",
                "docvalue_fields",
                FORMATS.stream()
                        .map(format -> createObject("field", "text." + format, "format", "epoch_millis"))
                        .toList());
        JsonNode expected = ServerPair.sendRequest(servers.oracle(), "POST /dates/_search", search)
                .requireJson()
                .requiredAt("/hits/hits");
        JsonNode actual = ServerPair.sendRequest(servers.tidemark(), "POST /dates/_search", search)
                .requireJson()
                .requiredAt("/hits/hits");
        for (int i = 0; i < expected.size(); i++) {
            for (String format : FORMATS) {
                String pointer = "/" + i + "/fields/text." + format;
                compareValues(
                        servers.report(),
                        format,
                        expected.get(i).get("_id").asString(),
                        expected.at(pointer),
                        actual.at(pointer));
            }
        }
    }

    private static void compareValues(
            DifferenceReport report, String format, String text, JsonNode expected, JsonNode actual) {
        if (expected.equals(actual)) {
            report.countRequest("date spelling: " + (expected.isMissingNode() ? "rejected" : "accepted"));
            return;
        }
        Outcome outcome = expected.isMissingNode()
                ? Outcome.ONLY_TIDEMARK_ACCEPTS
                : actual.isMissingNode() ? Outcome.ONLY_OPENSEARCH_ACCEPTS : Outcome.VALUES_DIFFER;
        report.countRequest("date spelling: differs: " + outcome);
        if (RULES.stream()
                .noneMatch(rule -> rule.outcome() == outcome
                        && format.matches(rule.formatPattern())
                        && text.matches(rule.textPattern()))) {
            report.addDifference(
                    "expected " + expected + ", got " + actual + " <- date " + text + " in format " + format);
        }
    }
}

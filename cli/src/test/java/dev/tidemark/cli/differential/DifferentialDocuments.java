package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.core.Json;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Seeded documents and field values for the mapping in {@code differential/index.json}. */
public record DifferentialDocuments(RandomJson random) {
    private static final List<String> WORDS =
            List.of(("red the shoes blue coat of running jacket Vintage leather shirt tee sneakers café Cafe "
                            + "and dresses dress wool-blend men's Größe Häuser chevaux XL 2024 runs U.S.A. silk 日本 boots")
                    .split(" ", -1));
    private static final String ODD_VALUES = """
            [null, true, "true", "", " ", "text", "12", "12.7", " 12", 12, 12.7, -3, 1e3, 1e30, 1e60, 99999999999, "1e2",
             9223372036854775808, [], [null], [[1, 2], 3], ["a", 1], {}, {"value": 1}, {"value": "x"}, {"other": 1},
             [{"name": "a"}, {"age": 3}], {"age": "3"}, {"age": 3.5}, "2024", "2024-02", "2024-02-30", "2024-2-3",
             "2024-02-03T10", "2024-02-03T10:11:12.123456789+0530", "2024-02-03T10:11:12,5Z", "2024-02-03T25:00:00Z",
             "2024-02-03 10:11:12", "2024-02-03T10:11+01", "31/01/2024", "32/01/2024", "1700000000000", "1,2", "91,0",
             "u33db", "POINT (1 2)", [1, 2], [181, 0], [1, 2, 3], {"lat": 1, "lon": "2"}, {"lat": 1},
             {"type": "Point", "coordinates": [1, 2]}, [[1, 2], "3,4"]]""";

    public ObjectNode createDocument(int rank) {
        return createObject(
                "rank", rank,
                "title", createText(5),
                "description", random.maybe(80, random.pickOne(createText(25), List.of(createText(4), createText(4)))),
                "brand", random.maybe(90, createValue("brand")),
                "tags",
                        random.maybe(
                                80,
                                random.createList(0, 3, () -> random.nextInt(20) == 0 ? null : createValue("tags"))),
                "code", random.maybe(90, createValue("code")),
                "stock", random.maybe(90, createValue("stock")),
                "sizes", random.maybe(80, random.createList(1, 4, () -> createValue("sizes"))),
                "price", random.maybe(95, createValue("price")),
                "rating", random.maybe(70, createValue("rating")),
                "sold", random.maybe(90, createValue("sold")),
                "created", random.maybe(97, createValue("created")),
                "day", random.maybe(60, createValue("day")),
                "location",
                        random.maybe(
                                85,
                                random.pickOne(createPoint(), createPoint(), List.of(createPoint(), createPoint()))),
                "seller",
                        random.maybe(
                                80,
                                createObject(
                                        "name",
                                        random.maybe(90, createValue("seller.name")),
                                        "age",
                                        random.maybe(70, createValue("seller.age")))),
                "unmapped", random.maybe(30, List.of(createObject("a", 1.50, "b", List.of()), createObject(), "c")));
    }

    /** Returns a document with one value that its field may or may not accept. */
    public ObjectNode createOddDocument() {
        var values = Json.MAPPER.readTree(ODD_VALUES);
        return createObject(
                random.pickOne(
                        "title",
                        "brand",
                        "rank",
                        "stock",
                        "price",
                        "rating",
                        "sold",
                        "created",
                        "day",
                        "location",
                        "seller",
                        "checked",
                        "opaque"),
                values.get(random.nextInt(values.size())));
    }

    String createText(int maxWordCount) {
        return String.join(
                " ", random.createList(1, maxWordCount, () -> WORDS.get(random.nextSkewedInt(WORDS.size()))));
    }

    public Object createValue(String field) {
        Instant time = Instant.parse("2024-01-01T00:00:00Z").plusMillis(random.nextInt(9000) * 3_600_250L);
        return switch (field) {
            case "brand", "brand.folded" ->
                random.pickOne("Acme", "acme", "Émile", "Zed", "😀", "\uFB01n", "b" + random.nextSkewedInt(30));
            case "tags" -> "t" + random.nextSkewedInt(12);
            case "code" -> "c" + random.nextInt(40);
            case "seller.name" -> "s" + random.nextSkewedInt(1500);
            case "rank" -> random.nextInt(3000);
            case "stock" -> random.pickOne(random.nextInt(30) - 5, "" + random.nextInt(30), random.nextInt(60) / 2.0);
            case "sizes", "seller.age" -> 30 + random.nextInt(20);
            case "price" -> random.nextSkewedInt(2000) / 4.0 - 2;
            case "rating" -> random.nextInt(50) / 10.0;
            case "sold" -> random.pickOne(true, false, "true", "false");
            case "created" ->
                random.pickOne(
                        time.toString(),
                        time.toEpochMilli(),
                        time.toString().substring(0, 10),
                        time.atOffset(ZoneOffset.ofHours(2)).toString());
            case "day" ->
                random.pickOne(
                        DateTimeFormatter.ofPattern("dd/MM/yyyy").format(time.atZone(ZoneOffset.UTC)),
                        time.getEpochSecond());
            default -> createText(1);
        };
    }

    Object createPoint() {
        double latitude = 48 + random.nextInt(4000) / 1000.0;
        double longitude = -2 + random.nextInt(8000) / 1000.0;
        return random.pickOne(
                createObject("lat", latitude, "lon", longitude),
                latitude + "," + longitude,
                List.of(longitude, latitude),
                "POINT (" + longitude + " " + latitude + ")");
    }
}

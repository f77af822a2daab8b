package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;

/** Generates the values of fields, for documents and for queries. */
record ValueGenerator(RandomJson random, DateGenerator dates) {
    private static final List<String> WORDS =
            List.of(("red,wool,coat,the,shoes,new york,ny,running shoes,a,jacket,of,blue,sneakers,"
                            + "new,york,running,tee,shirt,silk,Vintage,leather,boots,Red,SHOES,café,Cafe,and,&,dresses,dress,wool-blend,men's,"
                            + "Größe,Häuser,chevaux,l'été,XL,2024,12,19.99,runs,U.S.A.,<b>silk</b>,caf&eacute;,日本語,книги,İstanbul,niños,"
                            + "ΟΔΟΣ,الكتاب,किताबें,เสื้อผ้า,😀,a_b,x@y.com,ＸＬ,\uFB01ne,ponies,glasses,nAthair")
                    .split(",", -1));

    String createText(int maxWordCount) {
        return String.join(
                random.nextBoolean(90) ? " " : random.pickOne(", ", "  ", "-", "\n", ". "),
                random.createList(
                        1, maxWordCount, () -> WORDS.get(random.nextSkewedInt(random.pickOne(20, WORDS.size())))));
    }

    /** Returns a value that {@code field} accepts. */
    Object createValue(GeneratedField field) {
        return switch (field.getType()) {
            case "text" ->
                random.nextBoolean(6)
                        ? random.pickOne("", " ", "the", "?!", 12, true)
                        : createText(random.pickOne(3, 6, 20));
            case "keyword" ->
                random.nextBoolean(10)
                        ? random.pickOne("", " red ", 12, "1.5", true)
                        : createText(random.pickOne(1, 1, 2));
            case "boolean" -> random.pickOne(true, false, true, "true", "false");
            case "date" -> dates.createDate(field.getDateFormat());
            case "geo_point" ->
                random.nextBoolean(85) ? createPoint() : createObject("type", "Point", "coordinates", List.of(1.5, 49));
            default -> {
                Number number = createNumber(field);
                yield field.definition().path("coerce").asBoolean(true) && random.nextBoolean(15)
                        ? random.pickOne(number.toString(), (random.nextInt(40) - 10) / 4.0)
                        : number;
            }
        };
    }

    /** Returns a number within the range of the type of {@code field}. */
    Number createNumber(GeneratedField field) {
        if (field.hasExtremeValues() && random.nextBoolean(20)) {
            return switch (field.getType()) {
                case "long" ->
                    random.pickOne(Long.MAX_VALUE, Long.MIN_VALUE, (1L << 53) + random.nextInt(4), -(1L << 40));
                case "integer" -> random.pickOne(Integer.MAX_VALUE, Integer.MIN_VALUE, (1 << 24) + random.nextInt(4));
                case "short" -> random.pickOne(Short.MAX_VALUE, Short.MIN_VALUE);
                case "byte" -> random.pickOne(Byte.MAX_VALUE, Byte.MIN_VALUE);
                default -> random.pickOne(1e30, 1e-30, -1e-30, 16_777_217.0, 0.1 + 0.2);
            };
        }
        int integer = random.nextSkewedInt(60) - 5;
        return field.isInteger()
                ? (Number) integer
                : random.<Number>pickOne(integer, integer / 10.0, (integer * 100 + 99) / 100.0);
    }

    /** Returns a value that most field types reject. */
    Object createMalformedValue() {
        return random.pickOne(
                "text",
                "",
                "12x",
                "1,2,3,4",
                "2024-02-x",
                "1e400",
                99_999_999_999L,
                300,
                1.5,
                "7",
                true,
                createObject("a", 1),
                createObject());
    }

    Object createPoint() {
        boolean global = random.nextBoolean(15);
        double latitude = global ? random.nextInt(19) * 10 - 90 : 48 + random.nextInt(2000) / 1000.0;
        double longitude = global ? random.nextInt(37) * 10 - 180 : -1 + random.nextInt(3000) / 1000.0;
        return random.pickOne(
                createObject("lat", latitude, "lon", longitude),
                latitude + "," + longitude,
                List.of(longitude, latitude),
                "POINT (" + longitude + " " + latitude + ")",
                "u09" + random.pickOne("", "t", "tv", "wh2x"));
    }
}

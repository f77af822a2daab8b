package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Generates the sort, the page and the contents of hits. */
record HitOptionsFeature(GeneratedIndex index, RandomJson random) implements SearchFeature {
    @Override
    public void addOptions(ObjectNode search) {
        List<Object> sort = random.createList(0, 2, this::createSortColumn);
        JsonNode settings = index.getDefinition().path("settings");
        if (settings.has("sort.field") && random.nextBoolean(30)) {
            sort.addFirst(createObject(settings.get("sort.field").asString(), settings.get("sort.order")));
        }
        sort.add(createObject(random.pickOne(MappingGenerator.UNIQUE_FIELD, "_id"), random.pickOne("asc", "desc")));
        search.setAll(createObject(
                "sort", random.maybe(index.isScored() ? 40 : 100, sort),
                "from", random.maybe(20, random.nextSkewedInt(40)),
                "size", random.maybe(70, random.pickOne(0, 1, 3, 24, 60)),
                "track_total_hits", random.maybe(40, random.pickOne(true, false, 1 + random.nextSkewedInt(300))),
                "track_scores", random.maybe(index.isScored() ? 15 : 0, true),
                "version", random.maybe(10, true),
                "_source", random.maybe(90, random.nextBoolean(80) ? false : createSourceFilter())));
    }

    private Object createSourceFilter() {
        Supplier<List<String>> paths = () -> random.createList(
                0,
                3,
                () -> random.nextBoolean(50)
                        ? index.pickField(_ -> true).name()
                        : random.pickOne(
                                "outer",
                                "outer.inner",
                                "outer.*",
                                "*.inner.*",
                                "text*",
                                "*1",
                                "*.lat",
                                "unmapped.a",
                                "*"));
        return random.pickOne(
                paths.get(),
                createObject("includes", random.maybe(70, paths.get()), "excludes", random.maybe(70, paths.get())));
    }

    private Object createSortColumn() {
        Object order = random.maybe(80, random.pickOne("asc", "desc"));
        if (index.isScored() && random.nextBoolean(15)) {
            return createObject("_score", createObject("order", order));
        }
        GeneratedField field = index.pickField(GeneratedField::hasDocValues);
        if (field.hasType("geo_point")) {
            return createObject(
                    "_geo_distance",
                    createObject(
                            field.name(),
                            random.pickOne(
                                    "48.5,1.25",
                                    createObject("lat", -30, "lon", 179),
                                    List.of(2.5, 49),
                                    List.of("49,0", "10,10")),
                            "order",
                            order,
                            "unit",
                            random.maybe(50, random.pickOne("km", "mi")),
                            "mode",
                            random.maybe(40, random.pickOne("min", "max", "avg", "median"))));
        }
        Object missingValue = field.hasType("keyword")
                ? "red"
                : field.isNumber() ? index.getValues().createNumber(field) : 1;
        return createObject(
                field.name(),
                createObject(
                        "order", order,
                        "mode",
                                random.maybe(
                                        35,
                                        field.isNumber() && !field.hasExtremeValues()
                                                ? random.pickOne("min", "max", "sum", "avg", "median")
                                                : random.pickOne("min", "max")),
                        "missing", random.maybe(40, random.pickOne("_first", "_last", missingValue))));
    }
}

package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A compiled {@link Layout}. Immutable and thread-safe. Invalid input causes an {@link ApiException} of status 400. */
public final class Schema {
    private static final int VALUES_PER_DEADLINE_CHECK = 1024;

    public static final String STRICT_ERROR_TYPE = "strict_dynamic_mapping_exception";

    /** Indexing version 1 had no limits. These only keep a document that it saved from exhausting the heap. */
    private static final int VERSION_1_MAX_TOKEN_COUNT = 8 * TokenCounter.MAX_TOKEN_COUNT;

    private static final int VERSION_1_MAX_CHARACTER_COUNT = 16 << 20;

    /** More work than a write gets within its default timeout. It ends a rebuild that would never finish. */
    private static final long MAX_SAVED_STEP_COUNT = 100 * AnalysisBudget.MAX_STEP_COUNT;

    /** Only backtracking takes a short document that far, and a rebuild under such a pattern should fail within seconds. */
    private static final long SAVED_STEPS_PER_BYTE = 250_000;

    /** Flow control absorbs an error of this factor in the cost, so that parsing a source again is not worthwhile. */
    private static final double MAX_IGNORED_WEIGHT = 2;

    /** The longest name or pattern by which a search may refer to fields that are not in the mapping. */
    private static final int MAX_SEARCHED_NAME_LENGTH = 4096;

    /** An analyzer with a lower bound is cheap for any text, so that counting its steps is not worthwhile. */
    private static final double MAX_UNCOUNTED_STEPS_PER_BYTE = 128;

    private static final SchemaCache CACHE = new SchemaCache();

    private final int indexingVersion;
    private final String definitionDigest;
    private final Analyzers analyzers;
    private final RootMapping root;

    private final List<ObjectMapping> objects;
    private final List<String> rootIncludingNames;
    private final Map<String, Mapping> mappingsByPath;
    private final List<FieldMapping> fields;
    private final List<SortKey> sortKeys;
    private final AttributeFields attributeFields;
    private final boolean compressesSources;
    private final double maxTokensPerByte;
    private final double maxStepsPerByte;
    private final double maxIndexingWeight;
    private final boolean hasExpensiveAnalyzer;
    private final Analyzer analyzer;
    private final Consumer<String> nameCheck;

    Schema(Layout layout) {
        indexingVersion = layout.indexingVersion();
        definitionDigest = layout.computeDefinitionDigest();
        ObjectNode settings = Layouts.parseObject(layout.settingsJson());
        try {
            analyzers = new Analyzers(
                    settings.has("analysis") ? settings.get("analysis") : Json.MAPPER.createObjectNode(),
                    indexingVersion);
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument("invalid [analysis] settings: " + e.getMessage());
        }
        MappingParser parser = new MappingParser(analyzers, indexingVersion);
        root = parser.parseRoot(Layouts.renderMappings(layout));
        mappingsByPath = new HashMap<>(parser.getMappingsByPath());
        rootIncludingNames = parser.getRootIncludingNames();
        analyzer = new FieldAnalyzer();
        nameCheck = _ -> {};
        fields = new ArrayList<>();
        objects = new ArrayList<>();
        for (Mapping mapping : parser.getMappingsByPath().values()) {
            if (mapping instanceof FieldMapping field) {
                fields.add(field);
            } else if (mapping instanceof ObjectMapping object) {
                objects.add(object);
            }
        }
        maxTokensPerByte = computeMaxCost(FieldMapping::getMaxTokensPerByte);
        DynamicTemplates templates = root.copyingTemplates();
        maxStepsPerByte = computeMaxCost(FieldMapping::getMaxStepsPerByte)
                + (templates == null ? 0 : templates.countSteps(DefinitionLimits.MAX_PATH_LENGTH) / 2.0);
        maxIndexingWeight = computeMaxCost(Schema::getIndexingWeight);
        hasExpensiveAnalyzer = fields.stream().anyMatch(Schema::isAnalyzerExpensive);
        compressesSources = settings.path("codec").asString("").matches("(?i)best_compression|zlib|zstd|zstd_no_dict");
        sortKeys = settings.has("sort") ? parseSortKeys(settings.get("sort"), mappingsByPath) : List.of();
        attributeFields = new AttributeFields(this);
    }

    private Schema(Schema original, Consumer<String> nameCheck) {
        this.nameCheck = nameCheck;
        indexingVersion = original.indexingVersion;
        definitionDigest = original.definitionDigest;
        analyzers = original.analyzers;
        root = original.root;
        objects = original.objects;
        rootIncludingNames = original.rootIncludingNames;
        mappingsByPath = original.mappingsByPath;
        fields = original.fields;
        sortKeys = original.sortKeys;
        attributeFields = original.attributeFields;
        compressesSources = original.compressesSources;
        maxTokensPerByte = original.maxTokensPerByte;
        maxStepsPerByte = original.maxStepsPerByte;
        maxIndexingWeight = original.maxIndexingWeight;
        hasExpensiveAnalyzer = original.hasExpensiveAnalyzer;
        analyzer = original.analyzer;
    }

    /** Returns a view of this schema that passes each field name and pattern of a search to {@code newNameCheck}, which may throw. */
    public Schema withNameCheck(Consumer<String> newNameCheck) {
        return new Schema(this, newNameCheck);
    }

    /** Returns the highest sum of {@code cost} over the fields that receive one value. */
    private double computeMaxCost(ToDoubleFunction<FieldMapping> cost) {
        List<List<FieldMapping>> groups = new ArrayList<>(listTemplateTargets());
        fields.forEach(field -> groups.add(
                Stream.concat(Stream.of(field), field.copyTargets.stream()).toList()));
        return groups.stream()
                .mapToDouble(group -> group.stream().mapToDouble(cost).sum())
                .reduce(0, Math::max);
    }

    /** Returns the {@code copy_to} targets of each dynamic template that has any. */
    List<List<FieldMapping>> listTemplateTargets() {
        DynamicTemplates templates = root.copyingTemplates();
        return templates == null ? List.of() : templates.listTargetGroups();
    }

    /** Returns the cached schema of {@code layout}. */
    public static Schema of(Layout layout) {
        return CACHE.getSchema(layout);
    }

    /** Keeps the schemas of {@code catalog} compiled, and lets those of earlier catalogs be freed once they are unused. */
    public static void retainSchemas(Catalog catalog) {
        CACHE.retainLayouts(catalog.indexes().stream()
                .flatMap(index -> index.generations().stream())
                .map(Generation::layout)
                .toList());
    }

    /** Checks that {@code source} is one UTF-8 JSON object that fits the mapping, and is within the limits of a new document. */
    public void validateSource(String id, byte[] source, int maxDepth) {
        checkLimits(id, source);
        checkMembers(id, source, maxDepth, true, _ -> {});
    }

    /** Checks that {@code source} fits the mapping. It, or a document that contains it, must have passed {@link #checkLimits}. */
    public void checkMembers(
            String id, byte[] source, int maxDepth, boolean enforcesStrict, Consumer<String> onUnmappedPath) {
        AnalysisBudget.callUnlimited(0, () -> {
            SourceParser.parseSource(
                    root,
                    id,
                    source,
                    maxDepth,
                    null,
                    enforcesStrict ? SourceParser.ENFORCE_STRICT : SourceParser.IGNORE_STRICT,
                    onUnmappedPath);
            return true;
        });
    }

    /** Checks the tokens and steps of a new document. A source that is too short to reach either limit is not parsed. */
    public void checkLimits(String id, byte[] source) {
        checkCounts(id, source, TokenCounter.MAX_TOKEN_COUNT, AnalysisBudget.MAX_STEP_COUNT, 0, error -> error);
    }

    /** Checks the limits up to which a saved document can be updated or rebuilt. They exceed those of a new document. */
    public void checkSavedLimits(String id, byte[] source) {
        checkSavedCounts(id, source, computeMaxSavedSteps(source), error -> error);
    }

    private static long computeMaxSavedSteps(byte[] source) {
        return Math.min(MAX_SAVED_STEP_COUNT, 2 * AnalysisBudget.MAX_STEP_COUNT + SAVED_STEPS_PER_BYTE * source.length);
    }

    private void checkSavedCounts(
            String id, byte[] source, long maxStepCount, Function<ApiException, RuntimeException> stepErrorMapper) {
        int maxTokenCount = indexingVersion == 1 ? VERSION_1_MAX_TOKEN_COUNT : TokenCounter.MAX_TOKEN_COUNT;
        checkCounts(id, source, maxTokenCount, maxStepCount, getExemptCharacterCount(), stepErrorMapper);
    }

    private void checkCounts(
            String id,
            byte[] source,
            int maxTokenCount,
            long maxStepCount,
            int exemptCharacterCount,
            Function<ApiException, RuntimeException> stepErrorMapper) {
        if (mayExceedLimits(source, maxTokenCount, maxStepCount)) {
            AnalysisBudget.callWithin(
                    maxStepCount,
                    () -> stepErrorMapper.apply(AnalysisBudget.createLimitError("document [" + id + "]", maxStepCount)),
                    exemptCharacterCount,
                    () -> countFields(id, source, new TokenCounter(id, analyzer, maxTokenCount)));
        }
    }

    private boolean mayExceedLimits(byte[] source, int maxTokenCount, long maxStepCount) {
        return source.length * maxTokensPerByte > maxTokenCount
                || (maxStepCount < Long.MAX_VALUE && source.length * maxStepsPerByte > maxStepCount);
    }

    /**
     * Charges the current {@link AnalysisBudget} for those texts of {@code source} that may be expensive, unless {@link
     * #checkLimits} analyzes them. {@code source} is valid.
     */
    public void chargeUncheckedAnalysis(String id, byte[] source) {
        if (!hasExpensiveAnalyzer
                || mayExceedLimits(source, TokenCounter.MAX_TOKEN_COUNT, AnalysisBudget.MAX_STEP_COUNT)) {
            return;
        }
        TokenCounter counter = new TokenCounter(id, analyzer, Integer.MAX_VALUE);
        callUnlimited(() -> countFields(id, source, field -> {
            if (isAnalyzerExpensive(mappingsByPath.get(field.name()))) {
                counter.accept(field);
            }
        }));
    }

    private static boolean isAnalyzerExpensive(@Nullable Mapping mapping) {
        return mapping instanceof TextMapping text && text.getMaxStepsPerByte() > MAX_UNCOUNTED_STEPS_PER_BYTE;
    }

    /** Returns the fields that a replica omits from a document of indexing version 1, whose terms could exhaust its heap. */
    private Set<String> findOversizedFields(String id, byte[] source, long maxStepCount) {
        try {
            checkSavedCounts(id, source, maxStepCount, error -> new StepLimitException(error.getReason()));
            return Set.of();
        } catch (ApiException e) {
            if (indexingVersion > 1) {
                throw e;
            }
            OversizedFieldCounter counter = new OversizedFieldCounter(
                    () -> new TokenCounter(id, analyzer, VERSION_1_MAX_TOKEN_COUNT / fields.size()));
            countFields(id, source, counter);
            return counter.getOversizedNames();
        }
    }

    /**
     * Returns whether an earlier release may have indexed {@code put} differently, under indexing version 1. Release 0.1.0 omitted no
     * field. Release 0.2.0 applied the limits of a new document, which matters only if the replica {@code hasUnindexedDocuments}.
     */
    public boolean requiresReindexing(Put put, boolean hasUnindexedDocuments) {
        try {
            if (hasUnindexedDocuments) {
                checkCounts(put.id(), put.source(), TokenCounter.MAX_TOKEN_COUNT, Long.MAX_VALUE, 0, error -> error);
                checkMembers(put.id(), put.source(), Integer.MAX_VALUE, true, _ -> {});
            } else {
                checkSavedCounts(put.id(), put.source(), Long.MAX_VALUE, error -> error);
            }
            return false;
        } catch (ApiException | StackOverflowError | IllegalStateException _) {
            // A stack overflow leaves the thread's token stream open, so that its next use throws.
            return true;
        }
    }

    private int getExemptCharacterCount() {
        return indexingVersion == 1 ? VERSION_1_MAX_CHARACTER_COUNT : 0;
    }

    private FieldCounter countFields(String id, byte[] source, FieldCounter counter) {
        SourceParser.parseSource(root, id, source, Integer.MAX_VALUE, counter, SourceParser.IGNORE_STRICT);
        return counter;
    }

    /** Calls {@code task}, which analyzes the result of {@link #createDocument}, without the limits on other texts. */
    public <T, X extends Throwable> T callUnlimited(ScopedValue.CallableOp<T, X> task) throws X {
        return AnalysisBudget.callUnlimited(getExemptCharacterCount(), task);
    }

    /** Returns about how many bytes of plain text are as much work to index as {@code source}, which is valid. */
    public int computeWeightedBytes(String id, byte[] source) {
        if (maxIndexingWeight <= MAX_IGNORED_WEIGHT) {
            return source.length;
        }
        DoubleAdder textBytes = new DoubleAdder();
        callUnlimited(() -> countFields(id, source, field -> {
            if (mappingsByPath.get(field.name()) instanceof TextMapping text) {
                textBytes.add(text.getIndexingWeight() * field.stringValue().length());
            }
        }));
        return Math.max(source.length, textBytes.intValue());
    }

    private static double getIndexingWeight(FieldMapping field) {
        return field instanceof TextMapping text ? text.getIndexingWeight() : 0;
    }

    /** Returns the Lucene document of {@code put}, whose source has passed validation under some schema. */
    public List<IndexableField> createDocument(Put put) {
        checkSavedLimits(put.id(), put.source());
        return createDocument(put, false, SourceParser.ENFORCE_STRICT);
    }

    /**
     * As {@link #createDocument(Put)}, but omits a field that {@code dynamic: strict} forbids or that is oversized, and reports it.
     *
     * @param limitsSteps whether to throw a {@link StepLimitException} beyond the steps of {@link #checkSavedLimits}
     */
    public List<IndexableField> createDocument(Put put, boolean limitsSteps, Consumer<ApiException> onOmittedField) {
        return callUnlimited(() -> {
            List<IndexableField> document = StoredDocuments.createUnindexedDocument(put);
            Set<String> omittedNames = findOversizedFields(
                    put.id(), put.source(), limitsSteps ? computeMaxSavedSteps(put.source()) : Long.MAX_VALUE);
            Consumer<IndexableField> collector = document::add;
            if (!omittedNames.isEmpty()) {
                onOmittedField.accept(ApiException.illegalArgument("its fields " + omittedNames
                        + " are omitted, because it has more than " + VERSION_1_MAX_TOKEN_COUNT + " tokens or "
                        + VERSION_1_MAX_CHARACTER_COUNT + " filtered characters"));
                collector = createCollector(document, omittedNames);
            }
            SourceParser.parseSource(root, put.id(), put.source(), Integer.MAX_VALUE, collector, onOmittedField);
            return document;
        });
    }

    private static FieldCounter createCollector(List<IndexableField> values, Set<String> omittedNames) {
        return field -> {
            if (!omittedNames.contains(field.name())) {
                values.add(field);
            }
        };
    }

    /**
     * Returns the values of {@code fieldNames} in a stored source; none if the document is stored unindexed.
     *
     * @param deadlineCheck runs during parsing; once it has thrown, every later run must throw
     */
    public List<IndexableField> listFieldValues(
            String id, byte[] source, Set<String> fieldNames, Runnable deadlineCheck) {
        return listFieldValues(id, source, fieldNames, deadlineCheck, SourceParser.IGNORE_STRICT);
    }

    private List<IndexableField> listFieldValues(
            String id,
            byte[] source,
            Set<String> fieldNames,
            Runnable deadlineCheck,
            Consumer<ApiException> onStrictViolation) {
        try {
            return callUnlimited(() -> {
                List<IndexableField> values = new ArrayList<>();
                // Under a later version, every document of a searchable generation is within the limits.
                Set<String> omittedNames =
                        indexingVersion == 1 ? findOversizedFields(id, source, Long.MAX_VALUE) : Set.of();
                int[] valueCount = {0};
                FieldCounter collector = field -> {
                    if (++valueCount[0] % VALUES_PER_DEADLINE_CHECK == 0) {
                        deadlineCheck.run();
                    }
                    if (fieldNames.contains(field.name()) && !omittedNames.contains(field.name())) {
                        values.add(field);
                    }
                };
                SourceParser.parseSource(root, id, source, Integer.MAX_VALUE, collector, onStrictViolation);
                return values;
            });
        } catch (ApiException _) {
            // A timeout is an ApiException too, and must not yield a hit without values.
            deadlineCheck.run();
            return List.of();
        }
    }

    /** Like {@link #listFieldValues}, for a source of which a filter may have left malformed values, such as half a geo point. */
    public List<IndexableField> listFilteredValues(
            String id, byte[] source, Set<String> fieldNames, Runnable deadlineCheck) {
        return listFieldValues(id, source, fieldNames, deadlineCheck, SourceParser.IGNORE_MALFORMED);
    }

    /** Returns the analyzer for an {@code IndexWriter}. It is shared, so the caller does not close it. */
    public Analyzer getAnalyzer() {
        return analyzer;
    }

    /** Returns {@link Layout#computeDefinitionDigest}. A cache that is keyed by the text of a query needs it, because analyzers change within a generation. */
    public String getDefinitionDigest() {
        return definitionDigest;
    }

    public Analyzers getAnalyzers() {
        return analyzers;
    }

    /**
     * Returns the order of the documents in every segment: the configured keys, then {@code _seq_no}. It is total and
     * the same on every replica, and searches break ties by it.
     */
    public Sort getIndexSort() {
        List<SortField> sortFields = new ArrayList<>();
        sortKeys.forEach(key -> sortFields.add(key.createSortField()));
        sortFields.add(new SortField(StoredDocuments.CONTENT_SEQ_NO_FIELD, SortField.Type.LONG));
        return new Sort(sortFields.toArray(SortField[]::new));
    }

    /** Returns the configured keys of the index sort. */
    public List<SortKey> getSortKeys() {
        return sortKeys;
    }

    public AttributeFields getAttributeFields() {
        return attributeFields;
    }

    /**
     * Compression shrinks an index by a third, but costs microseconds for each hit, so it is off unless {@code index.codec}
     * asks for it. It pays where the index would not fit the page cache. See journal/source-compression.md.
     */
    public boolean compressesSources() {
        return compressesSources;
    }

    /** Returns all fields and multi-fields, in name order. */
    public List<FieldMapping> getFields() {
        return Collections.unmodifiableList(fields);
    }

    public @Nullable Mapping findMapping(String path) {
        return mappingsByPath.get(path);
    }

    /**
     * Resolves a field that a search names. Returns null for an object, and for an unmapped field under a {@code dynamic}
     * of false or strict; throws for any other unmapped field.
     */
    public @Nullable FieldMapping resolveField(String path) {
        Mapping mapping = mappingsByPath.get(path);
        if (mapping == null) {
            checkNameLength(path);
        }
        nameCheck.accept(path);
        if (mapping != null) {
            return mapping instanceof FieldMapping field ? field : null;
        }
        ObjectMapping parent = findEnclosingObject(path);
        if (parent.dynamic() == Dynamic.NESTED) {
            throw createQueryError(
                    "field [" + path + "] is in the [nested] object [" + parent.name() + "], which is not indexed");
        }
        if (parent.dynamic() == Dynamic.UNSPECIFIED
                || hasDynamic(parent, Dynamic.TRUE)
                || MappingParser.METADATA_FIELDS.contains(path)) {
            throw createQueryError("field [" + path
                    + "] is not in the mapping, so it is not indexed; add it with PUT /{index}/_mapping or a rebuild");
        }
        return null;
    }

    /** Throws if {@code pattern}, which has a {@code *}, could select an unmapped field that the mapping asks to add, or a nested one that it includes in the root. */
    public void checkPattern(String pattern) {
        checkNameLength(pattern);
        nameCheck.accept(pattern);
        String prefix = pattern.substring(0, pattern.indexOf('*'));
        for (String name : rootIncludingNames) {
            if (name.startsWith(prefix) || prefix.startsWith(name + ".")) {
                throw createQueryError(
                        "pattern [" + pattern + "] could select fields with [include_in_root] in the [nested] object ["
                                + name + "], which is not indexed");
            }
        }
        if (maySelectUnmappedField(pattern, Dynamic.TRUE)) {
            throw createQueryError("pattern [" + pattern
                    + "] could select fields that [dynamic_templates] or [dynamic: true] would add, but only "
                    + "mapped fields are indexed; list the fields, or set [dynamic] to strict or false");
        }
    }

    /** Returns whether {@code pattern}, which has a {@code *}, could select an unmapped field of an object with {@code dynamic}. */
    public boolean maySelectUnmappedField(String pattern, Dynamic dynamic) {
        String prefix = pattern.substring(0, pattern.indexOf('*'));
        boolean belowField =
                mappingsByPath.get(prefix.substring(0, Math.max(0, prefix.lastIndexOf('.')))) instanceof FieldMapping;
        return !belowField
                && (hasDynamic(findEnclosingObject(prefix + "*"), dynamic)
                        || objects.stream()
                                .anyMatch(object -> hasDynamic(object, dynamic)
                                        && object.name().startsWith(prefix)));
    }

    /** Returns the {@link UnmappedPaths} of a stored source. */
    public Set<String> listUnmappedPaths(BytesRef source) {
        return UnmappedPaths.listPaths(root.object(), source);
    }

    /** Throws if a search must not split {@code name}, which is a pattern or an unmapped field. */
    public static void checkNameLength(String name) {
        if (name.length() > MAX_SEARCHED_NAME_LENGTH) {
            throw createQueryError("field [" + name.substring(0, 100) + "...] has more than " + MAX_SEARCHED_NAME_LENGTH
                    + " characters");
        }
    }

    private static boolean hasDynamic(ObjectMapping object, Dynamic dynamic) {
        return object.enabled() && object.dynamic() == dynamic;
    }

    private ObjectMapping findEnclosingObject(String path) {
        ObjectMapping parent = root.object();
        for (String name : path.split("\\.", -1)) {
            if (!(parent.properties().get(name) instanceof ObjectMapping child)) {
                break;
            }
            parent = child;
        }
        return parent;
    }

    @Nullable
    DynamicTemplates findCopyingTemplates() {
        return root.copyingTemplates();
    }

    /** Returns whether no object above {@code path} has {@code enabled: false}. */
    public boolean readsPath(String path) {
        for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
            if (mappingsByPath.get(path.substring(0, end)) instanceof ObjectMapping object && !object.enabled()) {
                return false;
            }
        }
        return root.object().enabled();
    }

    /** Returns the treatment of a value at {@code path}, or null if that is mapped or is below a field. */
    @Nullable
    Dynamic findDynamic(String path) {
        Mapping mapping = root.object();
        for (String name : path.split("\\.", -1)) {
            if (!(mapping instanceof ObjectMapping object)) {
                return null;
            }
            mapping = object.properties().get(name);
            if (mapping == null || !object.enabled()) {
                return object.enabled() ? object.dynamic() : Dynamic.FALSE;
            }
        }
        return null;
    }

    /** Returns the paths at or below which a document of this schema may have keys that {@code next} does not map, and that {@link #checkMembers} has not reported. */
    public List<String> listUnreportedPaths(Schema next) {
        return !root.object().enabled()
                ? List.of("")
                : mappingsByPath.values().stream()
                        .filter(mapping -> mapping instanceof ObjectMapping object
                                ? !object.enabled() || !(next.findMapping(object.name()) instanceof ObjectMapping)
                                : !(next.findMapping(mapping.getName()) instanceof FieldMapping))
                        .map(Mapping::getName)
                        .toList();
    }

    /** Returns the empty prefix, and the path of each mapping that takes JSON objects, followed by a dot. */
    List<String> listObjectPrefixes() {
        return Stream.concat(
                        Stream.of(""),
                        mappingsByPath.values().stream()
                                .filter(mapping ->
                                        mapping instanceof ObjectMapping || mapping instanceof GeoPointMapping)
                                .map(mapping -> mapping.getName() + "."))
                .toList();
    }

    private static ApiException createQueryError(String reason) {
        return new ApiException(400, "query_shard_exception", reason);
    }

    /** Returns the patterns of the mapping's {@code _source.includes}. They restrict responses; the stored source is whole. */
    public List<String> getSourceIncludes() {
        return root.sourceIncludes();
    }

    public List<String> getSourceExcludes() {
        return root.sourceExcludes();
    }

    public boolean hidesFields() {
        return !root.sourceIncludes().isEmpty() || !root.sourceExcludes().isEmpty();
    }

    private static List<SortKey> parseSortKeys(JsonNode sort, Map<String, Mapping> mappingsByPath) {
        JsonObjectReader reader = new JsonObjectReader(sort, "index.sort", "illegal_argument_exception");
        List<String> names = reader.listStrings("field");
        List<SortKey> keys = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (!(mappingsByPath.get(names.get(i)) instanceof FieldMapping field)) {
                throw reader.createError("names the unmapped field [" + names.get(i) + "]");
            }
            boolean descending = getSortOption(reader, "order", i, "asc", "desc", false);
            boolean selectMaximum = getSortOption(reader, "mode", i, "min", "max", descending);
            boolean missingFirst = getSortOption(reader, "missing", i, "_last", "_first", false);
            keys.add(new SortKey(field, descending, selectMaximum, missingFirst == descending));
        }
        reader.rejectUnreadKeys();
        return List.copyOf(keys);
    }

    private static boolean getSortOption(
            JsonObjectReader sort,
            String key,
            int fieldIndex,
            String falseValue,
            String trueValue,
            boolean defaultValue) {
        List<String> values = sort.listStrings(key);
        if (values.isEmpty()) {
            return defaultValue;
        }
        if (values.size() != sort.listNodes("field").size()
                || !List.of(falseValue, trueValue).containsAll(values)) {
            throw sort.createError(
                    "[" + key + "] must be " + falseValue + " or " + trueValue + " for each [field], got " + values);
        }
        return values.get(fieldIndex).equals(trueValue);
    }

    /** Delegates to the index analyzer of each text field, and to the normalizer of each keyword field. */
    private final class FieldAnalyzer extends DelegatingAnalyzerWrapper {
        FieldAnalyzer() {
            super(PER_FIELD_REUSE_STRATEGY);
        }

        @Override
        protected Analyzer getWrappedAnalyzer(String fieldName) {
            Analyzer fieldAnalyzer = switch (mappingsByPath.get(fieldName)) {
                case TextMapping text -> text.getIndexAnalyzer();
                case KeywordMapping keyword -> keyword.findNormalizer();
                case null, default -> null;
            };
            return fieldAnalyzer == null ? analyzers.getAnalyzer("keyword") : fieldAnalyzer;
        }

        @Override
        public int getPositionIncrementGap(String fieldName) {
            return mappingsByPath.get(fieldName) instanceof TextMapping text ? text.getPositionGap() : 0;
        }
    }
}

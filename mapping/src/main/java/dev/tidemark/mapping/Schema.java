package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A compiled {@link Layout}. Immutable and thread-safe. Invalid input causes an {@link ApiException} of status 400. */
public final class Schema {
    private static final int VALUES_PER_DEADLINE_CHECK = 1024;

    /** Bounds the heap for the values of the documents in one query to some 40 MB. */
    private static final int STEPS_PER_QUERY_VALUE = 64;

    public static final String STRICT_ERROR_TYPE = "strict_dynamic_mapping_exception";

    /** The longest name or pattern by which a search may refer to fields that are not in the mapping. */
    private static final int MAX_SEARCHED_NAME_LENGTH = 4096;

    private static final SchemaCache CACHE = new SchemaCache();

    private final int indexingVersion;
    private final String definitionDigest;
    private final Analyzers analyzers;

    private final RootMapping root;
    private final HiddenPaths hiddenPaths;

    private final List<ObjectMapping> objects;
    private final List<String> rootIncludingNames;
    private final Map<String, Mapping> mappingsByPath;
    private final List<FieldMapping> fields;
    private final List<NestedMapping> nestedMappings;

    /** Includes the fields of {@link #nestedMappings}. */
    private final Map<String, FieldMapping> allFieldsByName;

    /** The {@code nested} field in which a search resolves its fields, instead of the root. */
    private final @Nullable NestedMapping scope;

    private final List<SortKey> sortKeys;
    private final AttributeFields attributeFields;

    private final DocumentLimits limits;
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
        hiddenPaths = new HiddenPaths(root.sourceIncludes(), root.sourceExcludes());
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
        scope = null;
        nestedMappings = objects.stream()
                .flatMap(object -> Stream.ofNullable(object.nested()))
                .toList();
        allFieldsByName = new LinkedHashMap<>();
        Stream.concat(fields.stream(), nestedMappings.stream().flatMap(nested -> nested.getFields().stream()))
                .forEach(field -> allFieldsByName.put(field.getName(), field));

        sortKeys = settings.has("sort") ? SortKey.parseKeys(settings.get("sort"), mappingsByPath) : List.of();
        limits = new DocumentLimits(this, root, indexingVersion);
        attributeFields = new AttributeFields(this);
    }

    private Schema(Schema original, Consumer<String> nameCheck, @Nullable NestedMapping scope) {
        this.nameCheck = nameCheck;
        this.scope = scope;
        nestedMappings = original.nestedMappings;
        allFieldsByName = original.allFieldsByName;
        indexingVersion = original.indexingVersion;
        definitionDigest = original.definitionDigest;
        analyzers = original.analyzers;
        root = original.root;
        hiddenPaths = original.hiddenPaths;
        objects = original.objects;
        rootIncludingNames = original.rootIncludingNames;
        mappingsByPath = scope == null ? original.mappingsByPath : scope.getMappingsByPath();
        fields = scope == null ? original.fields : scope.getFields();
        sortKeys = original.sortKeys;
        attributeFields = original.attributeFields;

        limits = original.limits;
        analyzer = original.analyzer;
    }

    /** Returns a view of this schema that passes each field name and pattern of a search to {@code newNameCheck}, which may throw. */
    public Schema withNameCheck(Consumer<String> newNameCheck) {
        return new Schema(this, newNameCheck, scope);
    }

    /** Returns the view of this schema for the {@code query} of a {@code nested} query. */
    public Schema withScope(NestedMapping nested) {
        return new Schema(this, nameCheck, nested);
    }

    public @Nullable NestedMapping findScope() {
        return scope;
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

    /** Like {@link #of}, for a thread that other indexes share: a compilation can take seconds, so it runs on {@code executor}. */
    public static CompletableFuture<Schema> loadSchema(Layout layout, Executor executor) {
        return CACHE.loadSchema(layout, executor);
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
        limits.checkLimits(id, source);
        checkMembers(id, source, maxDepth, true, _ -> {});
    }

    /** Checks that {@code source} fits the mapping. It, or a document that contains it, must have passed {@link DocumentLimits#checkLimits}. */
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

    /** Returns the Lucene document of {@code put}, whose source has passed validation under some schema. */
    public List<IndexableField> createDocument(Put put) {
        limits.checkSavedLimits(put.id(), put.source());
        return createDocument(put, false, SourceParser.ENFORCE_STRICT);
    }

    /**
     * As {@link #createDocument(Put)}, but omits a field that {@code dynamic: strict} forbids or that is oversized, and reports it.
     *
     * @param limitsSteps whether to throw a {@link StepLimitException} beyond the steps of {@link DocumentLimits#checkSavedLimits}
     */
    public List<IndexableField> createDocument(Put put, boolean limitsSteps, Consumer<ApiException> onOmittedField) {
        List<IndexableField> document = StoredDocuments.createUnindexedDocument(put);
        addMappedFields(put.id(), put.source(), limitsSteps, null, document::add, onOmittedField);
        return document;
    }

    /** Unless {@code parsedFields} is null, it may skip the values of the other fields. */
    void addMappedFields(
            String id,
            byte[] source,
            boolean limitsSteps,
            @Nullable Set<FieldMapping> parsedFields,
            Consumer<IndexableField> document,
            Consumer<ApiException> onOmittedField) {
        limits.callUnlimited(() -> {
            Set<String> omittedNames = limits.findOversizedFields(
                    id, source, limitsSteps ? DocumentLimits.computeMaxSavedSteps(source) : Long.MAX_VALUE);
            LongConsumer heapMeter = DocumentHeap.getMeter();
            Consumer<IndexableField> collector = field -> {
                heapMeter.accept(DocumentHeap.FIELD_BYTES);
                document.accept(field);
            };
            if (!omittedNames.isEmpty()) {
                onOmittedField.accept(DocumentLimits.createOmissionError(omittedNames));
                collector = createCollector(collector, omittedNames);
            } else if (parsedFields != null) {
                collector = new FieldSelector(parsedFields, collector);
            }
            SourceParser.parseSource(root, id, source, Integer.MAX_VALUE, collector, onOmittedField);
            return true;
        });
    }

    private static FieldCounter createCollector(Consumer<IndexableField> target, Set<String> omittedNames) {
        return field -> {
            if (!omittedNames.contains(field.name())) {
                target.accept(field);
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
            return limits.callUnlimited(() -> {
                List<IndexableField> values = new ArrayList<>();
                // Under a later version, every document of a searchable generation is within the limits.
                Set<String> omittedNames =
                        indexingVersion == 1 ? limits.findOversizedFields(id, source, Long.MAX_VALUE) : Set.of();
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

    /** Like {@link #listFilteredValues}, for a document in a query. Throws status 400 once the current {@link AnalysisBudget} is exhausted. */
    public List<IndexableField> listQueryValues(String id, byte[] source, Set<String> fieldNames) {
        AnalysisBudget budget = AnalysisBudget.getCurrent();
        return listFilteredValues(
                id,
                source,
                fieldNames,
                () -> budget.chargeSteps((long) VALUES_PER_DEADLINE_CHECK * STEPS_PER_QUERY_VALUE));
    }

    /** Returns the analyzer for an {@code IndexWriter}. It is shared, so the caller does not close it. */
    public Analyzer getAnalyzer() {
        return analyzer;
    }

    /** Returns {@link Layout#computeDefinitionDigest}. A cache that is keyed by the text of a query needs it, because analyzers change within a generation. */
    public String getDefinitionDigest() {
        return definitionDigest;
    }

    public DocumentLimits getLimits() {
        return limits;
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

    /** Returns the fields and multi-fields outside {@code nested} objects, or those of the scope, in name order. */
    public List<FieldMapping> getFields() {
        return Collections.unmodifiableList(fields);
    }

    /** Includes the fields in {@code nested} objects. */
    public Collection<FieldMapping> getAllFields() {
        return allFieldsByName.values();
    }

    /** Unlike {@link #findMapping}, also finds a field in a {@code nested} object. */
    public @Nullable FieldMapping findField(String name) {
        return allFieldsByName.get(name);
    }

    List<NestedMapping> getNestedMappings() {
        return nestedMappings;
    }

    /** Returns the indexed {@code nested} field at or above {@code path}. */
    @Nullable
    NestedMapping findEnclosingNested(String path) {
        return nestedMappings.isEmpty()
                ? null
                : root.object().findEnclosingObject(path).nested();
    }

    /** Resolves the {@code path} of a {@code nested} query. Returns null if no document has objects there, as far as a search can tell. */
    public @Nullable NestedMapping resolveNested(String path) {
        checkNameLength(path);
        nameCheck.accept(path);
        if (mappingsByPath.get(path) instanceof ObjectMapping object && object.dynamic() == Dynamic.NESTED) {
            if (object.nested() == null) {
                throw createQueryError(
                        "the [nested] object [" + path + "] is not indexed, because an earlier release began"
                                + " this generation; once every node is upgraded, rebuild it: POST /{index}/_rebuild");
            }
            return object.nested();
        }
        NestedMapping enclosing = findEnclosingNested(path);
        if (enclosing != null) {
            enclosing.checkIndexed(path);
        }
        if (mappingsByPath.get(path) instanceof ObjectMapping) {
            throw createQueryError("[nested] object under path [" + path + "] is not of nested type");
        }
        if (findDynamic(path) == Dynamic.TRUE) {
            throw createQueryError("path [" + path + "] is not in the mapping, so it is not indexed, although a dynamic"
                    + " template could add it as [nested]; add it with PUT /{index}/_mapping or a rebuild");
        }
        return null;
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
        if (scope != null) {
            return scope.resolveField(path);
        }
        if (mapping != null) {
            root.skippedCopies().checkField(path);
            return mapping instanceof FieldMapping field ? field : null;
        }
        ObjectMapping parent = root.object().findEnclosingObject(path);
        if (parent.dynamic() == Dynamic.NESTED) {
            throw createQueryError("field [" + path + "] is in the [nested] object [" + parent.name() + "], "
                    + (parent.nested() == null
                            ? "which is not indexed until a rebuild"
                            : "so only a [nested] query can read it"));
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
        if (scope != null) {
            scope.checkPattern(pattern);
            return;
        }
        root.skippedCopies().checkPattern(pattern);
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
                && (hasDynamic(root.object().findEnclosingObject(prefix + "*"), dynamic)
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

    @Nullable
    DynamicTemplates findCopyingTemplates() {
        return root.copyingTemplates();
    }

    /** Returns whether no object above {@code path} has {@code enabled: false}. */
    public boolean readsPath(String path) {
        for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
            if (mappingsByPath.get(path.substring(0, end)) instanceof ObjectMapping object
                    && !object.enabled()
                    && object.nested() == null) {
                return false;
            }
        }
        return root.object().enabled();
    }

    /** Returns the treatment of a value at {@code path}, or null if that is mapped or is below a field. */
    @Nullable
    Dynamic findDynamic(String path) {
        return findDynamic(path, false);
    }

    /** Returns whether {@code path} is unmapped, and a dynamic template that matches it would copy its values. */
    boolean appliesTemplates(String path) {
        Dynamic dynamic = findDynamic(path, root.copiesNestedValues());
        return dynamic == Dynamic.TRUE || dynamic == Dynamic.NESTED;
    }

    /** Returns whether a document with a value at the unmapped {@code path} is rejected. */
    boolean forbidsPath(String path) {
        Dynamic dynamic = findDynamic(path, true);
        return dynamic == Dynamic.STRICT || dynamic == Dynamic.NESTED_STRICT;
    }

    private @Nullable Dynamic findDynamic(String path, boolean entersNested) {
        Mapping mapping = root.object();
        for (String name : path.split("\\.", -1)) {
            if (!(mapping instanceof ObjectMapping parent)) {
                return null;
            }
            ObjectMapping object =
                    entersNested && parent.nested() != null ? parent.nested().getContent() : parent;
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

    /** Returns the path of every object and field, also within {@code nested} objects. */
    List<String> listMappedPaths() {
        return Stream.concat(
                        mappingsByPath.keySet().stream(),
                        nestedMappings.stream().flatMap(NestedMapping::streamPaths))
                .distinct()
                .toList();
    }

    /** Returns the empty prefix, and the path of each mapping that takes JSON objects, followed by a dot. */
    List<String> listObjectPrefixes() {
        return Stream.concat(
                        Stream.of(""),
                        listMappedPaths().stream()
                                .filter(path -> findField(path) == null || findField(path) instanceof GeoPointMapping)
                                .map(path -> path + "."))
                .toList();
    }

    static ApiException createQueryError(String reason) {
        return new ApiException(400, "query_shard_exception", reason);
    }

    /** Returns the patterns of the mapping's {@code _source.includes}. They restrict responses; the stored source is whole. */
    public List<String> getSourceIncludes() {
        return root.sourceIncludes();
    }

    public List<String> getSourceExcludes() {
        return root.sourceExcludes();
    }

    HiddenPaths getHiddenPaths() {
        return hiddenPaths;
    }

    public boolean hidesFields() {
        return !root.sourceIncludes().isEmpty() || !root.sourceExcludes().isEmpty();
    }

    /** Delegates to the index analyzer of each text field, and to the normalizer of each keyword field. */
    private final class FieldAnalyzer extends DelegatingAnalyzerWrapper {
        FieldAnalyzer() {
            super(PER_FIELD_REUSE_STRATEGY);
        }

        @Override
        protected Analyzer getWrappedAnalyzer(String fieldName) {
            Analyzer fieldAnalyzer = switch (findField(fieldName)) {
                case TextMapping text -> text.getIndexAnalyzer();
                case KeywordMapping keyword -> keyword.findNormalizer();
                case null, default -> null;
            };
            return fieldAnalyzer == null ? analyzers.getKeywordAnalyzer() : fieldAnalyzer;
        }

        @Override
        public int getPositionIncrementGap(String fieldName) {
            return findField(fieldName) instanceof TextMapping text ? text.getPositionGap() : 0;
        }
    }
}

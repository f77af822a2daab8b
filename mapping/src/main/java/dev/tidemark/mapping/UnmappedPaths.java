package dev.tidemark.mapping;

import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BytesRef;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Finds the fields of a source that OpenSearch would add to a mapping that omits {@code dynamic}. A path ends at its first unmapped name. */
public final class UnmappedPaths {
    /** The first indexing version whose documents have a term for each path. */
    public static final int MIN_INDEXING_VERSION = 3;

    /** Replaces the paths beyond the limits, and stands for any path. */
    public static final String ANY_PATH = "*";

    public static final int MAX_PATH_LENGTH = 1024;
    private static final int MAX_PATH_COUNT = 1000;

    /** No mapped field's name starts with it. */
    private static final String TERM_PREFIX = ".";

    private final JsonParser parser;
    private final Set<String> paths = new TreeSet<>();

    private UnmappedPaths(JsonParser parser) {
        this.parser = parser;
    }

    static Set<String> listPaths(ObjectMapping root, BytesRef source) {
        try (JsonParser parser =
                SourceParser.INDEXING_MAPPER.createParser(source.bytes, source.offset, source.length)) {
            UnmappedPaths finder = new UnmappedPaths(parser);
            parser.nextToken();
            finder.visitValue(root);
            return finder.paths;
        }
    }

    static IndexableField createField(String path) {
        return new StringField(FieldMapping.FIELD_NAMES_FIELD, createTerm(path).bytes(), Field.Store.NO);
    }

    public static Term createTerm(String path) {
        return new Term(FieldMapping.FIELD_NAMES_FIELD, TERM_PREFIX + path);
    }

    public static String decodePath(BytesRef term) {
        return term.utf8ToString().substring(TERM_PREFIX.length());
    }

    private void visitValue(ObjectMapping object) {
        if (!object.enabled()) {
            parser.skipChildren();
        } else if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                visitValue(object);
            }
        } else if (parser.currentToken() == JsonToken.START_OBJECT) {
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                visitProperty(object, name);
            }
        }
    }

    private void visitProperty(ObjectMapping object, String name) {
        int dotIndex = name.indexOf('.');
        String firstName = dotIndex < 0 ? name : name.substring(0, dotIndex);
        Mapping mapping = object.properties().get(firstName);
        if (mapping instanceof ObjectMapping child && child.enabled()) {
            if (dotIndex < 0) {
                visitValue(child);
            } else {
                visitProperty(child, name.substring(dotIndex + 1));
            }
        } else if (mapping != null || object.dynamic() != Dynamic.UNSPECIFIED) {
            parser.skipChildren();
        } else if (skipValue()) {
            addPath(object.name().isEmpty() ? firstName : object.name() + "." + firstName);
        }
    }

    /** Returns whether the value has a scalar other than null. */
    private boolean skipValue() {
        boolean hasScalar = false;
        int depth = 0;
        for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
            hasScalar |= token.isScalarValue() && token != JsonToken.VALUE_NULL;
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (depth == 0) {
                return hasScalar;
            }
        }
    }

    private void addPath(String path) {
        if (!paths.contains(path)) {
            paths.add(paths.size() < MAX_PATH_COUNT && path.length() <= MAX_PATH_LENGTH ? path : ANY_PATH);
        }
    }
}

package dev.tidemark.home.write;

import dev.tidemark.mapping.GeoPointMapping;
import dev.tidemark.mapping.Mapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.SourceMappings;
import java.util.List;

/** A path in a source, and what the generations in use map it as. Immutable. */
final class MappedPath {
    enum Kind {
        /** Includes every path below a disabled object. */
        UNMAPPED,
        MAPPED,
        /** At least one generation maps the path as a geo point. */
        GEO_POINT
    }

    static final MappedPath UNMAPPED = new MappedPath(List.of(), "", Kind.UNMAPPED);

    private final List<SourceMappings> generations;
    private final String childPrefix;
    private final Kind kind;

    private MappedPath(List<SourceMappings> generations, String childPrefix, Kind kind) {
        this.generations = generations;
        this.childPrefix = childPrefix;
        this.kind = kind;
    }

    static MappedPath createRoot(List<Schema> schemas) {
        return new MappedPath(schemas.stream().map(SourceMappings::new).toList(), "", Kind.MAPPED);
    }

    List<SourceMappings> getGenerations() {
        return generations;
    }

    Kind getKind() {
        return kind;
    }

    /** Returns the dotted name of a mapped path below the root. */
    String getName() {
        return childPrefix.substring(0, childPrefix.length() - 1);
    }

    /** Returns whether any generation maps this path, which is below the root, as {@code nested}. */
    boolean isNested() {
        return generations.stream().anyMatch(generation -> generation.isNested(getName()));
    }

    /** Returns the path of the member {@code name}, which may be dotted. */
    MappedPath resolveChild(String name) {
        String path = childPrefix + name;
        Kind childKind = Kind.UNMAPPED;
        for (SourceMappings generation : generations) {
            Mapping mapping = generation.findMapping(path);
            if (mapping != null && childKind != Kind.GEO_POINT) {
                childKind = mapping instanceof GeoPointMapping ? Kind.GEO_POINT : Kind.MAPPED;
            }
        }
        return childKind == Kind.UNMAPPED ? UNMAPPED : new MappedPath(generations, path + ".", childKind);
    }
}

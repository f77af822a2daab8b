package dev.tidemark.mapping;

/** A field of a document that only the {@link DynamicTemplates} apply to. */
record UnmappedField(String name) implements Mapping {
    @Override
    public String getName() {
        return name;
    }
}

package dev.tidemark.core.mapping;

import java.util.function.Consumer;
import org.apache.lucene.index.IndexableField;

/** Measures the fields of a source and indexes nothing, so the terms of their texts need no check. */
interface FieldCounter extends Consumer<IndexableField> {}

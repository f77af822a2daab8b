package dev.tidemark.mapping;

import java.util.function.Consumer;
import org.apache.lucene.index.IndexableField;

/** Receives the fields of a source without a check of the terms of their texts, which would analyze each. */
interface FieldCounter extends Consumer<IndexableField> {}

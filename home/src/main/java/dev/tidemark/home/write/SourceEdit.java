package dev.tidemark.home.write;

/** What an update does to a source. */
sealed interface SourceEdit permits SourceEdit.PartialDocument, UpdateScript {
    /** Returns the edited source, which is not validated yet, or throws status 400. */
    SourceMerger.Merged applyTo(byte[] source, IndexRules index);

    /** Returns a JSON object with the values that the request supplies, and with none that depends on the stored source. */
    byte[] buildSuppliedValues();

    /** The {@code doc} of an update. */
    record PartialDocument(byte[] patch) implements SourceEdit {
        @Override
        public SourceMerger.Merged applyTo(byte[] source, IndexRules index) {
            return index.mergeSource(source, patch);
        }

        @Override
        public byte[] buildSuppliedValues() {
            return patch;
        }
    }
}

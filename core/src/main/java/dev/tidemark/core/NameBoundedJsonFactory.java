package dev.tidemark.core;

import java.io.InputStream;
import java.io.Reader;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;

/**
 * A factory for clients' JSON, with strings of any length. Jackson keeps thousands of property names per factory, whatever their
 * length, and copies them in each parser that meets a new one. This factory discards them after a megabyte. Thread-safe.
 */
public final class NameBoundedJsonFactory extends JsonFactory {
    private static final long serialVersionUID = 1;
    private static final long MAX_NAME_BYTES = 1 << 20;

    /** Jackson's limit on the count bounds the names up to this length. */
    private static final int MAX_UNCOUNTED_NAME_BYTES = 64;

    private final NameCounter counter;
    private volatile SymbolOwner symbolOwner;

    public NameBoundedJsonFactory(JsonFactoryBuilder builder) {
        super(builder.streamReadConstraints(new NameCounter()));
        counter = (NameCounter) streamReadConstraints();
        symbolOwner = new SymbolOwner(this);
    }

    private SymbolOwner getSymbolOwner() {
        if (counter.byteCount.get() > MAX_NAME_BYTES) {
            counter.byteCount.set(0);
            symbolOwner = new SymbolOwner(this);
        }
        return symbolOwner;
    }

    @Override
    protected JsonParser _createParser(ObjectReadContext context, IOContext io, byte[] bytes, int offset, int length) {
        return getSymbolOwner()._createParser(context, io, bytes, offset, length);
    }

    @Override
    protected JsonParser _createParser(
            ObjectReadContext context, IOContext io, char[] text, int offset, int length, boolean recyclable) {
        return getSymbolOwner()._createParser(context, io, text, offset, length, recyclable);
    }

    @Override
    protected JsonParser _createParser(ObjectReadContext context, IOContext io, InputStream input) {
        return getSymbolOwner()._createParser(context, io, input);
    }

    @Override
    protected JsonParser _createParser(ObjectReadContext context, IOContext io, Reader input) {
        return getSymbolOwner()._createParser(context, io, input);
    }

    /** A parser validates the length of a name before it adds it to its symbol table. */
    private static final class NameCounter extends StreamReadConstraints {
        private static final long serialVersionUID = 1;

        private final AtomicLong byteCount = new AtomicLong();

        NameCounter() {
            super(
                    DEFAULT_MAX_DEPTH,
                    DEFAULT_MAX_DOC_LEN,
                    DEFAULT_MAX_TOKEN_COUNT,
                    DEFAULT_MAX_NUM_LEN,
                    Integer.MAX_VALUE,
                    DEFAULT_MAX_NAME_LEN);
        }

        @Override
        public void validateNameLength(int length) {
            super.validateNameLength(length);
            if (length > MAX_UNCOUNTED_NAME_BYTES) {
                byteCount.addAndGet(length);
            }
        }
    }

    /** A copy of a factory with empty symbol tables. Its overrides only give this package access. */
    private static final class SymbolOwner extends JsonFactory {
        private static final long serialVersionUID = 1;

        SymbolOwner(JsonFactory original) {
            super(original);
        }

        @Override
        protected JsonParser _createParser(
                ObjectReadContext context, IOContext io, byte[] bytes, int offset, int length) {
            return super._createParser(context, io, bytes, offset, length);
        }

        @Override
        protected JsonParser _createParser(
                ObjectReadContext context, IOContext io, char[] text, int offset, int length, boolean recyclable) {
            return super._createParser(context, io, text, offset, length, recyclable);
        }

        @Override
        protected JsonParser _createParser(ObjectReadContext context, IOContext io, InputStream input) {
            return super._createParser(context, io, input);
        }

        @Override
        protected JsonParser _createParser(ObjectReadContext context, IOContext io, Reader input) {
            return super._createParser(context, io, input);
        }
    }
}

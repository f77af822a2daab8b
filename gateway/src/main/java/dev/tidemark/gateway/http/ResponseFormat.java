package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.query.ReservingOutput;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.filter.FilteringGeneratorDelegate;
import tools.jackson.core.filter.TokenFilter;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/** How the client asked for the response body: filtered, indented, compressed. */
record ResponseFormat(List<PathFilter> filters, boolean pretty, boolean gzip) {
    static final ResponseFormat PLAIN = new ResponseFormat(List.of(), false, false);

    private static final int TOKENS_PER_CHECK = 512;
    private static final int MIN_GZIP_BYTES = 1024;
    private static final long MAX_INDENTATION_BYTES = 64 << 20;
    private static final ObjectReader READER =
            Json.MAPPER.reader().without(StreamReadFeature.STRICT_DUPLICATE_DETECTION);
    private static final Pattern ACCEPTS_GZIP = Pattern.compile("(?i)\\bgzip\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");

    static ResponseFormat parse(HttpRequest head, Map<String, String> parameters) {
        String filterPath = parameters.get("filter_path");
        String encodings = head.headers().get(HttpHeaderNames.ACCEPT_ENCODING);
        return new ResponseFormat(
                filterPath == null ? List.of() : PathFilter.parseFilters(filterPath),
                RestRequest.parseValue("pretty", parameters.getOrDefault("pretty", "false"), RestRequest::parseBoolean),
                encodings != null && ACCEPTS_GZIP.matcher(encodings).find());
    }

    boolean changesBody(RestResponse response) {
        return pretty || !filters.isEmpty() || (gzip && response.body().length >= MIN_GZIP_BYTES);
    }

    /** {@code memoryReserver} receives the bytes of heap that formatting is about to use, and may throw. So may {@code cancellationCheck}. */
    RestResponse formatResponse(RestResponse response, LongConsumer memoryReserver, Runnable cancellationCheck) {
        LongConsumer onWrite = byteCount -> memoryReserver.accept(byteCount * ReservingOutput.HEAP_BYTES_PER_BYTE);
        byte[] body = response.body();
        if (response.contentType().equals(RestResponse.JSON_TYPE)) {
            // Errors are not filtered, so that a filter for the expected result cannot hide them.
            for (PathFilter filter : response.status() < 400 ? filters : List.<PathFilter>of()) {
                body = copyJson(body, Json.MAPPER.writer(), filter, cancellationCheck, onWrite)
                        .toByteArray();
                body = body.length == 0 ? new byte[] {'{', '}'} : body;
            }
            if (pretty) {
                body = indentBody(body, onWrite);
            }
        }
        return gzip && body.length >= MIN_GZIP_BYTES
                ? response.withBody(compressBody(body, onWrite)).withHeader("Content-Encoding", "gzip")
                : response.withBody(body);
    }

    /** Indentation grows with the nesting depth, so it can be a thousand times the size of {@code body}. */
    private static byte[] indentBody(byte[] body, LongConsumer onWrite) {
        AtomicLong addedByteCount = new AtomicLong(-body.length);
        ReservingOutput output =
                copyJson(body, Json.MAPPER.writerWithDefaultPrettyPrinter(), null, () -> {}, byteCount -> {
                    if (addedByteCount.addAndGet(byteCount) > MAX_INDENTATION_BYTES) {
                        throw ApiException.illegalArgument(
                                "[pretty] adds more than " + MAX_INDENTATION_BYTES + " bytes to the response; omit it");
                    }
                    onWrite.accept(byteCount);
                });
        output.write('\n');
        return output.toByteArray();
    }

    private static ReservingOutput copyJson(
            byte[] json,
            ObjectWriter writer,
            @Nullable PathFilter filter,
            Runnable cancellationCheck,
            LongConsumer onWrite) {
        ReservingOutput output = new ReservingOutput(onWrite);
        try (JsonParser parser = READER.createParser(json);
                JsonGenerator unfiltered = writer.createGenerator(output)) {
            JsonGenerator generator = filter == null
                    ? unfiltered
                    : new FilteringGeneratorDelegate(
                            unfiltered, filter, TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH, true);
            int tokenCount = 0;
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (++tokenCount % TOKENS_PER_CHECK == 0) {
                    cancellationCheck.run();
                }
                if (token.isNumeric()) {
                    // As text, so that the numbers of a source keep their precision and notation.
                    generator.writeNumber(parser.getString());
                } else if (token == JsonToken.VALUE_STRING) {
                    generator.writeString(parser.getString());
                } else {
                    generator.copyCurrentEvent(parser);
                }
            }
        }
        return output;
    }

    private static byte[] compressBody(byte[] body, LongConsumer onWrite) {
        ReservingOutput output = new ReservingOutput(onWrite);
        try (GZIPOutputStream gzipOutput = new GZIPOutputStream(output, 8192) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        }) {
            gzipOutput.write(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }
}

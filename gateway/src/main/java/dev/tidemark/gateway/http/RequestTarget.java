package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** The percent-decoded path segments and query of a request URI. {@code parameters} has the last value of each name in {@code queryPairs}. */
record RequestTarget(
        String path,
        List<String> segments,
        Map<String, String> parameters,
        List<Map.Entry<String, String>> queryPairs) {

    /** Splits before it decodes, so that a document id may contain {@code %2F}. */
    static RequestTarget parse(String uri) {
        int queryStart = uri.indexOf('?');
        String path = queryStart < 0 ? uri : uri.substring(0, queryStart);
        List<String> segments = new ArrayList<>(4);
        for (int start = path.startsWith("/") ? 1 : 0; start < path.length(); ) {
            int end = findEnd(path, '/', start);
            segments.add(decodeComponent(path.substring(start, end)));
            start = end + 1;
        }
        if (queryStart < 0) {
            return new RequestTarget(path, segments, Map.of(), List.of());
        }
        List<Map.Entry<String, String>> queryPairs = parseQuery(uri.substring(queryStart + 1));
        Map<String, String> lastValues = new HashMap<>();
        queryPairs.forEach(pair -> lastValues.put(pair.getKey(), pair.getValue()));
        return new RequestTarget(path, segments, lastValues, queryPairs);
    }

    private static List<Map.Entry<String, String>> parseQuery(String query) {
        List<Map.Entry<String, String>> parameters = new ArrayList<>();
        for (int start = 0; start < query.length(); ) {
            int end = findEnd(query, '&', start);
            String pair = query.substring(start, end).replace('+', ' ');
            int nameEnd = findEnd(pair, '=', 0);
            if (!pair.isEmpty()) {
                String value = pair.substring(Math.min(nameEnd + 1, pair.length()));
                parameters.add(Map.entry(decodeComponent(pair.substring(0, nameEnd)), decodeComponent(value)));
            }
            start = end + 1;
        }
        return parameters;
    }

    private static int findEnd(String text, char separator, int start) {
        int end = text.indexOf(separator, start);
        return end < 0 ? text.length() : end;
    }

    /** Each char of {@code text} is one byte of the request line. Invalid UTF-8 would alias distinct ids. */
    private static String decodeComponent(String text) {
        int plainLength = 0;
        while (plainLength < text.length() && text.charAt(plainLength) != '%' && text.charAt(plainLength) < 0x80) {
            plainLength++;
        }
        if (plainLength == text.length()) {
            return text;
        }
        try {
            ByteBuffer bytes = ByteBuffer.allocate(text.length());
            for (int i = 0; i < text.length(); ) {
                boolean escaped = text.charAt(i) == '%';
                bytes.put((byte) (escaped ? HexFormat.fromHexDigits(text, i + 1, i + 3) : text.charAt(i)));
                i += escaped ? 3 : 1;
            }
            return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw ApiException.illegalArgument("URI component [" + text + "] is not percent-encoded UTF-8");
        }
    }
}

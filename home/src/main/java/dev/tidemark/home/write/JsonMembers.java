package dev.tidemark.home.write;

import dev.tidemark.core.JsonStrings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.util.ByteArrayBuilder;

/** Splits an object in UTF-8 JSON, which must already have been checked as well-formed, without parsing its values. */
final class JsonMembers {
    /** One member: its quoted name starts at {@code start}, and its value ends before {@code end}. */
    record Member(byte[] json, String name, int start, int valueStart, int end) {
        boolean isObject() {
            return json[valueStart] == '{';
        }

        boolean isArray() {
            return json[valueStart] == '[';
        }

        boolean isNull() {
            return json[valueStart] == 'n';
        }

        boolean isNumber() {
            return json[valueStart] == '-' || Character.isDigit(json[valueStart]);
        }

        boolean isString() {
            return json[valueStart] == '"';
        }

        /** Returns the members of an object, the elements of an array, or nothing for a scalar. */
        List<Member> listChildren() {
            if (isObject()) {
                return splitObject(json, valueStart);
            }
            return isArray() ? splitArray(json, valueStart) : List.of();
        }

        String decodeString() {
            return JsonStrings.decodeString(json, valueStart, end);
        }

        /** Writes the name and the colon, after a comma if {@code output} has grown beyond {@code emptySize}. */
        void writeName(ByteArrayBuilder output, int emptySize) {
            if (output.size() > emptySize) {
                output.write(',');
            }
            output.write(json, start, valueStart - start);
        }

        void writeValue(ByteArrayBuilder output) {
            output.write(json, valueStart, end - valueStart);
        }

        byte[] copyValue() {
            return Arrays.copyOfRange(json, valueStart, end);
        }
    }

    private JsonMembers() {}

    /** Returns the members of the object that starts at {@code offset}, after any whitespace. */
    static List<Member> splitObject(byte[] json, int offset) {
        List<Member> members = new ArrayList<>();
        int position = skipWhitespace(json, skipWhitespace(json, offset) + 1);
        while (json[position] == '"') {
            int nameEnd = JsonStrings.skipString(json, position);
            int valueStart = skipWhitespace(json, skipWhitespace(json, nameEnd) + 1);
            int end = skipValue(json, valueStart);
            members.add(new Member(json, JsonStrings.decodeString(json, position, nameEnd), position, valueStart, end));
            position = skipSeparator(json, end);
        }
        return members;
    }

    static @Nullable Member findMember(byte[] json, int offset, String name) {
        for (Member member : splitObject(json, offset)) {
            if (member.name().equals(name)) {
                return member;
            }
        }
        return null;
    }

    /** Returns the result of {@link #splitObject} by name, in order, as a mutable map. */
    static Map<String, Member> indexObject(byte[] json, int offset) {
        Map<String, Member> members = new LinkedHashMap<>();
        splitObject(json, offset).forEach(member -> members.put(member.name(), member));
        return members;
    }

    /** Returns the elements of the array that starts at {@code offset}, as members without a name. */
    static List<Member> splitArray(byte[] json, int offset) {
        List<Member> elements = new ArrayList<>();
        int position = skipWhitespace(json, offset + 1);
        while (json[position] != ']') {
            int end = skipValue(json, position);
            elements.add(new Member(json, "", position, position, end));
            position = skipSeparator(json, end);
        }
        return elements;
    }

    /** Returns the whole of {@code json} as a member without a name. */
    static Member wrapRoot(byte[] json) {
        int start = skipWhitespace(json, 0);
        return new Member(json, "", start, start, json.length);
    }

    /** Takes any input. Jackson alone would also accept a byte order mark, UTF-16 and UTF-32. */
    static boolean startsWithObject(byte[] json) {
        int start = skipWhitespace(json, 0);
        return start + 1 < json.length && json[start] == '{' && json[start + 1] != 0;
    }

    /** Returns {@code json} without the white space outside its strings. */
    static byte[] removeWhitespace(byte[] json) {
        ByteArrayBuilder output = new ByteArrayBuilder(json.length);
        for (int start = skipWhitespace(json, 0); start < json.length; ) {
            int end = json[start] == '"' ? JsonStrings.skipString(json, start) : start + 1;
            output.write(json, start, end - start);
            start = skipWhitespace(json, end);
        }
        return output.toByteArray();
    }

    private static int skipSeparator(byte[] json, int offset) {
        int position = skipWhitespace(json, offset);
        return json[position] == ',' ? skipWhitespace(json, position + 1) : position;
    }

    static int skipWhitespace(byte[] json, int offset) {
        int position = offset;
        while (position < json.length && isWhitespace(json[position])) {
            position++;
        }
        return position;
    }

    private static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\n' || value == '\r' || value == '\t';
    }

    private static int skipValue(byte[] json, int start) {
        int position = start;
        int depth = 0;
        while (true) {
            byte value = json[position];
            if (depth == 0 && (value == ',' || value == '}' || value == ']' || isWhitespace(value))) {
                return position;
            }
            if (value == '{' || value == '[') {
                depth++;
            } else if (value == '}' || value == ']') {
                depth--;
            }
            position = value == '"' ? JsonStrings.skipString(json, position) : position + 1;
        }
    }
}

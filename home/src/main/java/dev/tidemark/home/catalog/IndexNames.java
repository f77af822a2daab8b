package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** The rules for the name of a new index, as in OpenSearch. */
final class IndexNames {
    private static final int MAX_NAME_BYTES = 255;
    private static final String FORBIDDEN_CHARACTERS = " \"*\\<|,>/?#:";

    private IndexNames() {}

    static void checkName(String name) {
        int byteCount = name.getBytes(StandardCharsets.UTF_8).length;
        checkNameRule(name, !name.isEmpty(), "must not be empty");
        checkNameRule(
                name,
                byteCount <= MAX_NAME_BYTES,
                "index name is too long, (" + byteCount + " > " + MAX_NAME_BYTES + ")");
        checkNameRule(
                name,
                name.chars().allMatch(character -> FORBIDDEN_CHARACTERS.indexOf(character) < 0),
                "must not contain the following characters [" + FORBIDDEN_CHARACTERS + "]");
        checkNameRule(name, name.chars().noneMatch(Character::isISOControl), "must not contain control characters");
        checkNameRule(name, "_-+".indexOf(name.charAt(0)) < 0, "must not start with '_', '-', or '+'");
        checkNameRule(name, !name.equals(".") && !name.equals(".."), "must not be '.' or '..'");
        checkNameRule(name, name.toLowerCase(Locale.ROOT).equals(name), "must be lowercase");
    }

    private static void checkNameRule(String name, boolean valid, String reason) {
        if (!valid) {
            throw new ApiException(400, "invalid_index_name_exception", "Invalid index name [" + name + "], " + reason);
        }
    }
}

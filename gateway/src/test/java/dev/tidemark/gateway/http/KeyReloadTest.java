package dev.tidemark.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.ApiException;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.access.ApiKeys;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyReloadTest {
    @Test
    void keepsTheKeysWhileACopyHasTruncatedTheirFile(@TempDir Path directory) throws IOException {
        Path keyFile =
                Files.writeString(directory.resolve("api-keys.txt"), ApiKeys.formatLine("shop", Access.READ, "key"));
        AccessControl accessControl = new AccessControl(keyFile);
        HttpRequest request = createRequest();

        Files.writeString(keyFile, "");
        accessControl.reloadKeys();
        assertThat(accessControl.authenticateRequest(request)).isEqualTo(Access.READ);

        Files.writeString(keyFile, "# no keys\n");
        accessControl.reloadKeys();
        accessControl.reloadKeys();
        assertThatThrownBy(() -> accessControl.authenticateRequest(request))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(401));
    }

    @Test
    void keepsTheKeysWhileACopyPausesAtTheEndOfALine(@TempDir Path directory) throws IOException {
        Path keyFile = directory.resolve("api-keys.txt");
        String text = ApiKeys.formatFile(
                "", ApiKeys.formatLine("feed", Access.WRITE, "other") + ApiKeys.formatLine("shop", Access.READ, "key"));
        AccessControl accessControl = new AccessControl(Files.writeString(keyFile, text));

        try (Writer copy = Files.newBufferedWriter(keyFile)) {
            for (String line : text.lines().toList()) {
                copy.write(line + "\n");
                copy.flush();
                accessControl.reloadKeys();

                assertThat(accessControl.authenticateRequest(createRequest())).isEqualTo(Access.READ);
            }
        }
        Files.writeString(keyFile, text.replaceFirst("shop .*\n", ""));
        accessControl.reloadKeys();
        assertThatThrownBy(() -> accessControl.authenticateRequest(createRequest()))
                .hasMessageContaining("unknown API key");
    }

    @Test
    void appliesAFileWithoutCommentLinesOnceTwoReloadsAgree(@TempDir Path directory) throws IOException {
        String firstLine = ApiKeys.formatLine("feed", Access.WRITE, "other");
        String text = firstLine + ApiKeys.formatLine("shop", Access.READ, "key");
        Path keyFile = Files.writeString(directory.resolve("api-keys.txt"), text);
        AccessControl accessControl = new AccessControl(keyFile);

        for (String content : List.of(firstLine, text, firstLine)) {
            Files.writeString(keyFile, content);
            accessControl.reloadKeys();
            assertThat(accessControl.authenticateRequest(createRequest())).isEqualTo(Access.READ);
        }
        accessControl.reloadKeys();

        assertThatThrownBy(() -> accessControl.authenticateRequest(createRequest()))
                .hasMessageContaining("unknown API key");
    }

    /** An expected failure: a copy that pauses for two reloads revokes the keys of the missing lines. Once it passes, keep only the inner assertion. */
    @Test
    void keepsTheKeysWhileACopyOfAFileWithoutCommentLinesPauses(@TempDir Path directory) throws IOException {
        String firstLine = ApiKeys.formatLine("feed", Access.WRITE, "other");
        Path keyFile = Files.writeString(
                directory.resolve("api-keys.txt"), firstLine + ApiKeys.formatLine("shop", Access.READ, "key"));
        AccessControl accessControl = new AccessControl(keyFile);
        assertThat(accessControl.authenticateRequest(createRequest())).isEqualTo(Access.READ);

        try (Writer copy = Files.newBufferedWriter(keyFile)) {
            copy.write(firstLine);
            copy.flush();
            accessControl.reloadKeys();
            accessControl.reloadKeys();
            Throwable refusal = catchThrowable(() -> accessControl.authenticateRequest(createRequest()));

            assertThatThrownBy(() -> assertThat(refusal).isNull()).hasMessageContaining("unknown API key");
        }
    }

    @Test
    void appliesAFileThatStaysTruncated(@TempDir Path directory) throws IOException {
        Path keyFile = directory.resolve("api-keys.txt");
        String text = ApiKeys.formatFile("", ApiKeys.formatLine("shop", Access.READ, "key"));
        AccessControl accessControl = new AccessControl(Files.writeString(keyFile, text));

        Files.writeString(keyFile, text.substring(0, text.indexOf("shop")));
        for (int count = 0; count <= AccessControl.MAX_TRUNCATED_RELOAD_COUNT; count++) {
            accessControl.reloadKeys();
        }

        assertThatThrownBy(() -> accessControl.authenticateRequest(createRequest()))
                .hasMessageContaining("unknown API key");
    }

    private static HttpRequest createRequest() {
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer key");
        return request;
    }
}

package dev.tidemark.gateway;

import dev.tidemark.core.Json;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import tools.jackson.databind.JsonNode;

/** An HTTP connection on which a test controls every byte. */
public final class RawConnection implements AutoCloseable {
    /** A response; header names ignore case. */
    public record Response(int status, Map<String, String> headers, byte[] body) {
        public String getText() {
            return new String(body, StandardCharsets.UTF_8);
        }

        public JsonNode parseJson() {
            return Json.MAPPER.readTree(body);
        }
    }

    private final Socket socket;
    private final InputStream input;

    public RawConnection(int port) throws IOException {
        this(SocketFactory.getDefault(), port);
    }

    public RawConnection(SocketFactory sockets, int port) throws IOException {
        socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        input = new BufferedInputStream(socket.getInputStream());
    }

    public static String formatHead(String requestLine, long contentLength, String... headers) {
        return requestLine + " HTTP/1.1\r\nContent-Length: " + contentLength + "\r\n"
                + String.join(
                        "", Stream.of(headers).map(header -> header + "\r\n").toList()) + "\r\n";
    }

    public void sendText(String text) throws IOException {
        sendBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public void sendRequest(String requestLine, String body) throws IOException {
        int length = body.getBytes(StandardCharsets.UTF_8).length;
        sendText(formatHead(requestLine, length, "Content-Type: application/json") + body);
    }

    public Response execute(String requestLine, String body) throws IOException {
        sendRequest(requestLine, body);
        return readResponse(!requestLine.startsWith("HEAD"));
    }

    public Response readResponse() throws IOException {
        return readResponse(true);
    }

    private Response readResponse(boolean hasBody) throws IOException {
        int status = Integer.parseInt(readLine().substring(9, 12));
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            headers.merge(
                    line.substring(0, line.indexOf(':')),
                    line.substring(line.indexOf(':') + 2),
                    (first, second) -> first + ", " + second);
        }
        int length = hasBody ? Integer.parseInt(headers.getOrDefault("Content-Length", "0")) : 0;
        return new Response(status, headers, input.readNBytes(length));
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the server closed the connection");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }

    public boolean awaitEndOfStream() throws IOException {
        return input.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

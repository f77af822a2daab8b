package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A headless Chromium, controlled through the WebDriver protocol. Skips the test if Chromium is not installed. */
final class Browser implements AutoCloseable {
    private static final Pattern DRIVER_PORT = Pattern.compile("started successfully on port (\\d+)\\.");
    private static final String ELEMENT_ID_KEY = "element-6066-11e4-a52e-4f735466cecf";
    private static final String ENTER_KEY = "\ue007";

    private final RestClient client;
    private final Process driverProcess;
    private final RestTarget driver;
    private final String sessionPath;

    /** Keeps the profile and the driver's log in {@code directory}. */
    Browser(Path directory) throws IOException {
        String chromium = Programs.locateOrSkip("chromium");
        Path logFile = directory.resolve("chromedriver.log");
        driverProcess = new ProcessBuilder(Programs.locateOrSkip("chromedriver"), "--port=0")
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        client = new RestClient(1, Credentials.NONE);
        try {
            Matcher port = TestCluster.waitFor("the port in " + logFile)
                    .until(() -> DRIVER_PORT.matcher(Files.readString(logFile)), Matcher::find);
            driver = client.openTarget(URI.create("http://127.0.0.1:" + port.group(1)));
            Map<String, Object> capabilities = Map.of(
                    "acceptInsecureCerts", true,
                    "goog:loggingPrefs", Map.of("browser", "ALL"),
                    "goog:chromeOptions", Map.of("binary", chromium, "args", listArguments(directory)));
            sessionPath = "/session/"
                    + sendCommand("POST", "/session", Map.of("capabilities", Map.of("alwaysMatch", capabilities)))
                            .required("sessionId")
                            .asString();
        } catch (IOException | RuntimeException e) {
            stopProcesses();
            throw e;
        }
    }

    private static List<String> listArguments(Path directory) {
        List<String> arguments = new ArrayList<>(List.of(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1280,1100",
                "--user-data-dir=" + directory.resolve("profile").toAbsolutePath()));
        if (new UnixSystem().getUid() == 0) {
            // Chromium's sandbox does not start as root.
            arguments.add("--no-sandbox");
        }
        return arguments;
    }

    void openPage(String url) throws IOException {
        sendCommand("POST", sessionPath + "/url", Map.of("url", url));
    }

    JsonNode executeScript(String functionBody, Object... arguments) throws IOException {
        return sendCommand("POST", sessionPath + "/execute/sync", Map.of("script", functionBody, "args", arguments));
    }

    int countElements(String selector) throws IOException {
        return executeScript("return document.querySelectorAll(arguments[0]).length", selector)
                .asInt();
    }

    /** Waits until the text of the elements that match {@code selector} contains every expected part. */
    void waitForText(String selector, String... expectedParts) {
        String script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent).join('\\n')";
        TestCluster.waitFor("the text of " + selector)
                .untilAsserted(() ->
                        assertThat(executeScript(script, selector).asString()).contains(expectedParts));
    }

    /** Replaces the text of an input by typing, then presses Enter. */
    void submitText(String selector, String text) throws IOException {
        JsonNode element =
                sendCommand("POST", sessionPath + "/element", Map.of("using", "css selector", "value", selector));
        String elementPath =
                sessionPath + "/element/" + element.required(ELEMENT_ID_KEY).asString();
        sendCommand("POST", elementPath + "/clear", Map.of());
        sendCommand("POST", elementPath + "/value", Map.of("text", text + ENTER_KEY));
    }

    /** Returns the console messages other than failed requests: exceptions and policy violations. */
    List<String> listConsoleMessages() throws IOException {
        return sendCommand("POST", sessionPath + "/se/log", Map.of("type", "browser"))
                .valueStream()
                .filter(entry -> !entry.path("source").asString("").equals("network"))
                .map(entry -> entry.required("message").asString())
                .toList();
    }

    void saveScreenshot(Path file) throws IOException {
        Files.write(
                file,
                Base64.getDecoder()
                        .decode(sendCommand("GET", sessionPath + "/screenshot", "")
                                .asString()));
    }

    private JsonNode sendCommand(String method, String path, Object body) throws IOException {
        return driver.execute(RestRequest.create(method, path, body).withTimeout(TestCluster.TIMEOUT))
                .requireJson()
                .path("value");
    }

    private void stopProcesses() {
        client.close();
        driverProcess.descendants().forEach(ProcessHandle::destroyForcibly);
        driverProcess.destroyForcibly();
    }

    @Override
    public void close() throws IOException {
        try {
            sendCommand("DELETE", sessionPath, "");
        } finally {
            stopProcesses();
        }
    }
}

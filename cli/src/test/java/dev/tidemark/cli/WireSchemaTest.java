package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidemark.channel.uplink.RoutingHomeClient;
import dev.tidemark.gateway.GatewayRole;
import dev.tidemark.home.HomeRole;
import dev.tidemark.index.IndexRole;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Pins the names by which messages, their components and enum constants travel between nodes. New ones may be added. With
 * {@code -Dwire.schema.update=true}, it records the current schema as the released one.
 */
class WireSchemaTest {
    private static final Path RELEASED_SCHEMA = Path.of("src/test/resources/wire-schema.txt");
    private static final Pattern NODE_CLASS_FILE =
            Pattern.compile("(dev/tidemark/(?:transport|protocol|channel|home|index|gateway)/[\\w/$]+)\\.class");

    private final Set<String> schemaLines = new TreeSet<>();
    private final Set<Class<?>> visitedTypes = new HashSet<>();

    @Test
    void keepsEveryNameOfTheReleasedSchema() throws IOException, ClassNotFoundException {
        for (Class<?> module : List.of(
                Message.class,
                HomeClient.class,
                RoutingHomeClient.class,
                HomeRole.class,
                IndexRole.class,
                GatewayRole.class)) {
            Path location = Path.of(URI.create(
                    module.getProtectionDomain().getCodeSource().getLocation().toString()));
            if (Files.isDirectory(location)) {
                describeMessages(location);
            } else {
                try (FileSystem jar = FileSystems.newFileSystem(location)) {
                    describeMessages(jar.getPath("/"));
                }
            }
        }
        if (Boolean.getBoolean("wire.schema.update")) {
            Files.write(RELEASED_SCHEMA, schemaLines);
        }

        assertThat(Files.readAllLines(RELEASED_SCHEMA))
                .isNotEmpty()
                .filteredOn(line -> !schemaLines.contains(line))
                .as("names that nodes of the previous release send or expect; see docs/formats.md")
                .isEmpty();
    }

    private void describeMessages(Path root) throws IOException, ClassNotFoundException {
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.toList()) {
                Matcher matcher = NODE_CLASS_FILE.matcher(root.relativize(file).toString());
                if (matcher.matches()) {
                    describeMessage(Class.forName(
                            matcher.group(1).replace('/', '.'),
                            false,
                            getClass().getClassLoader()));
                }
            }
        }
    }

    private void describeMessage(Class<?> type) {
        if (type.isRecord() && Message.class.isAssignableFrom(type)) {
            schemaLines.add("message " + describeType(type));
        }
        if (type.isRecord()) {
            describeRequest(type, type);
        }
    }

    private void describeRequest(Class<?> type, Class<?> supertype) {
        for (Type parent : supertype.getGenericInterfaces()) {
            if (parent instanceof ParameterizedType request
                    && request.getRawType().equals(Request.class)) {
                schemaLines.add(
                        "request " + describeType(type) + " -> " + describeType(request.getActualTypeArguments()[0]));
            } else if (parent instanceof Class<?> parentInterface) {
                describeRequest(type, parentInterface);
            }
        }
    }

    /** Adds the lines of {@code type} and of the types in it, and returns its name. */
    private String describeType(Type type) {
        if (type instanceof ParameterizedType generic) {
            return describeType(generic.getRawType())
                    + Arrays.stream(generic.getActualTypeArguments())
                            .map(this::describeType)
                            .toList();
        }
        Class<?> rawType = (Class<?>) type;
        String name = rawType.getSimpleName();
        if (visitedTypes.add(rawType)) {
            if (rawType.isEnum()) {
                Arrays.stream(rawType.getEnumConstants())
                        .forEach(constant -> schemaLines.add(name + "." + ((Enum<?>) constant).name()));
            } else if (rawType.isSealed()) {
                Arrays.stream(rawType.getPermittedSubclasses()).forEach(this::describeType);
            } else if (rawType.isRecord()) {
                // A constant that is only sent, for the previous release.
                Arrays.stream(rawType.getDeclaredMethods())
                        .filter(method -> method.isAnnotationPresent(JsonProperty.class))
                        .forEach(method -> schemaLines.add(
                                name + "." + method.getName() + ": " + describeType(method.getGenericReturnType())));
                // A record with a @JsonValue method is sent as the result of that method.
                Class<?> wireType = Arrays.stream(rawType.getDeclaredMethods())
                        .filter(method -> method.isAnnotationPresent(JsonValue.class))
                        .<Class<?>>map(Method::getReturnType)
                        .filter(Class::isRecord)
                        .findAny()
                        .orElse(rawType);
                RecordComponent[] components = wireType.getRecordComponents();
                // An array-shaped record identifies its components by index.
                boolean isArray = wireType.isAnnotationPresent(JsonFormat.class);
                for (int i = 0; i < components.length; i++) {
                    if (components[i].getAccessor().isAnnotationPresent(JsonIgnore.class)) {
                        continue;
                    }
                    schemaLines.add(name + (isArray ? "[" + i + "]" : "") + "." + components[i].getName() + ": "
                            + describeType(components[i].getGenericType()));
                }
            }
        }
        return name;
    }
}

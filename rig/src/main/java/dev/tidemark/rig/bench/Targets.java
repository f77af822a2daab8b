package dev.tidemark.rig.bench;

import static dev.tidemark.rig.bench.BenchOptions.checkOption;

import dev.tidemark.rig.local.Endpoints;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The regions under test and their gateways. {@code farthest} has the longest round trip, or else is the last. */
record Targets(String home, String farthest, Map<String, List<URI>> gatewaysByRegion) {
    static final String FARTHEST = "farthest";

    static Targets resolveTargets(BenchOptions options) throws IOException {
        Path file = options.clusterDirectory != null
                ? options.clusterDirectory.resolve("endpoints.json")
                : options.endpointsFile;
        checkOption(
                (file == null) != options.urlsByRegion.isEmpty()
                        && (options.clusterDirectory == null || options.endpointsFile == null),
                "expected exactly one of --dir, --endpoints and --url");
        Map<String, List<URI>> gateways = new LinkedHashMap<>();
        if (file == null) {
            options.urlsByRegion.forEach((region, urls) -> gateways.put(
                    region, Stream.of(urls.split(",", -1)).map(URI::create).toList()));
            List<String> regions = List.copyOf(gateways.keySet());
            return new Targets(regions.getFirst(), regions.getLast(), gateways);
        }
        Endpoints endpoints = Endpoints.readFile(file);
        endpoints.regions().forEach((name, region) -> gateways.put(name, region.gateways()));
        checkOption(gateways.containsKey(endpoints.home()), file + " lists no gateways for its home region");
        return new Targets(endpoints.home(), findFarthestRegion(endpoints), gateways);
    }

    private static String findFarthestRegion(Endpoints endpoints) {
        return endpoints.regions().entrySet().stream()
                .reduce((first, second) ->
                        second.getValue().rttMs() >= first.getValue().rttMs() ? second : first)
                .orElseThrow()
                .getKey();
    }

    List<String> getRegions() {
        return List.copyOf(gatewaysByRegion.keySet());
    }

    List<URI> getGateways(String region) {
        return Objects.requireNonNull(gatewaysByRegion.get(region));
    }

    /** Resolves {@link #FARTHEST}, and rejects an unknown region. */
    String resolveRegion(String name) {
        String region = name.equals(FARTHEST) ? farthest : name;
        checkOption(
                gatewaysByRegion.containsKey(region), "unknown region [" + name + "]; expected one of " + getRegions());
        return region;
    }
}

package dev.tidemark.rig.simulation;

import dev.tidemark.core.record.Tick;
import java.util.HashMap;
import java.util.Map;

/** For each region, the newest read point that a response or an index node has received. */
final class PublishedPoints {
    private final Map<String, Tick> points = new HashMap<>();

    Tick getPoint(String region) {
        return points.getOrDefault(region, Tick.ZERO);
    }

    void setPoint(String region, Tick point) {
        points.put(region, point);
    }
}

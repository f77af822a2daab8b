package dev.tidemark.channel.readpoint;

import dev.tidemark.transport.Request;

/** Asks a log node or a relay whether it has recovered since it started. */
public record ReadinessProbe() implements Request<ReadinessProbe.Readiness> {
    /** The answer to a {@link ReadinessProbe}. */
    public record Readiness(boolean recovered) {}

    @Override
    public Class<Readiness> getResponseType() {
        return Readiness.class;
    }
}

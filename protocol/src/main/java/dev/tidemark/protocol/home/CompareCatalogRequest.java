package dev.tidemark.protocol.home;

import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.transport.Request;
import java.util.List;

/** Asks which changes of {@code transition} home's catalog lacks. Idempotent. */
public record CompareCatalogRequest(CatalogTransition transition) implements Request<CompareCatalogRequest.Result> {
    /** One sentence for each such change. */
    public record Result(List<String> differences) {}

    @Override
    public Class<Result> getResponseType() {
        return Result.class;
    }
}

package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.ShardInspectRequest;
import dev.tidemark.query.ReservingOutput;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.query.dsl.QueryParser;
import dev.tidemark.query.dsl.SearchTime;
import dev.tidemark.query.dsl.TermSuggester;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** Executes a {@link ShardInspectRequest}. */
final class ShardInspection {
    private ShardInspection() {}

    /** Returns a JSON array with one element for each shard. */
    static ShardInspectRequest.Result inspectShards(
            ShardInspectRequest request,
            List<ShardView> views,
            Function<ShardView, LiveSearcher> searchers,
            SearchLimits limits,
            SearchDeadline deadline,
            FetchBudget budget) {
        Schema schema = Schema.of(views.getFirst().getLayout());
        budget.reserveBody(request.body().length);
        JsonNode body = Json.MAPPER.readTree(request.body());
        String id = request.explainedId();
        Workspace.getCurrent().startSearch(deadline::throwIfExpired, budget::addWorkingBytes);
        ReservingOutput output = new ReservingOutput(budget::addBytes);
        try (JsonGenerator generator = Json.MAPPER.createGenerator(output).writeStartArray()) {
            for (ShardView view : views) {
                ShardReadException.readShard(view.getShard(), () -> {
                    LiveSearcher searcher = searchers.apply(view);
                    if (id == null) {
                        writeCandidates(TermSuggester.parseSuggesters(body, schema), searcher, deadline, generator);
                    } else {
                        QueryParser parser =
                                new QueryParser(schema, limits.maxNestingDepth(), new SearchTime(request.nowMillis()));
                        Query query = parser.parseQuery(body);
                        new UnmappedFieldCheck(List.of(view), request.hasPendingMappingFilter(), deadline)
                                .checkPatterns(schema, parser.getFieldPatterns());
                        explainScore(query, id, searcher, budget, generator);
                    }
                    return view;
                });
            }
            generator.writeEndArray();
        } catch (IllegalArgumentException | IndexSearcher.TooManyClauses e) {
            throw new ApiException(400, "query_shard_exception", "failed to execute query: " + e.getMessage(), e);
        } finally {
            Workspace.getCurrent().finishSearch();
        }
        return new ShardInspectRequest.Result(output.toByteArray());
    }

    private static void writeCandidates(
            List<TermSuggester> suggesters, LiveSearcher searcher, SearchDeadline deadline, JsonGenerator generator)
            throws IOException {
        generator.writeStartArray();
        for (TermSuggester suggester : suggesters) {
            suggester.writeCandidates(searcher, deadline::throwIfExpired, generator);
        }
        generator.writeEndArray();
    }

    /** Writes null if the document does not exist. */
    private static void explainScore(
            Query query, String id, LiveSearcher searcher, FetchBudget budget, JsonGenerator generator)
            throws IOException {
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            int docId = new StoredDocuments(leaf.reader()).findDocId(id);
            if (docId >= 0) {
                Query rewritten = searcher.rewrite(query);
                budget.addWorkingBytes(estimateDescriptionBytes(rewritten));
                Explanation explanation = searcher.explain(rewritten, leaf.docBase + docId);
                generator
                        .writeStartObject()
                        .writeBooleanProperty("matched", explanation.isMatch())
                        .writeName("explanation");
                writeExplanation(explanation, generator);
                generator.writeEndObject();
                return;
            }
        }
        generator.writeNull();
    }

    /** In Lucene's explanation, each level of boolean queries can quote all the clauses below it. */
    private static long estimateDescriptionBytes(Query query) {
        AtomicInteger maxDepth = new AtomicInteger(1);
        query.visit(createDepthVisitor(0, maxDepth));
        return (long) Character.BYTES * maxDepth.get() * query.toString().length();
    }

    private static QueryVisitor createDepthVisitor(int depth, AtomicInteger maxDepth) {
        maxDepth.accumulateAndGet(depth, Math::max);
        return new QueryVisitor() {
            @Override
            public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
                // A boolean query first asks for MUST, and asks that visitor for its other kinds of clauses.
                return parent instanceof BooleanQuery && occur == BooleanClause.Occur.MUST
                        ? createDepthVisitor(depth + 1, maxDepth)
                        : this;
            }
        };
    }

    private static void writeExplanation(Explanation explanation, JsonGenerator generator) {
        generator
                .writeStartObject()
                .writeNumberProperty("value", explanation.getValue().floatValue())
                .writeStringProperty("description", explanation.getDescription())
                .writeArrayPropertyStart("details");
        for (Explanation detail : explanation.getDetails()) {
            writeExplanation(detail, generator);
        }
        generator.writeEndArray().writeEndObject();
    }
}

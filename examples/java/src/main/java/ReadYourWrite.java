import java.io.IOException;
import java.net.URI;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.message.BasicHeader;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.TransportOptions;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import org.opensearch.client.transport.httpclient5.ResponseException;

/** Writes a listing through one region, and finds it in another. The arguments are the two gateway URLs. */
public class ReadYourWrite {
    private static final String INDEX = "java-example";
    private static final int MAX_ATTEMPT_COUNT = 30;

    public record Listing(String title, long price) {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 2) {
            throw new IllegalArgumentException("expected the arguments WRITE_URL READ_URL");
        }
        try (OpenSearchTransport writeTransport = createTransport(arguments[0]);
                OpenSearchTransport readTransport = createTransport(arguments[1])) {
            OpenSearchClient writer = new OpenSearchClient(writeTransport);
            if (!writer.indices().exists(exists -> exists.index(INDEX)).value()) {
                writer.indices().create(create -> create.index(INDEX).mappings(mappings -> mappings
                        .properties("title", field -> field.text(text -> text))
                        .properties("price", field -> field.long_(number -> number))));
            }
            Listing listing = new Listing("Oak table", 70);
            long seqNo = writer.index(write -> write.index(INDEX).id("1").document(listing)).seqNo();

            searchAtLeast(new OpenSearchClient(readTransport), seqNo).hits().hits()
                    .forEach(hit -> System.out.println("Found " + hit.source()));
        }
    }

    /** Searches a state that includes the write at {@code seqNo}. Each attempt waits for it in the region. */
    private static SearchResponse<Listing> searchAtLeast(OpenSearchClient client, long seqNo) throws IOException {
        OpenSearchClient reader = client.withTransportOptions(TransportOptions.builder()
                .addHeader("X-Tidemark-Min-Watermark", Long.toString(seqNo))
                .build());
        for (int attempt = 1; ; attempt++) {
            try {
                return reader.search(search -> search.index(INDEX).query(query -> query
                        .match(match -> match.field("title").query(text -> text.stringValue("table")))), Listing.class);
            } catch (ResponseException e) {
                // 412 means that the region has not reached seqNo within freshness_timeout.
                if (e.status() != 412 || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private static OpenSearchTransport createTransport(String url) {
        var builder = ApacheHttpClient5TransportBuilder.builder(HttpHost.create(URI.create(url)));
        String apiKey = System.getenv("TIDEMARK_API_KEY");
        if (apiKey != null) {
            builder.setDefaultHeaders(new Header[] {new BasicHeader("Authorization", "Bearer " + apiKey)});
        }
        return builder.build();
    }
}

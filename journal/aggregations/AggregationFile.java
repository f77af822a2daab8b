import dev.tidemark.core.Json;
import dev.tidemark.rig.workload.*;
import java.util.*;
import tools.jackson.databind.node.ObjectNode;

/**
 * With the argument {@code searches}, prints lines of a class name, a tab and a search. With {@code documents}, prints the
 * listings of the stored shard as a bulk body, without the descriptions, which only the class {@code facets} searches.
 */
public final class AggregationFile {
    static final String AGGREGATIONS = """
            three_facets 'b':{'terms':{'field':'brand'}},'c':{'terms':{'field':'condition'}},'p':{$RANGE}
            terms 'a':{'terms':{'field':'brand'}}
            terms_few 'a':{'terms':{'field':'condition'}}
            terms_wide 'a':{'terms':{'field':'seller'}}
            terms_numeric 'a':{'terms':{'field':'price'}}
            terms_by_avg 'a':{'terms':{'field':'brand','order':{'m':'desc'}},'aggs':{'m':{'avg':{'field':'price'}}}}
            terms_nested 'a':{'terms':{'field':'condition'},'aggs':{'b':{'terms':{'field':'brand'}}}}
            terms_include 'a':{'terms':{'field':'brand','include':'brand-1.*'}}
            range 'a':{$RANGE}
            histogram 'a':{'histogram':{'field':'price','interval':5000}}
            date_histogram 'a':{'date_histogram':{'field':'created','calendar_interval':'month'}}
            date_histogram_zone 'a':{'date_histogram':{'field':'created','calendar_interval':'week','time_zone':'Europe/Berlin'}}
            cardinality 'a':{'cardinality':{'field':'brand'}}
            cardinality_wide 'a':{'cardinality':{'field':'seller'}}
            value_count 'a':{'value_count':{'field':'price'}}
            stats 'a':{'stats':{'field':'price'}}
            max 'a':{'max':{'field':'price'}}
            filter 'a':{'filter':{'term':{'condition':'new'}},'aggs':{'b':{'terms':{'field':'brand'}}}}
            filters 'a':{'filters':{'filters':[{'term':{'condition':'new'}},{'range':{'price':{'lt':1000}}},{'term':{'brand':'brand-3'}}]}}
            global 'a':{'global':{},'aggs':{'f':{'filter':$QUERY,'aggs':{'c':{'terms':{'field':'condition'}}}}}}
            """.replace("$RANGE", "'range':{'field':'price','ranges':[{'to':1000},{'from':1000,'to':5000},{'from':5000,'to':25000},{'from':25000}]}");

    public static void main(String[] arguments) throws Exception {
        var output = new java.io.PrintWriter(System.out);
        ListingGenerator listings = new ListingGenerator(7, 3_300_000);
        if (arguments[0].equals("documents")) {
            ListingGenerator stored = new ListingGenerator(7, 100_000_000);
            for (int id = 0; id < 3_300_000; id++) {
                output.println("{\"index\":{\"_id\":\"" + id + "\"}}");
                output.println(Json.MAPPER.<ObjectNode>valueToTree(stored.createListing(id, 0)).without("description"));
            }
            output.close();
            return;
        }
        SplittableRandom random = new SplittableRandom(1);
        SearchGenerator generator = new SearchGenerator(listings);
        for (int i = 0; i < 30_000; i++) {
            SearchQuery query = generator.createQuery(SearchMix.parseName("facets/mix"), random);
            output.println((query.repeated() ? "facets/pool\t" : "facets/unique\t") + query.toJson());
        }
        for (String line : AGGREGATIONS.split("\n")) {
            String[] parts = line.split(" ");
            for (int i = 0; i < (parts[0].equals("global") ? 3 : 50); i++) {
                Listing listing = listings.createListing(i, 0);
                Map<String, String> queries = Map.of(
                        "category", "{'term':{'category':'" + listing.category() + "'}}",
                        "word", "{'match':{'title':'" + listing.title().split(" ")[1] + "'}}",
                        "all", "{'match_all':{}}");
                for (String name : i < 3 && !parts[0].equals("terms_wide") ? List.of("category", "word", "all") : List.of("category", "word")) {
                    output.println((name + "/" + parts[0] + "\t{'size':0,'query':$QUERY,'aggs':{" + parts[1] + "}}")
                            .replace("$QUERY", queries.get(name)).replace('\'', '"'));
                }
            }
        }
        output.close();
    }
}

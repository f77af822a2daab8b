import dev.tidemark.rig.workload.*;
import java.util.*;

/** Prints the searches for SearchHarness.java: both mixes, and other shapes. A line is a class name, a tab and a body. */
public final class SearchFile {
    /** $1 and $2 are adjacent words of a title, frequent ones included; $p is the first three letters of $2. */
    static final String OTHER_SHAPES = """
            phrase 'query':{'match_phrase':{'title':'$1 $2'}}
            phrase_description 'query':{'match_phrase':{'description':'$1 $2'}}
            phrase_boost 'query':{'bool':{'must':{'match':{'title':'$1 $2'}},'should':{'match_phrase':{'title':{'query':'$1 $2','slop':2}}}}}
            phrase_prefix 'query':{'match_phrase_prefix':{'title':'$1 $p'}}
            bool_prefix 'query':{'match_bool_prefix':{'title':'$1 $p'}}
            prefix 'query':{'prefix':{'title':'$p'}}
            fuzzy 'query':{'match':{'title':{'query':'$1 $2','fuzziness':'AUTO'}}}
            frequent_or 'query':{'multi_match':{'query':'$t','fields':['title^3','description']}}
            frequent_and 'query':{'multi_match':{'query':'$1 $2','fields':['title^3','description'],'type':'cross_fields','operator':'and'}}
            description_or 'query':{'match':{'description':'$1 $2'}}
            optional_text 'query':{'bool':{'filter':{'term':{'condition':'good'}},'should':[{'match':{'title':'$1'}},{'term':{'brand':'$b'}}]}}
            exists 'query':{'exists':{'field':'brand'}},'sort':['price']
            all_newest 'sort':[{'created':'desc'}]
            all_oldest 'sort':['created']
            all_nearest 'sort':[{'_geo_distance':{'location':'$l'}}]
            only_distance 'query':{'geo_distance':{'location':'$l','distance':'100km'}},'sort':['price']
            only_price 'query':{'range':{'price':{'gte':$n,'lte':$m}}},'sort':[{'created':'desc'}]
            only_negation 'query':{'bool':{'must_not':{'term':{'condition':'fair'}}}},'sort':['price']
            deep_page 'query':{'term':{'category':'$c'}},'sort':['price'],'from':2000
            search_after 'query':{'term':{'condition':'good'}},'sort':['price','_id'],'search_after':[$n,'1']
            keyword_sort 'query':{'term':{'category':'$c'}},'sort':['brand']
            exact_count 'query':{'match':{'title':'$1 $2'}},'track_total_hits':true
            category_decay 'query':{'function_score':{'query':{'term':{'category':'$c'}},'exp':{'created':{'origin':'2026-01-01','scale':'30d'}}}}
            ids 'query':{'ids':{'values':['$n','$m']}}
            """;

    public static void main(String[] arguments) {
        ListingGenerator listings = new ListingGenerator(7, 3_300_000);
        SearchGenerator generator = new SearchGenerator(listings);
        SplittableRandom random = new SplittableRandom(Long.parseLong(arguments[0]));
        for (String workload : List.of("standard/", "marketplace/")) {
            for (int i = 0; i < 6000; i++) {
                SearchQuery query = generator.createQuery(SearchMix.parseName(workload.replace("standard/", "") + "mix"), random);
                System.out.println(workload + query.kind().getLabel() + "\t" + query.toJson());
            }
        }
        for (String shape : OTHER_SHAPES.split("\n")) {
            for (int i = 0; i < 200; i++) {
                Listing listing = listings.createListing(random.nextInt(3_300_000), 0);
                String[] words = listing.title().split(" ");
                System.out.println("other/" + shape.replaceFirst(" ", "\t{'size':24,").replace('\'', '"')
                        .replace("$1", words[0]).replace("$2", words[1]).replace("$p", words[1].substring(0, 3))
                        .replace("$t", String.join(" ", Arrays.copyOf(words, 5))).replace("$b", listing.brand())
                        .replace("$c", listing.category()).replace("$n", "" + listing.price()).replace("$m", "" + listing.price() * 3 / 2)
                        .replace("$l", listing.location().lat() + "," + listing.location().lon()) + "}");
            }
        }
    }
}

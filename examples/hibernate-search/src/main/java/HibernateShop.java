import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.hibernate.search.engine.backend.types.Aggregable;
import org.hibernate.search.engine.backend.types.Sortable;
import org.hibernate.search.engine.search.aggregation.AggregationKey;
import org.hibernate.search.engine.search.query.SearchResult;
import org.hibernate.search.mapper.orm.Search;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.FullTextField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.GenericField;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.Indexed;
import org.hibernate.search.mapper.pojo.mapping.definition.annotation.KeywordField;

/**
 * Indexes and searches an entity through Hibernate Search's Elasticsearch backend.
 *
 * <p>Run it with {@code mvn compile exec:java -Dexec.args="URL LISTING_COUNT"}. It replaces the index of {@code item-read}.
 */
public class HibernateShop {
    @Entity(name = "Item")
    @Indexed
    public static class Item {
        @Id
        long id;

        @FullTextField
        String title;

        @KeywordField(aggregable = Aggregable.YES)
        String brand;

        @GenericField(sortable = Sortable.YES)
        int price;

        @GenericField(sortable = Sortable.YES)
        Instant created;
    }

    public static void main(String[] arguments) throws InterruptedException {
        long listingCount = Long.parseLong(arguments[1]);
        try (SessionFactory factory = openSessionFactory(arguments[0], "drop-and-create")) {
            long startNanos = System.nanoTime();
            for (long firstId = 1; firstId <= listingCount; firstId += 1000) {
                try (Session session = factory.openSession()) {
                    session.beginTransaction();
                    for (long id = firstId; id < firstId + 1000 && id <= listingCount; id++) {
                        session.persist(createItem(id));
                    }
                    session.getTransaction().commit();
                }
            }
            printState(factory, "Inserted", startNanos);

            startNanos = System.nanoTime();
            factory.inTransaction(session -> session.find(Item.class, 1L).price = 5);
            factory.inTransaction(session -> session.remove(session.find(Item.class, 2L)));
            factory.inTransaction(session -> session.remove(session.find(Item.class, 3L)));
            factory.inTransaction(session -> session.persist(createItem(3)));
            printState(factory, "Repriced, sold and relisted", startNanos);

            startNanos = System.nanoTime();
            Search.mapping(factory).scope(Item.class).massIndexer().startAndWait();
            printState(factory, "Reindexed", startNanos);
        }
        for (String strategy : List.of("create-or-validate", "create-or-update")) {
            long startNanos = System.nanoTime();
            try (SessionFactory factory = openSessionFactory(arguments[0], strategy)) {
                printState(factory, "Restarted with " + strategy, startNanos);
            }
        }
    }

    private static SessionFactory openSessionFactory(String url, String schemaStrategy) {
        return new Configuration()
                .addAnnotatedClass(Item.class)
                .setProperty("hibernate.connection.url", "jdbc:h2:mem:shop;DB_CLOSE_DELAY=-1")
                .setProperty("hibernate.hbm2ddl.auto", "update")
                .setProperty("hibernate.search.backend.uris", url)
                .setProperty("hibernate.search.backend.schema_management.settings_file", "index-settings.json")
                .setProperty("hibernate.search.schema_management.strategy", schemaStrategy)
                .setProperty("hibernate.search.indexing.plan.synchronization.strategy", "sync")
                .buildSessionFactory();
    }

    private static Item createItem(long id) {
        Item item = new Item();
        item.id = id;
        item.title = "Oak table " + id;
        item.brand = id % 2 == 0 ? "even" : "odd";
        item.price = 10 + (int) id;
        item.created = Instant.ofEpochSecond(1_700_000_000 + id);
        return item;
    }

    private static void printState(SessionFactory factory, String step, long startNanos) {
        long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
        AggregationKey<Map<String, Long>> brands = AggregationKey.of("brands");
        try (Session session = factory.openSession()) {
            SearchResult<Item> result = Search.session(session)
                    .search(Item.class)
                    .where(f -> f.bool()
                            .must(f.match().field("title").matching("oak"))
                            .filter(f.range().field("created").atLeast(Instant.EPOCH)))
                    .sort(f -> f.field("price").then().field("created"))
                    .aggregation(brands, f -> f.terms().field("brand", String.class))
                    .fetch(3);
            System.out.printf(
                    "%s: %d hits, prices %s, brands %s (%d ms)%n",
                    step,
                    result.total().hitCount(),
                    result.hits().stream().map(item -> item.price).toList(),
                    result.aggregation(brands),
                    elapsedMillis);
        }
    }
}

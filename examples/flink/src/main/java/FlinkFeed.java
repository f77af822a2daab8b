import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;

/**
 * Writes the active listings of a changelog through Flink's OpenSearch SQL sink. The sink sends an edit as a delete and
 * an upsert, so the index needs the setting {@code allow_recreate: always}.
 *
 * <p>Run it with {@code mvn compile exec:exec -Dfeed.args="URL INDEX LISTING_COUNT"}.
 */
public class FlinkFeed {
    public static void main(String[] arguments) throws Exception {
        StreamExecutionEnvironment environment = StreamExecutionEnvironment.getExecutionEnvironment();
        environment.setParallelism(1);
        StreamTableEnvironment tables = StreamTableEnvironment.create(environment);

        // A job in production reads this changelog from a CDC source.
        DataStream<Row> changelog = environment
                .fromSequence(1, Long.parseLong(arguments[2]))
                .flatMap(FlinkFeed::emitChanges)
                .returns(Types.ROW_NAMED(new String[] {"id", "price", "status"}, Types.LONG, Types.INT, Types.STRING));
        tables.createTemporaryView("listings", tables.fromChangelogStream(changelog));
        tables.executeSql("""
                CREATE TABLE search_index (id BIGINT, price INT, PRIMARY KEY (id) NOT ENFORCED)
                WITH ('connector' = 'opensearch-2', 'hosts' = '%s', 'index' = '%s')
                """.formatted(arguments[0], arguments[1]));

        long startNanos = System.nanoTime();
        tables.executeSql("INSERT INTO search_index SELECT id, price FROM listings WHERE status = 'active'").await();
        System.out.println("The job took " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
    }

    /** By {@code id % 4}, the listing stays at price 50, is repriced to 40, is sold, or is sold and relisted at 30. */
    private static void emitChanges(long id, Collector<Row> changes) {
        changes.collect(Row.ofKind(RowKind.INSERT, id, 50, "active"));
        if (id % 4 == 1) {
            changes.collect(Row.ofKind(RowKind.UPDATE_BEFORE, id, 50, "active"));
            changes.collect(Row.ofKind(RowKind.UPDATE_AFTER, id, 40, "active"));
        }
        if (id % 4 >= 2) {
            changes.collect(Row.ofKind(RowKind.UPDATE_BEFORE, id, 50, "active"));
            changes.collect(Row.ofKind(RowKind.UPDATE_AFTER, id, 50, "sold"));
        }
        if (id % 4 == 3) {
            changes.collect(Row.ofKind(RowKind.UPDATE_BEFORE, id, 50, "sold"));
            changes.collect(Row.ofKind(RowKind.UPDATE_AFTER, id, 30, "active"));
        }
    }
}

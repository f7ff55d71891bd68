package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.client.RandomLoadValues.Family;
import io.nyala.testing.client.RandomLoadValues.Value;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Writes random values to CSV fields, Parquet columns and directory names, with a type that differs from file to file,
 * and loads them into an inferred or a random type. A load must return every value, or fail and name file and column.
 */
class LoadRoundTripTest extends LoadTestBase {
    private static final int LOAD_COUNT = Integer.getInteger("nyala.loadCount", 80);
    private static final long FIRST_SEED = Long.getLong("nyala.seed", 0);

    @Test
    @Timeout(value = 2, unit = TimeUnit.HOURS)
    void storesEachValueExactlyOrRefusesTheLoad() {
        long storedCount = LongStream.range(FIRST_SEED, FIRST_SEED + LOAD_COUNT)
                .boxed()
                .gather(Gatherers.mapConcurrent(4, this::runRoundTrip))
                .filter(isStored -> isStored)
                .count();
        System.out.printf("%d of %d loads were stored exactly, and the others refused%n", storedCount, LOAD_COUNT);
        assertThat(storedCount).isBetween(LOAD_COUNT / 3L, LOAD_COUNT - 1L);
    }

    /** Returns false if the load was refused. */
    private boolean runRoundTrip(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RandomLoadValues generator = new RandomLoadValues(random);
        String tableName = "t" + seed;
        try (Connection session = openConnection(0, Map.of())) {
            List<Value> values = writeFiles(tableName, generator, random);
            boolean isInferred = random.nextInt(3) == 0;
            if (!isInferred) {
                query(session, "CREATE TABLE %s (id bigint, v %s)".formatted(tableName, generator.chooseColumnType()));
            }
            ProcessResult result = loadTable(tableName, directory.resolve(tableName), "--create");
            String description = "seed %d, %s: %s".formatted(seed, values, result.output());
            if (result.exitStatus() == 0) {
                query(session, "SET TIME ZONE 'UTC'");
                checkRows(query(session, "SELECT v::text FROM " + tableName + " ORDER BY id"), values, description);
            } else {
                assertThat(result.output()).as(description).containsPattern("(?s)file \".*column \"?v\\b");
            }
            query(session, "DROP TABLE IF EXISTS " + tableName);
            PathUtils.deleteDirectory(directory.resolve(tableName));
            return result.exitStatus() == 0;
        } catch (IOException | SQLException e) {
            throw new AssertionError("seed " + seed, e);
        }
    }

    private static void checkRows(List<String> rows, List<Value> values, String description) {
        assertThat(rows).as(description).hasSameSizeAs(values);
        for (int index = 0; index < rows.size(); index++) {
            assertThat(rows.get(index))
                    .as(description)
                    .matches(values.get(index).isEqualTo());
        }
    }

    private List<Value> writeFiles(String treeName, RandomLoadValues generator, SplittableRandom random)
            throws IOException {
        List<Value> values = new ArrayList<>();
        for (int fileCount = random.nextInt(1, 4); fileCount > 0; fileCount--) {
            int firstId = values.size();
            int format = random.nextInt(5);
            DataType type = format < 2 ? generator.chooseFileType() : DataType.TEXT;
            for (int rowCount = format == 4 ? 1 : random.nextInt(1, 3); rowCount > 0; rowCount--) {
                values.add(generator.createValue(type));
            }
            List<Object[]> rows = new ArrayList<>();
            StringBuilder csv = new StringBuilder("id,v\n");
            for (int id = firstId; id < values.size(); id++) {
                Object content = values.get(id).content();
                rows.add(new Object[] {(long) id, content});
                boolean isQuoted = generator.getFamily() == Family.TEXT
                        && !content.toString().matches("[ a-z]+");
                csv.append(
                        id + "," + (isQuoted ? '"' + content.toString().replace("\"", "\"\"") + '"' : content) + "\n");
            }
            Path tree = directory.resolve(treeName);
            if (format < 2) {
                ParquetFixtures.writeFile(
                        tree.resolve(firstId + ".parquet"),
                        "id,v",
                        List.of(DataType.BIGINT, type),
                        rows.toArray(Object[][]::new));
            } else if (format < 4) {
                writeText(treeName + "/" + firstId + ".csv", csv.toString());
            } else {
                String name = URLEncoder.encode((String) values.getLast().content(), StandardCharsets.UTF_8);
                writeText(treeName + "/v=" + name.replace("+", "%20") + "/" + firstId + ".csv", "id\n" + firstId);
            }
        }
        return values;
    }
}

package io.nyala.parquet.footer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** pandas stores an index of evenly spaced integers only as a range in the footer, where a load would overlook it. */
final class PandasIndexes {
    private static final String METADATA_KEY = "pandas";

    private PandasIndexes() {}

    /** Returns columns, followed by an Unsupported one for each named range. Malformed metadata adds nothing. */
    static List<FileColumn> addRangeIndexes(List<FileColumn> columns, Map<String, String> metadata) {
        String text = metadata.get(METADATA_KEY);
        if (text == null) {
            return columns;
        }
        List<FileColumn> result = new ArrayList<>(columns);
        try {
            JsonNode indexes = JsonMapper.shared()
                    .reader()
                    .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                    .readTree(text)
                    .path("index_columns");
            for (JsonNode index : indexes) {
                String name = index.path("name").isString() ? index.path("name").asString() : "";
                if (index.path("kind").asString("").equals("range")
                        && !name.isEmpty()
                        && !index.path("start").equals(index.path("stop"))
                        && result.stream().noneMatch(column -> column.name().equals(name))) {
                    result.add(new FileColumn.Unsupported(
                            name, "a pandas range index (reset_index() before to_parquet() makes it a column)"));
                }
            }
        } catch (JacksonException _) {
            return columns;
        }
        return List.copyOf(result);
    }
}

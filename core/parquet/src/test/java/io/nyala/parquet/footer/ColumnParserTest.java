package io.nyala.parquet.footer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The layouts of lists and maps that the format's backward-compatibility rules describe, and the limits. */
class ColumnParserTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    REPEATED a 0                                                      | integer[]
                    REPEATED a 1, REQUIRED b 0                                        | struct(b integer)[]
                    OPTIONAL a 1 LIST, REPEATED element 0                             | integer[]
                    OPTIONAL a 1 LIST, REPEATED bag 1, OPTIONAL b 0                   | integer[]
                    OPTIONAL a 1 LIST, REPEATED element 2, REQUIRED b 0, REQUIRED c 0 | struct(b integer, c integer)[]
                    OPTIONAL a 1 LIST, REPEATED array 1, REQUIRED b 0                 | struct(b integer)[]
                    OPTIONAL a 1 LIST, REPEATED a_tuple 1, REQUIRED b 0               | struct(b integer)[]
                    OPTIONAL a 1 LIST, REPEATED array 1 LIST, REPEATED array 0        | array(integer[])
                    OPTIONAL a 1 MAP_KEY_VALUE, REPEATED map 2, REQUIRED k 0, OPTIONAL v 0 | map(integer, integer)
                    OPTIONAL a 1 MAP, REPEATED map 1 MAP_KEY_VALUE, REQUIRED key 0    | integer[]
                    OPTIONAL a 1 MAP, REPEATED map 2, REQUIRED k 1, REQUIRED b 0, OPTIONAL v 0 | struct(key struct(b integer), value integer)[]
                    OPTIONAL a 1 LIST, OPTIONAL b 0                                   | a malformed list
                    OPTIONAL a 1 MAP, REPEATED b 0                                    | a malformed map
                    OPTIONAL a 2, OPTIONAL b 0, OPTIONAL B 0                          | a struct with two fields named "B"
                    """)
    void interpretsEachLayout(String layout, String expected) {
        assertThat(describeColumn(layout)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "OPTIONAL a 1, ",
                "OPTIONAL a 1 LIST, REPEATED list 1, ",
                "OPTIONAL a 1 MAP, REPEATED map 2, REQUIRED key 0, "
            })
    void limitsTheNestingDepth(String level) {
        assertThat(describeColumn(level.repeat(DataType.MAX_NESTING_DEPTH) + "OPTIONAL b 0"))
                .contains("integer");
        for (int depth : new int[] {DataType.MAX_NESTING_DEPTH + 1, 50_000}) {
            assertThat(describeColumn(level.repeat(depth) + "OPTIONAL b 0"))
                    .isEqualTo("nested more than 64 levels deep");
        }
    }

    /** @param layout for each element its repetition, name, child count and optional annotation */
    private static String describeColumn(String layout) {
        List<SchemaElement> elements = new ArrayList<>();
        for (String definition : layout.split(", ", -1)) {
            String[] words = definition.split(" ", -1);
            elements.add(new SchemaElement(words[1])
                    .setRepetition_type(FieldRepetitionType.valueOf(words[0]))
                    .setNum_children(Integer.parseInt(words[2]))
                    .setType(words[2].equals("0") ? Type.INT32 : null)
                    .setConverted_type(words.length > 3 ? ConvertedType.valueOf(words[3]) : null));
        }
        return switch (ColumnParser.parseColumn(elements, 0, Map.of(), new HashMap<>())) {
            case FileColumn.Supported column -> column.getType().toString();
            case FileColumn.Unsupported column -> column.description();
        };
    }
}

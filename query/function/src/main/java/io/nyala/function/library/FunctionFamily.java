package io.nyala.function.library;

import io.nyala.function.registry.Declarations;
import java.util.List;

/**
 * The groups in which functions are declared. Each lists its names, so that a lookup loads only the classes that it
 * needs. A name that starts with $ implements special syntax.
 */
public enum FunctionFamily {
    ARITHMETIC("Arithmetic", "+ - * / % mod abs @ & | # ~ << >>"),
    CONDITIONAL("Conditional", "coalesce nullif greatest least num_nulls num_nonnulls"),
    STRING(
            "Strings",
            "|| $concat $pad length char_length character_length octet_length bit_length lower upper substring substr left right btrim ltrim rtrim position strpos starts_with ^@ replace split_part"),
    LIKE("LIKE", "~~ !~~ ~~* !~~* like_escape"),
    DATETIME_ARITHMETIC("Date and time arithmetic", "+ - * / age justify_days justify_hours justify_interval overlaps"),
    DATETIME_FIELD("Date and time fields", "extract date_part date_trunc date_bin"),
    BASIC_AGGREGATE(
            "General aggregates", "count sum avg min max bool_and every bool_or bit_and bit_or bit_xor any_value"),
    WINDOW(
            "Window functions",
            "row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value nth_value"),
    SERIES("Series", "generate_series");

    private final String title;
    private final String names;

    FunctionFamily(String title, String names) {
        this.title = title;
        this.names = names;
    }

    public String getTitle() {
        return title;
    }

    public List<String> getNames() {
        return List.of(names.split(" ", -1));
    }

    public Declarations getDeclarations() {
        return switch (this) {
            case ARITHMETIC -> ArithmeticFunctions.FUNCTIONS;
            case CONDITIONAL -> ConditionalFunctions.FUNCTIONS;
            case STRING -> StringFunctions.FUNCTIONS;
            case LIKE -> LikeFunctions.FUNCTIONS;
            case DATETIME_ARITHMETIC -> DateTimeArithmeticFunctions.FUNCTIONS;
            case DATETIME_FIELD -> DateTimeFieldFunctions.FUNCTIONS;
            case BASIC_AGGREGATE -> BasicAggregates.FUNCTIONS;
            case WINDOW -> WindowFunctions.FUNCTIONS;
            case SERIES -> SeriesFunctions.FUNCTIONS;
        };
    }

    boolean containsName(String name) {
        return names.contains(name) && getNames().contains(name);
    }
}

package io.nyala.function.library;

import io.nyala.function.library.aggregate.ApproximateAggregates;
import io.nyala.function.library.aggregate.BasicAggregates;
import io.nyala.function.library.aggregate.CollectingAggregates;
import io.nyala.function.library.aggregate.ExtensionAggregates;
import io.nyala.function.library.aggregate.OrderedSetAggregates;
import io.nyala.function.library.aggregate.StatisticalAggregates;
import io.nyala.function.library.datetime.DateTimeArithmeticFunctions;
import io.nyala.function.library.datetime.DateTimeFieldFunctions;
import io.nyala.function.library.datetime.DateTimeFunctions;
import io.nyala.function.library.nested.ArrayFunctions;
import io.nyala.function.library.nested.JsonFunctions;
import io.nyala.function.library.nested.JsonbOperators;
import io.nyala.function.library.nested.NestedFunctions;
import io.nyala.function.library.number.ArithmeticFunctions;
import io.nyala.function.library.number.MathFunctions;
import io.nyala.function.library.number.RoundingFunctions;
import io.nyala.function.library.number.TrigonometricFunctions;
import io.nyala.function.library.text.BinaryFunctions;
import io.nyala.function.library.text.ByteFunctions;
import io.nyala.function.library.text.FormattingFunctions;
import io.nyala.function.library.text.LikeFunctions;
import io.nyala.function.library.text.RegexFunctions;
import io.nyala.function.library.text.StringFunctions;
import io.nyala.function.library.text.TextFunctions;
import io.nyala.function.registry.Declarations;
import java.util.List;

/**
 * The groups in which functions are declared. Each lists its names, so that a lookup loads only the classes that it
 * needs. A name that starts with $ implements special syntax.
 */
public enum FunctionFamily {
    ARITHMETIC("Arithmetic", "+ - * / $round_quotient $compare_quotient % mod abs @ & | # ~ << >>"),
    ROUNDING(
            "Rounding",
            "round $round_double trunc floor ceil ceiling sign scale min_scale trim_scale $with_scale $mask_scale $fit_numeric width_bucket"),
    MATH("Mathematics", "sqrt |/ cbrt ||/ exp ln log log10 power pow ^ pi random div factorial gcd lcm"),
    TRIGONOMETRY("Trigonometry", """
            degrees radians sin cos tan cot asin acos atan atan2 sind cosd tand cotd asind acosd atand atan2d sinh cosh \
            tanh asinh acosh atanh"""),
    CONDITIONAL(
            "Conditional",
            "coalesce nullif greatest least num_nulls num_nonnulls $not_null_violation $policy_violation $check_limit $check_offset $deferred"),
    STRING("Strings", """
            || $concat $pad $unpad length char_length character_length octet_length bit_length lower upper substring substr \
            left right btrim ltrim rtrim position strpos starts_with ^@ replace split_part"""),
    TEXT("Building and splitting strings", """
            concat concat_ws repeat lpad rpad reverse initcap translate overlay ascii chr to_hex quote_ident \
            quote_literal quote_nullable normalize is_normalized unistr string_to_array string_to_table"""),
    BINARY(
            "Hashes and encodings",
            "md5 sha224 sha256 sha384 sha512 encode decode convert_to convert_from gen_random_uuid"),
    BYTES(
            "Binary strings",
            "substring substr position overlay btrim ltrim rtrim get_byte set_byte get_bit set_bit bit_count $parse_bits"),
    LIKE("LIKE", "~~ !~~ ~~* !~~* like_escape"),
    REGEX("Regular expressions", """
            ~ ~* !~ !~* regexp_like regexp_match regexp_matches substring regexp_replace regexp_count regexp_substr \
            regexp_instr regexp_split_to_array regexp_split_to_table similar_to_escape"""),
    DATETIME("Dates, times and time zones", """
            now current_timestamp transaction_timestamp statement_timestamp clock_timestamp current_date localtimestamp \
            localtime make_date make_time make_timestamp make_timestamptz make_interval to_timestamp timezone isfinite"""),
    DATETIME_ARITHMETIC("Date and time arithmetic", "+ - * / age justify_days justify_hours justify_interval overlaps"),
    DATETIME_FIELD("Date and time fields", "extract $elapsed_seconds date_part date_trunc date_bin $round_seconds"),
    FORMATTING("Formatting", "to_char to_date to_timestamp to_number format pg_size_pretty pg_size_bytes"),
    ARRAY("Arrays", """
            $array $row $field $subscript $slice $any $aggregate_elements || @> <@ && cardinality array_length array_upper array_lower \
            array_ndims array_dims array_cat array_append array_prepend array_remove array_replace trim_array \
            array_to_string array_position array_positions unnest generate_subscripts _pg_expandarray array_fill \
            width_bucket"""),
    NESTED(
            "Structs and maps",
            "named_struct map map_from_entries map_entries map_keys map_values map_contains_key element_at $map_value cardinality unnest"),
    JSON("JSON", """
            to_json array_to_json json_build_array json_build_object -> ->> #> #>> json_extract_path \
            json_extract_path_text json_typeof json_array_length json_array_elements json_array_elements_text \
            json_object_keys json_each json_each_text json_strip_nulls row_to_json to_jsonb jsonb_build_array \
            jsonb_build_object jsonb_extract_path jsonb_extract_path_text jsonb_typeof jsonb_array_length \
            jsonb_array_elements jsonb_array_elements_text jsonb_object_keys jsonb_each jsonb_each_text jsonb_strip_nulls"""),
    JSONB("Operators of jsonb", "@> <@ ? ?& ?| || -"),
    SERIES("Series", "generate_series"),
    BASIC_AGGREGATE(
            "General aggregates",
            "count sum avg $wide_sum $wide_avg min max bool_and every bool_or bit_and bit_or bit_xor any_value"),
    COLLECTING_AGGREGATE(
            "Collecting aggregates", "array_agg string_agg json_agg json_object_agg jsonb_agg jsonb_object_agg"),
    STATISTICAL_AGGREGATE("Statistical aggregates", """
            var_samp variance var_pop stddev_samp stddev stddev_pop covar_pop covar_samp corr regr_slope regr_intercept \
            regr_r2 regr_avgx regr_avgy regr_sxx regr_syy regr_sxy regr_count"""),
    ORDERED_SET_AGGREGATE("Ordered-set aggregates", "percentile_cont percentile_disc mode"),
    APPROXIMATE_AGGREGATE("Approximate aggregates", "approx_count_distinct $approx_count_distinct approx_percentile"),
    WINDOW(
            "Window functions",
            "row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value nth_value"),
    EXTENSION("Functions beyond PostgreSQL", """
            if ifnull $try_cast great_circle_distance year quarter month week day hour minute second dayofmonth \
            day_of_month dayofyear day_of_year weekofyear week_of_year isodow day_of_week isoyear year_of_week date_diff \
            datediff time_bucket"""),
    EXTENSION_AGGREGATE(
            "Aggregates beyond PostgreSQL", "max_by arg_max min_by arg_min $distinct_count count_if countif median"),
    SESSION("Session and catalog", """
            version current_database current_catalog current_schema current_schemas current_user current_role user \
            session_user pg_backend_pid metadata_version current_setting set_config cancel_query has_load_label \
            producer_sequence \
            format_type to_regclass to_regtype to_regnamespace pg_get_userbyid pg_table_is_visible pg_type_is_visible \
            pg_get_viewdef pg_table_size pg_relation_size pg_total_relation_size pg_database_size has_table_privilege \
            has_any_column_privilege has_schema_privilege has_database_privilege has_column_privilege pg_has_role \
            row_security_active $call_in_view \
            pg_get_expr pg_get_constraintdef pg_get_ruledef pg_get_triggerdef pg_get_indexdef pg_get_serial_sequence \
            pg_get_function_result pg_get_function_arguments pg_get_function_identity_arguments pg_get_functiondef pg_get_function_sqlbody \
            pg_get_statisticsobjdef pg_get_statisticsobjdef_columns pg_get_partkeydef pg_tablespace_location \
            obj_description shobj_description col_description pg_function_is_visible pg_collation_is_visible \
            pg_relation_is_publishable pg_indexes_size pg_is_in_recovery pg_advisory_unlock_all \
            pg_my_temp_schema pg_is_other_temp_schema \
            pg_client_encoding getdatabaseencoding pg_typeof pg_encoding_to_char pg_get_keywords \
            pg_operator_is_visible pg_opclass_is_visible pg_opfamily_is_visible pg_conversion_is_visible \
            pg_statistics_obj_is_visible pg_ts_config_is_visible pg_partition_ancestors pg_available_extensions \
            pg_char_to_encoding pg_cancel_backend pg_terminate_backend acldefault pg_options_to_table $name_byte""");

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
            case ROUNDING -> RoundingFunctions.FUNCTIONS;
            case MATH -> MathFunctions.FUNCTIONS;
            case TRIGONOMETRY -> TrigonometricFunctions.FUNCTIONS;
            case BYTES -> ByteFunctions.FUNCTIONS;
            case CONDITIONAL -> ConditionalFunctions.FUNCTIONS;
            case STRING -> StringFunctions.FUNCTIONS;
            case TEXT -> TextFunctions.FUNCTIONS;
            case BINARY -> BinaryFunctions.FUNCTIONS;
            case LIKE -> LikeFunctions.FUNCTIONS;
            case REGEX -> RegexFunctions.FUNCTIONS;
            case DATETIME -> DateTimeFunctions.FUNCTIONS;
            case DATETIME_ARITHMETIC -> DateTimeArithmeticFunctions.FUNCTIONS;
            case DATETIME_FIELD -> DateTimeFieldFunctions.FUNCTIONS;
            case FORMATTING -> FormattingFunctions.FUNCTIONS;
            case ARRAY -> ArrayFunctions.FUNCTIONS;
            case NESTED -> NestedFunctions.FUNCTIONS;
            case JSON -> JsonFunctions.FUNCTIONS;
            case JSONB -> JsonbOperators.FUNCTIONS;
            case SERIES -> SeriesFunctions.FUNCTIONS;
            case BASIC_AGGREGATE -> BasicAggregates.FUNCTIONS;
            case COLLECTING_AGGREGATE -> CollectingAggregates.FUNCTIONS;
            case STATISTICAL_AGGREGATE -> StatisticalAggregates.FUNCTIONS;
            case ORDERED_SET_AGGREGATE -> OrderedSetAggregates.FUNCTIONS;
            case APPROXIMATE_AGGREGATE -> ApproximateAggregates.FUNCTIONS;
            case WINDOW -> WindowFunctions.FUNCTIONS;
            case EXTENSION -> ExtensionFunctions.FUNCTIONS;
            case EXTENSION_AGGREGATE -> ExtensionAggregates.FUNCTIONS;
            case SESSION -> SessionFunctionFamily.FUNCTIONS;
        };
    }

    boolean containsName(String name) {
        return names.contains(name) && getNames().contains(name);
    }
}

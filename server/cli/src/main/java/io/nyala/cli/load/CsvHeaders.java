package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.coordinator.inference.TextTypeInference;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.vector.type.Names;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Refuses a first record that may be data, where no table has names to compare it with. See journal/text-misreads.md. */
final class CsvHeaders {
    /** Numbers, dates, Hive's NULL, booleans, UUIDs and e-mail addresses. */
    private static final Pattern VALUE_SYNTAX =
            Pattern.compile("[-+]?\\d[-+\\d.,:/ TZ]*|-?[\\d.]+[eE][-+]\\d+|\\\\N|(?i)true|false"
                    + "|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|[-+.\\w]+@[-\\w]+\\.[-.a-z]+");

    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cntrl}&&\\S]");

    /** The first occurrence of a header that neither the types of its columns nor HeaderEvidence confirm. */
    private record UnconfirmedHeader(InputFile file, CsvLayout layout) {}

    /** A field that equals the name of its column. */
    record RepeatedName(String name, long lineNumber) {}

    private final CsvOptions options;
    private final Map<Set<String>, Integer> fileCountsByNames = new HashMap<>();
    private final Map<Set<String>, UnconfirmedHeader> unconfirmedHeaders = new LinkedHashMap<>();

    CsvHeaders(CsvOptions options) {
        this.options = options;
    }

    void checkNames(CsvLayout layout) {
        if (isDeclared()) {
            return;
        } else if (layout.delimiter() == CsvLayout.HIVE_DELIMITER) {
            throw createAmbiguityError(
                    layout, "the separator is U+0001, as in Hive's text files, which have no header");
        }
        for (String name : layout.names()) {
            Matcher control = CONTROL_CHARACTER.matcher(name);
            if (control.find()) {
                throw CsvRecords.createError(
                                layout.headerLine(),
                                "the header contains the control character "
                                        + CsvLayout.formatCharacter(name.charAt(control.start())))
                        .withHint("Use --delimiter if it is the separator, and --header or --no-header.");
            } else if (VALUE_SYNTAX.matcher(name).matches()) {
                throw createNameError(layout, name);
            }
        }
    }

    /** @param inferences those of the records after the header, for each name of layout */
    void addTextFile(
            InputFile file, CsvLayout layout, List<TextTypeInference> inferences, @Nullable RepeatedName repeatedName) {
        Set<String> names = countHeader(layout.names());
        List<Integer> typedIndexes = listTypedIndexes(layout.names(), inferences);
        if (isDeclared()
                || typedIndexes.stream()
                        .anyMatch(index -> !inferences
                                .get(index)
                                .isPlausibleValue(layout.names().get(index)))) {
            return;
        } else if (!typedIndexes.isEmpty()) {
            throw createNameError(layout, layout.names().get(typedIndexes.getFirst()));
        } else if (repeatedName != null) {
            throw createAmbiguityError(
                    layout,
                    "\"%s\" could be a column name or a value, because line %d repeats it"
                            .formatted(repeatedName.name, repeatedName.lineNumber));
        }
        List<CsvRecords.Row> rows = layout.firstRows().stream()
                .filter(row -> layout.acceptRow(row, options))
                .toList();
        if (!HeaderEvidence.confirmsHeader(layout.names(), rows)) {
            unconfirmedHeaders.putIfAbsent(names, new UnconfirmedHeader(file, layout));
        }
    }

    void addParquetSchema(FileSchema schema) {
        countHeader(schema.columns().stream().map(FileColumn::name).toList());
    }

    /** Each unconfirmed header must resemble that of another file. */
    void checkAgreement() {
        unconfirmedHeaders.forEach((names, header) -> {
            if (fileCountsByNames.getOrDefault(names, 0) == 1
                    && fileCountsByNames.keySet().stream()
                            .noneMatch(other -> !other.equals(names) && shareMostNames(names, other))) {
                throw StorageErrors.addFileName(
                        header.file.name(),
                        createAmbiguityError(
                                header.layout,
                                header.layout.names()
                                        + " could be column names or values, because all values are text, and no other file has most of these names"));
            }
        });
    }

    private boolean isDeclared() {
        return options.hasHeader || options.hasNoHeader;
    }

    /** Returns the normalized names. */
    private Set<String> countHeader(List<String> fileNames) {
        Set<String> names = fileNames.stream().map(Names::normalizeName).collect(Collectors.toSet());
        fileCountsByNames.merge(names, 1, Integer::sum);
        return names;
    }

    /** Returns the indexes of the named columns whose values are not text. A name that is text confirms the header there. */
    private static List<Integer> listTypedIndexes(List<String> names, List<TextTypeInference> inferences) {
        return IntStream.range(0, names.size())
                .filter(index -> inferences.get(index).hasOnlyTypedValues()
                        && !names.get(index).equals(CsvLayout.getDefaultName(index + 1)))
                .boxed()
                .toList();
    }

    private static boolean shareMostNames(Set<String> left, Set<String> right) {
        return 2 * left.stream().filter(right::contains).count() > Math.min(left.size(), right.size());
    }

    private static NyalaException createNameError(CsvLayout layout, String name) {
        return createAmbiguityError(layout, "\"" + name + "\" could be a column name or a value");
    }

    private static NyalaException createAmbiguityError(CsvLayout layout, String problem) {
        return CsvRecords.createError(layout.headerLine(), problem).withHint("Use --header or --no-header.");
    }
}

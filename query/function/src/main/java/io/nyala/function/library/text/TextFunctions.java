package io.nyala.function.library.text;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.PROGRAM_LIMIT_EXCEEDED;
import static io.nyala.common.SqlState.SUBSTRING_ERROR;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.function.cast.ValueCasts;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.kernel.BoxedSetFunction;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.SliceKernels;
import io.nyala.function.kernel.StringKernels;
import io.nyala.function.number.Integers;
import io.nyala.function.regex.CharacterClasses;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.ColumnText;
import io.nyala.function.text.NormalForms;
import io.nyala.function.text.SqlQuoting;
import io.nyala.function.text.UnicodeEscapes;
import io.nyala.function.text.Utf8;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The string functions that build, edit or split a text row by row. */
public final class TextFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    private static final int ASCII_CASE_BIT = 0x20;

    private static final byte[] SPACE = {' '};

    static {
        declareConcatenation();
        declareEditing();
        FUNCTIONS
                .declareStable("ascii(text) int4", "The code point of the first character.")
                .evaluateRows(
                        row -> row.getString(0).isEmpty() ? 0 : row.getString(0).codePointAt(0));
        FUNCTIONS
                .declareStable("chr(int4) text", "The character with this code point.")
                .evaluateRows(row -> convertCodePoint(row.getInt(0)));
        FUNCTIONS
                .declareStable("to_hex(N) text for int4 int8", "The number in hexadecimal.")
                .evaluateRows(row -> row.getType(0).kind() == TypeKind.INTEGER
                        ? Integer.toHexString(row.getInt(0))
                        : Long.toHexString(row.getLong(0)));
        FUNCTIONS
                .declareStable("quote_ident(text) text", "The text as an SQL identifier, quoted if necessary.")
                .evaluateRows(row -> SqlQuoting.quoteIdentifier(row.getString(0)));
        FUNCTIONS
                .declareStable("quote_literal(any) text", "The value as an SQL string literal.")
                .evaluateRows(TextFunctions::quoteValue);
        FUNCTIONS
                .declareStable("quote_nullable(any) text", "As quote_literal, but the word NULL for NULL.")
                .acceptNulls()
                .evaluateRows(TextFunctions::quoteValue);
        FUNCTIONS
                .declareStable("normalize(text, text?) text", "The text in the Unicode form NFC, NFD, NFKC or NFKD.")
                .evaluateRows(row -> NormalForms.normalizeText(row.getString(0), row.getString(1, "NFC")));
        FUNCTIONS
                .declareStable("is_normalized(text, text?) bool", "text IS form NORMALIZED.")
                .evaluateRows(row -> NormalForms.isNormalized(row.getString(0), row.getString(1, "NFC")));
        FUNCTIONS
                .declareStable(
                        "unistr(text) text",
                        "Replaces the escapes \\XXXX, \\+XXXXXX, \\uXXXX and \\UXXXXXXXX by their characters.")
                .evaluateRows(row -> UnicodeEscapes.replaceEscapes(row.getString(0)));
        FUNCTIONS
                .declareStable(
                        "string_to_array(text, text, text?) text[]",
                        "Splits at a delimiter, or into characters if it is NULL. Fields equal to the third argument become NULL.")
                .acceptNulls()
                .bindKernel(_ -> SliceKernels::splitToArrays);
        FUNCTIONS
                .declareStable("string_to_table(text, text, text?) text", "As string_to_array, with one row per field.")
                .bindSetFunction(types -> new BoxedSetFunction(
                        types,
                        List.of("string_to_table"),
                        List.of(DataType.TEXT),
                        false,
                        row -> Objects.requireNonNullElse(splitText(row), List.of())
                                .iterator()));
    }

    private TextFunctions() {}

    private static void declareConcatenation() {
        FUNCTIONS
                .declareStable("concat(any...) text", "Concatenates the text of the arguments that are not NULL.")
                .acceptNulls()
                .bindKernel(site -> (arguments, rowCount) ->
                        StringKernels.concatenateValues(formatArguments(site, arguments), rowCount, false));
        FUNCTIONS
                .declareStable("concat_ws(text, any...) text", "As concat, with the first argument as the separator.")
                .acceptNulls()
                .bindKernel(site ->
                        (arguments, rowCount) -> StringKernels.joinValues(formatArguments(site, arguments), rowCount));
        FUNCTIONS.declareStable("repeat(text, int4) text", "The text n times.").writeRows((row, output) -> {
            appendCopies(row.getData(0), row.getStart(0), row.getLength(0), Math.max(0, row.getInt(1)), output);
            return true;
        });
    }

    private static BytesVector[] formatArguments(CallSite site, FlatVector[] arguments) {
        BytesVector[] texts = new BytesVector[arguments.length];
        Arrays.setAll(texts, index -> ColumnText.formatVector(site.getType(index), arguments[index], site.context()));
        return texts;
    }

    private static void appendCopies(byte[] source, int start, int length, int copyCount, TextColumnWriter output) {
        int offset = output.allocateBytes((long) length * copyCount);
        for (int end = offset + length * copyCount; offset < end; offset += length) {
            System.arraycopy(source, start, output.getData(), offset, length);
        }
    }

    private static void declareEditing() {
        FUNCTIONS
                .declareStable("lpad(text, int4, text?) text", "Fills on the left, or truncates, to n characters.")
                .writeRows((row, output) -> padText(row, true, output));
        FUNCTIONS
                .declareStable("rpad(text, int4, text?) text", "Fills on the right, or truncates, to n characters.")
                .writeRows((row, output) -> padText(row, false, output));
        FUNCTIONS
                .declareStable("reverse(text) text", "The characters in reverse order.")
                .writeRows(TextFunctions::reverseCharacters);
        FUNCTIONS
                .declareStable(
                        "initcap(text) text", "Each word with an upper-case first letter and the rest in lower case.")
                .writeRows(TextFunctions::capitalizeWords);
        FUNCTIONS
                .declareStable(
                        "translate(text, text, text) text",
                        "Replaces each character of the second argument by that at the same position of the third, or removes it.")
                .evaluateRows(TextFunctions::translateCharacters);
        FUNCTIONS
                .declareStable(
                        "overlay(text, text, int4, int4?) text",
                        "overlay(text PLACING new FROM start FOR count): replaces a substring.")
                .evaluateRows(TextFunctions::overlayText);
    }

    /** Joins texts within ValueLimits. */
    public static String joinTexts(String separator, Stream<String> texts) {
        StringJoiner joiner = new StringJoiner(separator);
        texts.forEachOrdered(
                text -> ValueLimits.checkTextLength(joiner.add(text).length()));
        return joiner.toString();
    }

    /** Returns the index in text that follows characterCount code points, or its length if it has fewer. */
    static int skipCodePoints(String text, long characterCount) {
        return characterCount >= text.codePointCount(0, text.length())
                ? text.length()
                : text.offsetByCodePoints(0, (int) Math.max(0, characterCount));
    }

    private static String quoteValue(Row row) {
        Object value = row.findValue(0);
        return SqlQuoting.quoteLiteral(
                value == null
                        ? null
                        : (String) ValueCasts.castValue(value, row.getType(0), DataType.TEXT, false, row.getContext()));
    }

    private static boolean padText(Row row, boolean padsLeft, TextColumnWriter output) {
        byte[] data = row.getData(0);
        int start = row.getStart(0);
        int length = ValueLimits.checkByteLength(Math.max(0, row.getInt(1)));
        int missingCount = length - Utf8.countCharacters(data, start, row.getEnd(0));
        int keptLength =
                (missingCount < 0 ? Utf8.skipCharacters(data, start, row.getEnd(0), length) : row.getEnd(0)) - start;
        output.appendBytes(data, start, padsLeft ? 0 : keptLength);
        boolean hasFill = row.getCount() > 2;
        byte[] fill = hasFill ? row.getData(2) : SPACE;
        int fillStart = hasFill ? row.getStart(2) : 0;
        int fillEnd = hasFill ? row.getEnd(2) : SPACE.length;
        int fillCount = Utf8.countCharacters(fill, fillStart, fillEnd);
        if (missingCount > 0 && fillCount > 0) {
            appendCopies(fill, fillStart, fillEnd - fillStart, missingCount / fillCount, output);
            output.appendBytes(
                    fill,
                    fillStart,
                    Utf8.skipCharacters(fill, fillStart, fillEnd, missingCount % fillCount) - fillStart);
        }
        output.appendBytes(data, start, padsLeft ? keptLength : 0);
        return true;
    }

    private static boolean reverseCharacters(Row row, TextColumnWriter output) {
        byte[] data = row.getData(0);
        int end = row.getEnd(0);
        int target = output.allocateBytes(row.getLength(0)) + row.getLength(0);
        byte[] result = output.getData();
        for (int index = row.getStart(0); index < end; ) {
            if (data[index] >= 0) {
                result[--target] = data[index++];
            } else {
                int length = Math.min(end - index, Utf8.getCharacterLength(data[index]));
                target -= length;
                System.arraycopy(data, index, result, target, length);
                index += length;
            }
        }
        return true;
    }

    private static boolean capitalizeWords(Row row, TextColumnWriter output) {
        byte[] data = row.getData(0);
        boolean isInWord = false;
        for (int index = row.getStart(0), end = row.getEnd(0);
                index < end;
                index += data[index] >= 0 ? 1 : Utf8.getCharacterLength(data[index])) {
            int character = data[index];
            if (character >= 0) {
                boolean isLetter = (char) ((character | ASCII_CASE_BIT) - 'a') < 26;
                output.appendByte(
                        !isLetter ? character : isInWord ? character | ASCII_CASE_BIT : character & ~ASCII_CASE_BIT);
                isInWord = isLetter || (char) (character - '0') < 10;
            } else {
                character = Utf8.decodeCharacter(data, index, end);
                output.appendString(Character.toString(
                        isInWord ? Character.toLowerCase(character) : Character.toUpperCase(character)));
                isInWord = CharacterClasses.isAlphanumeric(character);
            }
        }
        return true;
    }

    private static String translateCharacters(Row row) {
        Int2IntMap targets = row.compileArguments(1, 2, TextFunctions::mapCharacters);
        String text = row.getString(0);
        StringBuilder result = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
            int character = text.codePointAt(index);
            int target = targets.getOrDefault(character, character);
            if (target >= 0) {
                result.appendCodePoint(target);
            }
        }
        return result.toString();
    }

    /** Maps each character of the second argument to its replacement, or to -1 if it is removed. */
    private static Int2IntMap mapCharacters(Row row) {
        int[] sources = row.getString(1).codePoints().toArray();
        int[] targets = row.getString(2).codePoints().toArray();
        Int2IntMap targetsBySource = new Int2IntOpenHashMap();
        for (int index = 0; index < sources.length; index++) {
            targetsBySource.putIfAbsent(sources[index], index < targets.length ? targets[index] : -1);
        }
        return targetsBySource;
    }

    private static String overlayText(Row row) {
        String text = row.getString(0);
        String replacement = row.getString(1);
        long start = row.getLong(2);
        if (start <= 0) {
            throw new NyalaException(SUBSTRING_ERROR, "negative substring length not allowed");
        }
        long end = Integers.checkRange(
                start + row.getInt(3, replacement.codePointCount(0, replacement.length())), TypeKind.INTEGER);
        return text.substring(0, skipCodePoints(text, start - 1))
                + replacement
                + text.substring(skipCodePoints(text, end - 1));
    }

    private static String convertCodePoint(int codePoint) {
        if (codePoint < 0) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "character number must be positive");
        }
        if (codePoint == 0
                || !Character.isValidCodePoint(codePoint)
                || Character.getType(codePoint) == Character.SURROGATE) {
            throw new NyalaException(
                    PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: " + codePoint);
        }
        return Character.toString(codePoint);
    }

    private static @Nullable List<?> splitText(Row row) {
        if (row.isNull(0)) {
            return null;
        }
        Object nullText = row.findValue(2);
        EvaluationBudget.reserveScratchBytes(2L * row.getLength(0));
        List<@Nullable String> fields = new ArrayList<>();
        SliceKernels.splitText(
                row.getData(0),
                row.getStart(0),
                row.getEnd(0),
                row.getData(1),
                row.getStart(1),
                row.isNull(1) ? -1 : row.getLength(1),
                (start, length) -> {
                    String field = new String(row.getData(0), start, length, UTF_8);
                    fields.add(field.equals(nullText) ? null : field);
                });
        return fields;
    }
}

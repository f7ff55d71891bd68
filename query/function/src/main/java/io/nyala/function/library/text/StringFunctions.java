package io.nyala.function.library.text;

import io.nyala.function.CoercionContext;
import io.nyala.function.cast.Coercions;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.SliceKernels;
import io.nyala.function.kernel.StringKernels;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.text.ColumnText;
import io.nyala.function.type.Padding;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;

/** The string functions that run on UTF-8 bytes. */
public final class StringFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        FUNCTIONS
                .declareStable("||(N, N) N for text bytea", "Concatenation.")
                .rewriteCall(StringFunctions::buildConcatenation);
        FUNCTIONS
                .declareStable("||(text, anynonarray) text", "Concatenation with the text of another value.")
                .rewriteCall(StringFunctions::buildConcatenation);
        FUNCTIONS
                .declareStable("||(anynonarray, text) text", "Concatenation with the text of another value.")
                .rewriteCall(StringFunctions::buildConcatenation);
        FUNCTIONS
                .declareStable("$concat(N...) N for text bytea", "A chain of || operators.")
                .markInternal()
                .bindKernel(_ -> (arguments, rowCount) -> StringKernels.concatenateValues(arguments, rowCount, true));
        FUNCTIONS
                .declareStable("$pad(bpchar) text", "The text with its trailing spaces.")
                .markInternal()
                .markInfallible()
                .bindKernel(site ->
                        (arguments, _) -> ColumnText.formatVector(site.getType(0), arguments[0], site.context()));
        FUNCTIONS
                .declareStable("$unpad(T) T", "The value without the trailing spaces of its bpchar parts.")
                .markInternal()
                .markInfallible()
                .bindKernel(site -> (arguments, _) -> Padding.removeVectorPadding(arguments[0], site.resultType()));
        declareMeasures();
        declareSlices();
        FUNCTIONS
                .declareStable("lower(text) text", "The text in lower case.")
                .bindKernel(_ -> (arguments, rowCount) -> StringKernels.convertCase(arguments, rowCount, false));
        FUNCTIONS
                .declareStable("upper(text) text", "The text in upper case.")
                .bindKernel(_ -> (arguments, rowCount) -> StringKernels.convertCase(arguments, rowCount, true));
        FUNCTIONS
                .declareStable(
                        "replace(text, text, text) text",
                        "Replaces each occurrence of the second argument by the third.")
                .bindKernel(_ -> StringKernels::replaceOccurrences);
    }

    private StringFunctions() {}

    private static void declareMeasures() {
        FUNCTIONS
                .declareStable("length char_length character_length(text) int4", "The number of characters.")
                .markInfallible()
                .bindKernel(_ -> StringKernels::countCharacters);
        FUNCTIONS
                .declareStable("length(bytea) int4", "The number of bytes.")
                .markInfallible()
                .bindKernel(_ -> StringKernels::countBytes);
        FUNCTIONS
                .declareStable("octet_length(N) int4 for text bytea", "The number of bytes.")
                .markInfallible()
                .bindKernel(_ -> StringKernels::countBytes);
        FUNCTIONS
                .declareStable("octet_length(bpchar) int4", "The number of bytes, with the padding.")
                .rewriteCall(arguments ->
                        FunctionCatalog.buildCall("octet_length", LikeFunctions.restorePadding(arguments.getFirst())));
        FUNCTIONS
                .declareStable("bit_length(N) int4 for text bytea", "The number of bits.")
                .rewriteCall(arguments -> FunctionCatalog.buildCall(
                        "*",
                        FunctionCatalog.buildCall("octet_length", arguments.getFirst()),
                        new Literal(8L, DataType.INTEGER)));
        FUNCTIONS
                .declareStable(
                        "strpos position(text, text) int4",
                        "The position of the second argument in the first, or 0. Also position(second IN first).")
                .markInfallible()
                .bindKernel(_ -> StringKernels::findPositions);
        FUNCTIONS
                .declareStable("starts_with ^@(text, text) bool", "Whether the first argument starts with the second.")
                .markInfallible()
                .bindKernel(_ -> StringKernels::testPrefixes);
    }

    private static void declareSlices() {
        FUNCTIONS
                .declareStable(
                        "substring substr(text, int4, int4?) text", "The characters from a position, up to a count.")
                .bindKernel(_ -> SliceKernels::extractSubstrings);
        FUNCTIONS
                .declareStable("left(text, int4) text", "The first n characters, or all but the last -n.")
                .markInfallible()
                .bindKernel(_ -> (arguments, rowCount) -> SliceKernels.extractSides(arguments, rowCount, true));
        FUNCTIONS
                .declareStable("right(text, int4) text", "The last n characters, or all but the first -n.")
                .markInfallible()
                .bindKernel(_ -> (arguments, rowCount) -> SliceKernels.extractSides(arguments, rowCount, false));
        FUNCTIONS
                .declareStable(
                        "btrim(text, text?) text",
                        "Removes spaces, or the given characters, from both ends. Also trim.")
                .markInfallible()
                .bindKernel(_ -> (arguments, rowCount) -> SliceKernels.trimCharacters(arguments, rowCount, true, true));
        FUNCTIONS
                .declareStable("ltrim(text, text?) text", "Removes spaces, or the given characters, from the start.")
                .markInfallible()
                .bindKernel(
                        _ -> (arguments, rowCount) -> SliceKernels.trimCharacters(arguments, rowCount, true, false));
        FUNCTIONS
                .declareStable("rtrim(text, text?) text", "Removes spaces, or the given characters, from the end.")
                .markInfallible()
                .bindKernel(
                        _ -> (arguments, rowCount) -> SliceKernels.trimCharacters(arguments, rowCount, false, true));
        FUNCTIONS
                .declareStable(
                        "split_part(text, text, int4) text",
                        "Field n between delimiters, counted from the end if n is negative.")
                .bindKernel(_ -> SliceKernels::extractFields);
    }

    private static Expression buildConcatenation(List<Expression> operands) {
        boolean isBinary = operands.stream().allMatch(operand -> operand.type().kind() == TypeKind.BYTEA);
        DataType type = isBinary ? DataType.BYTEA : DataType.TEXT;
        return new Call(
                "$concat",
                operands.stream()
                        .map(operand -> Coercions.coerceExpression(operand, type, CoercionContext.EXPLICIT))
                        .toList(),
                type);
    }
}

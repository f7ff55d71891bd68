package io.nyala.function.text;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.PROGRAM_LIMIT_EXCEEDED;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationBudget;
import java.text.Normalizer;
import java.util.Locale;

/** Unicode normalization, to a form whose name is NFC, NFD, NFKC or NFKD. */
public final class NormalForms {
    private static final int MAX_COMBINING_MARK_COUNT = 256;

    /** One character decomposes into at most 18, which are buffered and then copied. */
    private static final long MAX_NORMALIZED_BYTES_PER_CHARACTER = 18 * 6;

    private NormalForms() {}

    public static String normalizeText(String text, String formName) {
        return Normalizer.normalize(checkCombiningMarks(text), parseNormalForm(formName));
    }

    public static boolean isNormalized(String text, String formName) {
        return Normalizer.isNormalized(checkCombiningMarks(text), parseNormalForm(formName));
    }

    /** The JDK sorts each run of combining marks in quadratic time, and cannot be cancelled. */
    private static String checkCombiningMarks(String text) {
        int runLength = 0;
        for (int character : text.codePoints().toArray()) {
            int type = Character.getType(character);
            runLength = type == Character.NON_SPACING_MARK
                            || type == Character.COMBINING_SPACING_MARK
                            || type == Character.MODIFIER_LETTER
                    ? runLength + 1
                    : 0;
            if (runLength > MAX_COMBINING_MARK_COUNT) {
                throw new NyalaException(
                        PROGRAM_LIMIT_EXCEEDED,
                        "cannot normalize more than " + MAX_COMBINING_MARK_COUNT + " consecutive combining marks");
            }
        }
        EvaluationBudget.reserveScratchBytes(MAX_NORMALIZED_BYTES_PER_CHARACTER * text.length());
        return text;
    }

    private static Normalizer.Form parseNormalForm(String name) {
        try {
            return Normalizer.Form.valueOf(name.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "invalid normalization form: " + name, e);
        }
    }
}

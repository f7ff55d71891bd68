package io.nyala.coordinator.security;

import com.ongres.stringprep.Tables;
import java.text.Normalizer;
import java.util.Arrays;

/** SASLprep (RFC 4013) as libpq applies it to passwords. It differs from the RFC in checking before normalization. */
final class SaslPrep {
    private SaslPrep() {}

    /** Returns the normalized password, or password itself if SASLprep prohibits it. */
    static String preparePassword(String password) {
        int[] codePoints = password.codePoints()
                .map(codePoint -> Tables.prohibitionNonAsciiSpace(codePoint) ? ' ' : codePoint)
                .filter(codePoint -> !Tables.mapToNothing(codePoint))
                .toArray();
        if (codePoints.length == 0
                || Arrays.stream(codePoints).anyMatch(SaslPrep::isProhibited)
                || hasMixedDirections(codePoints)) {
            return password;
        }
        return Normalizer.normalize(new String(codePoints, 0, codePoints.length), Normalizer.Form.NFKC);
    }

    private static boolean isProhibited(int codePoint) {
        return Tables.unassignedCodePoints(codePoint)
                || Tables.prohibitionAsciiControl(codePoint)
                || Tables.prohibitionNonAsciiControl(codePoint)
                || Tables.prohibitionPrivateUse(codePoint)
                || Tables.prohibitionNonCharacterCodePoints(codePoint)
                || Tables.prohibitionSurrogateCodes(codePoint)
                || Tables.prohibitionInappropriatePlainText(codePoint)
                || Tables.prohibitionInappropriateCanonicalRepresentation(codePoint)
                || Tables.prohibitionChangeDisplayProperties(codePoint)
                || Tables.prohibitionTaggingCharacters(codePoint);
    }

    /** Text with a right-to-left character must begin and end with one, and contain no left-to-right character. */
    private static boolean hasMixedDirections(int[] codePoints) {
        return Arrays.stream(codePoints).anyMatch(Tables::bidirectionalPropertyRorAL)
                && (Arrays.stream(codePoints).anyMatch(Tables::bidirectionalPropertyL)
                        || !Tables.bidirectionalPropertyRorAL(codePoints[0])
                        || !Tables.bidirectionalPropertyRorAL(codePoints[codePoints.length - 1]));
    }
}

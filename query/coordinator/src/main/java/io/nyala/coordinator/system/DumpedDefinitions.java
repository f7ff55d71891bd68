package io.nyala.coordinator.system;

import io.nyala.analyzer.PrintedText;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/**
 * Fails a dump that has a definition without an equivalent text. psql continues after an error, so its restore would omit
 * that object, which may be a restrictive policy. Other sessions get the marked text, so that a listing does not fail.
 */
final class DumpedDefinitions {
    private DumpedDefinitions() {}

    /** pg_dump empties the search path. */
    static boolean isDumping(CatalogView catalog) {
        return catalog.getSearchPath().isEmpty();
    }

    static String getText(CatalogView catalog, PrintedText printed, String objectKind, String objectName) {
        if (printed.problem() != null && isDumping(catalog)) {
            throw createError(objectKind + " " + objectName + " cannot be dumped, because no text equals it: "
                    + printed.problem());
        }
        return printed.formatMarkedText(objectKind);
    }

    /** Implements pg_get_expr, which pg_dump applies to the policies of only those tables that it dumps. */
    static String getExpression(CatalogView catalog, String markedText) {
        String marker = isDumping(catalog) ? PrintedText.findMarker(markedText) : null;
        if (marker != null) {
            throw createError("a definition cannot be dumped, because " + marker);
        }
        return markedText;
    }

    private static NyalaException createError(String message) {
        return new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, message)
                .withHint(
                        "SHOW CREATE VIEW, SHOW FUNCTIONS or pg_policies shows its text. Define it again or drop it, or leave its table, view or schema out with pg_dump --exclude-table or --exclude-schema.");
    }
}

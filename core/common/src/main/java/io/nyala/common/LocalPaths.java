package io.nyala.common;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the paths that users give. Path.of alone takes s3://bucket for a relative path in a directory named "s3:". */
public final class LocalPaths {
    /** One slash suffices, as in file:/data and dbfs:/data. Schemes can be nested, as in jdbc:postgresql://host. */
    private static final Pattern URL_PREFIX = Pattern.compile("\\s*([A-Za-z][-+.:\\w]*:/+)");

    private LocalPaths() {}

    /** Throws for a URL. The message has only its scheme, since the rest may hold a password. */
    public static Path parsePath(String text) {
        Matcher prefix = URL_PREFIX.matcher(text);
        if (prefix.lookingAt()) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "expected a local path; URLs such as " + prefix.group(1) + " are not supported here");
        }
        return Path.of(text);
    }
}

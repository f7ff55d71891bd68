package io.nyala.external.store;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An object or a directory. As in Hadoop and Iceberg, a URL has no percent-encoding.
 *
 * @param bucket empty for a file
 * @param key the path, without a leading or trailing slash
 */
public record ObjectUrl(String bucket, String key) {
    private static final Pattern URL_PATTERN = Pattern.compile(
            "(?:s3[an]?://([a-zA-Z0-9][\\w.-]*)(?:/|$)|file:(?:///|/(?!/))|/(?!/))([^\\x00]*?)/?", Pattern.DOTALL);
    private static final Pattern DOT_SEGMENT = Pattern.compile("(^|/)\\.\\.?(/|\\z)");

    /** @param text URLs separated by commas */
    public static List<ObjectUrl> parseUrls(String text) {
        return Arrays.stream(text.split(",", -1))
                .map(String::strip)
                .filter(url -> !url.isEmpty())
                .map(ObjectUrl::parseUrl)
                .toList();
    }

    public static ObjectUrl parseUrl(String text) {
        Matcher matcher = URL_PATTERN.matcher(text);
        if (!matcher.matches() || DOT_SEGMENT.matcher(matcher.group(2)).find()) {
            throw new NyalaException(SqlState.INVALID_PARAMETER_VALUE, "invalid location \"" + text + "\"")
                    .withHint("Use s3://bucket/path or file:///path, without the segments \".\" and \"..\".");
        }
        return new ObjectUrl(Objects.requireNonNullElse(matcher.group(1), ""), matcher.group(2));
    }

    public boolean isFile() {
        return bucket.isEmpty();
    }

    /** Returns the prefix of the keys in this directory. */
    public String getDirectoryPrefix() {
        return key.isEmpty() ? "" : key + "/";
    }

    public ObjectUrl resolvePath(String relativePath) {
        return new ObjectUrl(bucket, getDirectoryPrefix() + relativePath);
    }

    public @Nullable ObjectUrl findParent() {
        return key.isEmpty() ? null : new ObjectUrl(bucket, key.substring(0, Math.max(0, key.lastIndexOf('/'))));
    }

    public boolean containsUrl(ObjectUrl other) {
        return bucket.equals(other.bucket) && other.getDirectoryPrefix().startsWith(getDirectoryPrefix());
    }

    @Override
    public String toString() {
        return (isFile() ? "file://" : "s3://" + bucket) + "/" + key;
    }
}

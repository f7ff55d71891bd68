package io.nyala.cli.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Text that has been split at the semicolons outside quotes and comments.
 *
 * @param statements the statements that end with a semicolon, without it
 * @param remainder the unfinished statement at the end, or an empty string
 */
record SqlScript(List<String> statements, String remainder) {
    private static final String LINE_COMMENT = "--[^\\n\\r]*+";
    private static final String WORD_START = "[A-Za-z_\\P{ASCII}]";
    private static final String WORD_PART = "[\\w\\P{ASCII}]";
    /** After a line break, a further quoted part continues the string, and has backslash escapes too. */
    private static final String ESCAPE_STRING =
            "[eE]'(?:[^'\\\\]++|\\\\.|''|'[ \\t\\f]*+(?:%1$s)?[\\n\\r](?:[ \\t\\f\\n\\r]++|%1$s)*+')*+'?"
                    .formatted(LINE_COMMENT);

    /** The server's tokens. A quoted one without its closing quote extends to the end of the text. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?<skipped>\\s++|" + LINE_COMMENT + ")|" + ESCAPE_STRING + "|'[^']*+'?|\"[^\"]*+\"?"
                    + "|(?<tag>\\$(?:" + WORD_START + WORD_PART + "*+)?\\$).*?(?:\\k<tag>|\\z)|/\\*|"
                    + WORD_START + "(?:" + WORD_PART + "++|\\$)*+|.",
            Pattern.DOTALL);

    private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");

    static SqlScript splitText(String text) {
        List<String> statements = new ArrayList<>();
        Matcher matcher = TOKEN.matcher(text);
        int statementStart = -1;
        int offset = 0;
        while (matcher.region(offset, text.length()).lookingAt()) {
            int commentEnd = matcher.group().equals("/*") ? findCommentEnd(text, offset) : -1;
            if (matcher.group().equals(";")) {
                if (statementStart >= 0) {
                    statements.add(text.substring(statementStart, offset));
                }
                statementStart = -1;
            } else if (statementStart < 0 && commentEnd < 0 && matcher.group("skipped") == null) {
                statementStart = offset;
            }
            boolean isOpenComment = matcher.group().equals("/*") && commentEnd < 0;
            offset = isOpenComment ? text.length() : Math.max(commentEnd, matcher.end());
        }
        return new SqlScript(statements, statementStart < 0 ? "" : text.substring(statementStart));
    }

    /** Returns the offset after the block comment at start, which may nest, or -1 if it is not closed. */
    private static int findCommentEnd(String text, int start) {
        Matcher matcher = COMMENT_MARK.matcher(text).region(start, text.length());
        int depth = 0;
        while (matcher.find()) {
            depth += matcher.group().equals("/*") ? 1 : -1;
            if (depth == 0) {
                return matcher.end();
            }
        }
        return -1;
    }
}

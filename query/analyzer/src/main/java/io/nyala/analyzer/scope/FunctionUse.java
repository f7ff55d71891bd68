package io.nyala.analyzer.scope;

import io.nyala.parser.SourceToken;
import io.nyala.vector.type.DataType;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A call of a SQL function in a stored text, and what the text needs in order to name the same function today.
 *
 * @param qualifier the schema to print instead of the written one, or null if the written name suffices
 * @param castTypes the types of the parameters if a later overload would take the call, and otherwise empty
 */
public record FunctionUse(int position, @Nullable String qualifier, List<DataType> castTypes) {
    /** Returns the new text of tokens, which are those of text, by their index. */
    public Map<Integer, String> listReplacements(String text, List<SourceToken> tokens) {
        Map<Integer, String> replacements = new HashMap<>();
        int index = tokens.stream().map(SourceToken::position).toList().indexOf(position);
        if (qualifier != null) {
            for (; tokens.get(index + 1).syntax().equals("."); index += 2) {
                replacements.put(index, "");
                replacements.put(index + 1, "");
            }
            SourceToken name = tokens.get(index);
            replacements.put(index, qualifier + "." + text.substring(name.startIndex(), name.endIndex()));
        }
        int depth = 0;
        for (Iterator<DataType> types = castTypes.iterator(); types.hasNext(); index++) {
            String syntax = tokens.get(index).syntax();
            if (depth == 0 && syntax.equals("(")) {
                replacements.put(index, "(CAST(");
            } else if (depth == 1 && syntax.matches("[,)]")) {
                replacements.put(
                        index, " AS " + types.next().formatDeclaration() + (types.hasNext() ? "), CAST(" : "))"));
            }
            depth += syntax.matches("[(\\[]") ? 1 : syntax.matches("[)\\]]") ? -1 : 0;
        }
        return replacements;
    }
}

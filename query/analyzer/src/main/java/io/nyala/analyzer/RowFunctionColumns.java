package io.nyala.analyzer;

import static io.nyala.function.text.SqlQuoting.quoteIdentifier;

import io.nyala.analyzer.scope.SourceMap;
import io.nyala.analyzer.scope.SourceMap.RecordUse;
import io.nyala.analyzer.scope.SourceMap.RowFunction;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Selects the columns that a view knows from the current ones of a function in FROM. It does so by position, since names can repeat. */
final class RowFunctionColumns {
    private final List<String> aliases = new ArrayList<>();
    private final List<String> items = new ArrayList<>();

    RowFunctionColumns(RowFunction function, SourceMap sourceMap) {
        List<RecordUse> uses = sourceMap.listRecordUses(function);
        for (Column output : function.outputs()) {
            int firstIndex = aliases.size();
            List<String> currentNames =
                    output.type().kind() == TypeKind.RECORD ? output.type().fieldNames() : List.of(output.name());
            currentNames.forEach(_ -> aliases.add("column" + (aliases.size() + 1)));
            RecordUse use = uses.stream()
                    .filter(candidate -> candidate.row().equals(output))
                    .findFirst()
                    .orElse(null);
            if (use == null) {
                for (int index = 0; index < currentNames.size(); index++) {
                    addItem(firstIndex + index, currentNames.get(index));
                }
            } else {
                use.currentNames()
                        .forEach((name, currentName) -> addItem(firstIndex + currentNames.indexOf(currentName), name));
            }
        }
    }

    /** Whether the positions are the same in every style, which gives a relation that the text names its known or its current columns. */
    static boolean hasFixedPositions(RowFunction function, SourceMap sourceMap) {
        return sourceMap.listRecordUses(function).stream().noneMatch(use -> use.isOwnRow() && use.isChanged());
    }

    /** Returns a distinct alias for each current column. */
    List<String> getAliases() {
        return aliases;
    }

    /** Returns the select list over getAliases. */
    String formatItems() {
        return String.join(", ", items);
    }

    private void addItem(int columnIndex, String name) {
        items.add(aliases.get(columnIndex) + " AS " + quoteIdentifier(name));
    }
}

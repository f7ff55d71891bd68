package io.nyala.plan;

import io.nyala.function.expression.Expression;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The columns of an analyzed plan whose values are those of table columns, unchanged. Only their types were declared. */
public final class StoredColumns {
    private final Set<Expression> columns = new HashSet<>();
    private final Set<PlanNode> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());

    public StoredColumns(PlanNode root) {
        collectColumns(root);
    }

    public boolean containsColumn(Expression value) {
        return columns.contains(value);
    }

    private void collectColumns(PlanNode node) {
        if (!visitedNodes.add(node)) {
            return;
        }
        node.getInputs().forEach(this::collectColumns);
        List<? extends List<? extends Expression>> sources = switch (node) {
            case PlanNode.Project project -> List.of(project.expressions());
            case PlanNode.UnionAll union -> union.inputColumns();
            default -> List.of();
        };
        if (node instanceof PlanNode.TableScan || !sources.isEmpty()) {
            List<Expression.Column> outputs = node.getOutputColumns();
            IntStream.range(0, outputs.size())
                    .filter(index -> sources.stream().allMatch(source -> columns.contains(source.get(index))))
                    .forEach(index -> columns.add(outputs.get(index)));
        }
    }
}

package io.nyala.optimizer.estimate;

import java.nio.file.Path;
import java.io.UncheckedIOException;
import io.nyala.optimizer.tree.Predicates;
import java.nio.file.Files;
import java.util.List;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import java.io.IOException;
import java.io.Reader;
import java.util.Properties;

/** A prototype. The file in NYALA_FREQUENT_VALUES has lines "column.value=share", and "column=share" for any other value. */
final class FrequentValues {
    private static final Properties SHARES = new Properties();

    static {
        String fileName = System.getenv("NYALA_FREQUENT_VALUES");
        if (fileName != null) {
            try (Reader reader = Files.newBufferedReader(Path.of(fileName))) {
                SHARES.load(reader);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private FrequentValues() {}

    /** Returns the ratio of the true selectivity of the equalities among conjuncts to the uniform one. */
    static double computeFactor(String tableName, List<Expression> conjuncts, ColumnEstimates columns) {
        double factor = 1;
        for (Expression conjunct : conjuncts) {
            List<Expression> operands = conjunct.getChildren();
            if ((Predicates.isEquality(conjunct) || conjunct instanceof Expression.InList) && operands.getFirst() instanceof Column column) {
                String prefix = tableName.substring(tableName.lastIndexOf('.') + 1) + "." + column.name();
                double share = 0;
                for (Expression operand : operands) {
                    if (operand instanceof Literal literal) {
                        share += Double.parseDouble(SHARES.getProperty(prefix + "." + literal.value(), SHARES.getProperty(prefix, "0")));
                    }
                }
                factor *= share == 0 ? 1 : share / (operands.size() - 1) / columns.estimateExpression(column).getValueShare();
            }
        }
        return factor;
    }
}

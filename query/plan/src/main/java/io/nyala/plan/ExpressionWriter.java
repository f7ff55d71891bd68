package io.nyala.plan;

import com.google.protobuf.CodedOutputStream;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.WireTags.ExpressionTag;
import io.nyala.vector.codec.ValueCodec;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes expressions, columns and types. A column or type is written as its index in order of first use, and the
 * first use is followed by its definition.
 */
class ExpressionWriter {
    final CodedOutputStream output;
    private final Map<Integer, Integer> columnIndexesById = new HashMap<>();
    private final List<DataType> types = new ArrayList<>();

    ExpressionWriter(CodedOutputStream output) {
        this.output = output;
    }

    final void writeExpression(Expression expression) throws IOException {
        switch (expression) {
            case Column column -> {
                writeEnum(ExpressionTag.COLUMN);
                writeColumn(column);
            }
            case Expression.Literal literal -> {
                writeEnum(ExpressionTag.LITERAL);
                ValueCodec.writeValue(output, literal.value());
                writeType(literal.type());
            }
            case Expression.Call call -> {
                writeEnum(ExpressionTag.CALL);
                output.writeStringNoTag(call.name());
                writeExpressions(call.arguments());
                writeType(call.type());
            }
            case Expression.Cast cast -> {
                writeEnum(ExpressionTag.CAST);
                writeExpression(cast.operand());
                writeType(cast.type());
                output.writeBoolNoTag(cast.isExplicit());
            }
            case Expression.Coalesce coalesce -> {
                writeEnum(ExpressionTag.COALESCE);
                writeExpressions(coalesce.operands());
                writeType(coalesce.type());
            }
            case Expression.Case node -> {
                writeEnum(ExpressionTag.CASE);
                writeExpressions(node.conditions());
                writeExpressions(node.results());
                writeExpression(node.defaultResult());
                writeType(node.type());
            }
            case Expression.Condition condition -> writeCondition(condition);
        }
    }

    private void writeCondition(Expression.Condition condition) throws IOException {
        switch (condition) {
            case Expression.Comparison comparison -> {
                writeEnum(ExpressionTag.COMPARISON);
                writeEnum(comparison.operator());
                writeExpression(comparison.left());
                writeExpression(comparison.right());
            }
            case Expression.And and -> {
                writeEnum(ExpressionTag.AND);
                writeExpressions(and.operands());
            }
            case Expression.Or or -> {
                writeEnum(ExpressionTag.OR);
                writeExpressions(or.operands());
            }
            case Expression.Not not -> {
                writeEnum(ExpressionTag.NOT);
                writeExpression(not.operand());
            }
            case Expression.IsNull isNull -> {
                writeEnum(ExpressionTag.IS_NULL);
                writeExpression(isNull.operand());
            }
            case Expression.InList inList -> {
                writeEnum(ExpressionTag.IN_LIST);
                writeExpression(inList.operand());
                writeExpressions(inList.candidates());
            }
        }
    }

    final void writeExpressions(List<Expression> expressions) throws IOException {
        output.writeUInt32NoTag(expressions.size());
        for (Expression expression : expressions) {
            writeExpression(expression);
        }
    }

    final void writeColumn(Column column) throws IOException {
        int nextIndex = columnIndexesById.size();
        Integer index = columnIndexesById.putIfAbsent(column.id(), nextIndex);
        output.writeUInt32NoTag(index == null ? nextIndex : index);
        if (index == null) {
            output.writeUInt32NoTag(column.id());
            output.writeStringNoTag(column.name());
            writeType(column.type());
        }
    }

    final void writeNullableColumn(@Nullable Column column) throws IOException {
        output.writeBoolNoTag(column != null);
        if (column != null) {
            writeColumn(column);
        }
    }

    final void writeColumns(List<Column> columns) throws IOException {
        output.writeUInt32NoTag(columns.size());
        for (Column column : columns) {
            writeColumn(column);
        }
    }

    final void writeEnum(Enum<?> constant) throws IOException {
        output.writeUInt32NoTag(constant.ordinal());
    }

    private void writeType(DataType type) throws IOException {
        int index = types.indexOf(type);
        output.writeUInt32NoTag(index < 0 ? types.size() : index);
        if (index < 0) {
            types.add(type);
            List<Integer> numbers = ValueCodec.encodeType(type);
            output.writeUInt32NoTag(numbers.size());
            for (int number : numbers) {
                output.writeUInt32NoTag(number);
            }
        }
    }
}

package io.nyala.plan;

import com.google.protobuf.CodedInputStream;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.WireTags.ExpressionTag;
import io.nyala.vector.codec.ValueCodec;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the output of ExpressionWriter. */
class ExpressionReader {
    final CodedInputStream input;
    private final List<Column> columns = new ArrayList<>();
    private final List<DataType> types = new ArrayList<>();

    interface ElementReader<T> {
        T readElement() throws IOException;
    }

    ExpressionReader(CodedInputStream input) {
        this.input = input;
    }

    final Expression readExpression() throws IOException {
        return switch (readEnum(ExpressionTag.values())) {
            case COLUMN -> readColumn();
            case LITERAL -> new Expression.Literal(ValueCodec.readValue(input), readType());
            case CALL -> new Expression.Call(input.readString(), readExpressions(), readType());
            case CAST -> new Expression.Cast(readExpression(), readType(), input.readBool());
            case COALESCE -> new Expression.Coalesce(readExpressions(), readType());
            case CASE -> new Expression.Case(readExpressions(), readExpressions(), readExpression(), readType());
            case COMPARISON ->
                new Expression.Comparison(readEnum(ComparisonOperator.values()), readExpression(), readExpression());
            case AND -> new Expression.And(readExpressions());
            case OR -> new Expression.Or(readExpressions());
            case NOT -> new Expression.Not(readExpression());
            case IS_NULL -> new Expression.IsNull(readExpression());
            case IN_LIST -> new Expression.InList(readExpression(), readExpressions());
        };
    }

    final List<Expression> readExpressions() throws IOException {
        return readList(this::readExpression);
    }

    final Column readColumn() throws IOException {
        int index = input.readUInt32();
        if (index == columns.size()) {
            columns.add(new Column(input.readUInt32(), input.readString(), readType()));
        }
        return columns.get(index);
    }

    final @Nullable Column readNullableColumn() throws IOException {
        return input.readBool() ? readColumn() : null;
    }

    final List<Column> readColumns() throws IOException {
        return readList(this::readColumn);
    }

    final <T> List<T> readList(ElementReader<T> reader) throws IOException {
        List<T> elements = new ArrayList<>();
        for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
            elements.add(reader.readElement());
        }
        return elements;
    }

    final <T extends Enum<T>> T readEnum(T[] constants) throws IOException {
        return constants[input.readUInt32()];
    }

    private DataType readType() throws IOException {
        int index = input.readUInt32();
        if (index == types.size()) {
            types.add(ValueCodec.decodeType(readList(input::readUInt32)));
        }
        return types.get(index);
    }
}

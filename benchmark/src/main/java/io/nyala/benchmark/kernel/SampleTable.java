package io.nyala.benchmark.kernel;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.Parameters;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Projection;
import io.nyala.function.SessionFunctions;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.state.Snapshots;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The benchmark's table. Both engines compute its columns from a pseudorandom bigint r by the same SQL. */
final class SampleTable {
    static final EvaluationContext CONTEXT = new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);

    private static final String MOMENT = "TIMESTAMP '2024-01-01' + INTERVAL '1 second' * (r % 63000000)";
    private static final String SELECT_LIST = """
            r % 2000000000 AS id, CAST(r % 50 AS integer) AS quantity, CAST(r % 61 AS integer) AS bucket,
            CASE WHEN r % 7 > 0 THEN CAST(r % 53 AS integer) END AS optional,
            CAST(r % 9999991 * 0.01 AS numeric(12,2)) AS price, CAST(r % 11 * 0.01 AS numeric(12,2)) AS discount,
            CAST(r % 99991 AS double precision) / 97 AS weight, DATE '2024-01-01' + CAST(r % 727 AS integer) AS day,
            'c-' || CAST(r % 997 AS text) AS code, md5(CAST(r AS text)) AS remark, CAST(r % 999983 AS text) AS digits,
            CAST(CAST(r % 9999991 * 0.01 AS numeric(12,2)) AS text) AS price_text,
            CAST('{"id": ' || CAST(r AS text) || ', "code": "c-' || CAST(r % 997 AS text) || '"}' AS json) AS document,
            """ + MOMENT + " AS moment, CAST(" + MOMENT + " AS text) AS moment_text";

    /** A quadratic residue, so that branch predictors find no pattern. */
    private static final String RANDOM_VALUE = "(i * 48271 % 2147483647) * (i * 16807 % 2147483629) % 2147483587";

    final List<Column> columns;
    final List<Batch> batches = new ArrayList<>();

    /** rowCount is a multiple of Batch.TARGET_ROW_COUNT. */
    SampleTable(int rowCount) {
        List<Column> index = List.of(new Column(0, "i", DataType.BIGINT));
        List<Column> random = List.of(new Column(0, "r", DataType.BIGINT));
        PlanNode.Project definition = analyzeSelectList(SELECT_LIST, random);
        Projection randomizer = ExpressionCompiler.compileProjection(
                analyzeSelectList(RANDOM_VALUE, index).expressions(), index, CONTEXT);
        Projection generator = ExpressionCompiler.compileProjection(definition.expressions(), random, CONTEXT);
        columns = definition.outputs();
        for (int firstRow = 0; firstRow < rowCount; firstRow += Batch.TARGET_ROW_COUNT) {
            long[] indexes = LongStream.range(firstRow, firstRow + Batch.TARGET_ROW_COUNT)
                    .toArray();
            batches.add(generator.projectBatch(randomizer.projectBatch(
                    new Batch(new Vector[] {new LongVector(indexes, null, indexes.length)}, indexes.length))));
        }
    }

    static String getDuckDbDefinition(int rowCount) {
        return "CREATE TABLE sample AS SELECT " + SELECT_LIST + " FROM (SELECT " + RANDOM_VALUE + " AS r FROM range("
                + rowCount + ") AS numbers (i))";
    }

    int getColumnIndex(String name) {
        return columns.stream().map(Column::name).toList().indexOf(name);
    }

    /** Returns a projection whose folded expressions refer to inputs. */
    static PlanNode.Project analyzeSelectList(String selectList, List<Column> inputs) {
        String source = inputs.stream()
                .map(input -> "CAST(NULL AS " + input.type() + ") AS " + input.name())
                .collect(Collectors.joining(", "));
        Statement statement = SqlParser.parseStatements(
                        "SELECT " + selectList + " FROM (SELECT " + source + ") AS sample")
                .getFirst()
                .statement();
        AnalysisContext context = new AnalysisContext(
                Snapshots.createEmpty(),
                List.of(),
                "admin",
                (_, _) -> null,
                CONTEXT,
                Parameters.NONE,
                new ColumnAllocator());
        PlanNode.Project project = (PlanNode.Project) new Analyzer(context)
                .analyzeQuery(((Statement.Select) statement).query())
                .root();
        Map<Column, Column> replacements = new HashMap<>();
        for (int index = 0; index < inputs.size(); index++) {
            replacements.put(project.input().getOutputColumns().get(index), inputs.get(index));
        }
        List<Expression> expressions = project.expressions().stream()
                .map(expression ->
                        ConstantFolder.foldConstants(Expressions.replaceColumns(expression, replacements), CONTEXT))
                .toList();
        return new PlanNode.Project(project.input(), project.outputs(), expressions);
    }
}

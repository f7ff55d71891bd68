package io.nyala.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.plan.Fragment.Placement;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PlanCodecTest {
    private static final Column ID = new Column(0, "id", DataType.BIGINT);
    private static final Column WEIGHT = new Column(1, "weight", DataType.ofNumeric(12, 2));
    private static final Column TAGS = new Column(2, "tags", DataType.ofArray(DataType.TEXT));
    private static final Column FLAG = new Column(300, "flag", DataType.BOOLEAN);
    private static final List<SortKey> ORDER = List.of(new SortKey(ID, true, false), new SortKey(WEIGHT, false, true));
    private static final List<ScanColumn> SCAN_COLUMNS =
            List.of(new ScanColumn(ID, 1, 0), new ScanColumn(WEIGHT, 7, -1));

    @Test
    void roundTripsEveryNodeAndExpression() {
        Expression condition = new And(List.of(
                new Or(List.of(new Not(FLAG), new IsNull(TAGS))),
                new InList(ID, List.of(new Literal(1L, DataType.BIGINT), new Literal(null, DataType.BIGINT))),
                new Comparison(
                        ComparisonOperator.LESS,
                        new Case(
                                List.of(FLAG),
                                List.of(WEIGHT),
                                new Literal(new BigDecimal("1.50"), WEIGHT.type()),
                                WEIGHT.type()),
                        new Coalesce(
                                List.of(
                                        new Cast(ID, WEIGHT.type(), true),
                                        new Call("abs", List.of(WEIGHT), WEIGHT.type())),
                                WEIGHT.type()))));
        WindowCall.Frame frame = new WindowCall.Frame(
                FrameUnit.RANGE,
                new WindowCall.Bound(BoundKind.PRECEDING, ID),
                new WindowCall.Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
                Exclusion.TIES,
                WEIGHT);
        PlanNode node = new TableScan(3, 1L << 40, "shipments", SCAN_COLUMNS, condition, List.of(ID), true);
        node = new Join(
                JoinKind.MARK,
                new Filter(node, FLAG),
                new RemoteSource(5, List.of(WEIGHT)),
                List.of(new JoinKey(ID, WEIGHT, NullMatching.UNKNOWN)),
                condition,
                FLAG);
        node = new Unnest(node, List.of(new SetCall("unnest", List.of(TAGS), List.of(ID))), WEIGHT);
        node = new Expand(
                new Project(node, List.of(ID), List.of(WEIGHT)), List.of(ID), List.of(List.of(ID), List.of(WEIGHT)));
        node = new Aggregate(
                node,
                List.of(ID),
                List.of(new AggregateCall("sum", List.of(WEIGHT), FLAG, true, ORDER, List.of(TAGS), List.of(WEIGHT))),
                AggregateStep.MERGE);
        node = new Window(node, List.of(ID), ORDER, List.of(new WindowCall("lag", List.of(ID), FLAG, frame, WEIGHT)));
        node = new Limit(
                new TopN(new Sort(new RankFilter(node, List.of(ID), ORDER.getLast(), 3), ORDER), ORDER, 10),
                2,
                Long.MAX_VALUE);
        node = new UnionAll(
                List.of(node, new Values(List.of(ID), List.of(List.of(Literal.TRUE)))),
                List.of(List.of(ID), List.of(WEIGHT)),
                List.of(FLAG));
        node = new RecursiveUnion(4, node, new WorkTableScan(4, List.of(ID)), true, List.of(ID));
        node = new Join(JoinKind.FULL, node, new SharedScan(6, List.of(ID), List.of(3)), List.of(), FLAG, null);
        Fragment fragment = createFragment(
                new TableWrite(node, 17, SCAN_COLUMNS, List.of("id", "wéight"), List.of(2, 1), List.of(1), TAGS));

        assertThat(PlanCodec.decodeFragment(PlanCodec.encodeFragment(fragment))).isEqualTo(fragment);
    }

    @Test
    void decodesNestingBeyondTheMessageRecursionLimit() {
        Expression sum = ID;
        for (int depth = 0; depth < 500; depth++) {
            sum = new Call("+", List.of(sum, ID), DataType.BIGINT);
        }
        ByteString bytes = PlanCodec.encodeFragment(createFragment(new Values(List.of(ID), List.of(List.of(sum)))));

        assertThat(PlanCodec.encodeFragment(PlanCodec.decodeFragment(bytes))).isEqualTo(bytes);
        assertThat(bytes.size()).as("a repeated column takes one byte").isLessThan(500 * 8);
    }

    @Test
    void refusesTruncatedBytes() {
        ByteString bytes = PlanCodec.encodeFragment(createFragment(new RemoteSource(1, List.of(ID, WEIGHT))));

        for (int length = 0; length < bytes.size(); length++) {
            ByteString prefix = bytes.substring(0, length);
            assertThatThrownBy(() -> PlanCodec.decodeFragment(prefix))
                    .isInstanceOf(NyalaException.class)
                    .hasMessageContaining("malformed plan fragment");
        }
    }

    private static Fragment createFragment(PlanNode root) {
        return new Fragment(2, root, Placement.HASH, Fragment.Output.HASH, List.of(ID), 1L << 33, 2);
    }
}

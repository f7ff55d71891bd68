package io.nyala.plan;

import com.google.protobuf.CodedInputStream;
import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.WireTags.NodeTag;
import java.io.IOException;
import java.util.List;

/** Decodes the output of PlanWriter. It relies on Java's left-to-right evaluation of constructor arguments. */
final class PlanReader extends ExpressionReader {
    PlanReader(CodedInputStream input) {
        super(input);
    }

    Fragment readFragment() throws IOException {
        return new Fragment(
                input.readUInt32(),
                readNode(),
                readEnum(Fragment.Placement.values()),
                readEnum(Fragment.Output.values()),
                readColumns(),
                input.readInt64(),
                input.readSInt32(),
                null,
                input.isAtEnd() ? null : new FrequentKeys(readExpression(), input.readBool()));
    }

    private PlanNode readNode() throws IOException {
        return switch (readEnum(NodeTag.values())) {
            case TABLE_SCAN -> readTableScan(false);
            case ROLLUP_SCAN -> readTableScan(true);
            case VALUES -> new PlanNode.Values(readColumns(), readList(this::readExpressions));
            case FILTER -> new PlanNode.Filter(readNode(), readExpression());
            case PROJECT -> new PlanNode.Project(readNode(), readColumns(), readExpressions());
            case UNNEST -> new PlanNode.Unnest(readNode(), readList(this::readSetCall), readNullableColumn());
            case AGGREGATE ->
                new PlanNode.Aggregate(
                        readNode(),
                        readColumns(),
                        readList(this::readAggregateCall),
                        readEnum(PlanNode.AggregateStep.values()));
            case EXPAND -> new PlanNode.Expand(readNode(), readColumns(), readList(this::readExpressions));
            case JOIN -> readJoin();
            case WINDOW ->
                new PlanNode.Window(readNode(), readColumns(), readSortKeys(), readList(this::readWindowCall));
            case RANK_FILTER ->
                createRankFilter(readNode(), readColumns(), readSortKeys().get(0), input.readUInt32());
            case SORT -> new PlanNode.Sort(readNode(), readSortKeys());
            case TOP_N -> new PlanNode.TopN(readNode(), readSortKeys(), input.readInt64());
            case LIMIT -> new PlanNode.Limit(readNode(), input.readInt64(), input.readInt64());
            case UNION_ALL ->
                new PlanNode.UnionAll(readList(this::readNode), readList(this::readColumns), readColumns());
            case RECURSIVE_UNION ->
                new PlanNode.RecursiveUnion(
                        input.readUInt32(), readNode(), readNode(), input.readBool(), readColumns());
            case WORK_TABLE_SCAN -> new PlanNode.WorkTableScan(input.readUInt32(), readColumns());
            case TABLE_WRITE ->
                new PlanNode.TableWrite(
                        readNode(),
                        input.readInt64(),
                        readList(this::readScanColumn),
                        readList(input::readString),
                        readList(input::readUInt32),
                        readList(input::readUInt32),
                        readColumn());
            case SHARED_SCAN -> new PlanNode.SharedScan(input.readUInt32(), readColumns(), readList(input::readUInt32));
            case REMOTE_SOURCE -> new PlanNode.RemoteSource(input.readUInt32(), readColumns());
            case MERGING_REMOTE_SOURCE -> new PlanNode.RemoteSource(input.readUInt32(), readColumns(), readSortKeys());
            case TOP_GROUP_FILTER ->
                new PlanNode.TopGroupFilter(readNode(), (PlanNode.RemoteSource) readNode(), readRanking());
            case GROUP_BOUNDS -> new PlanNode.GroupBounds(input.readUInt32(), readColumns());
            case CANDIDATE_BUCKETS -> new PlanNode.CandidateBuckets(readNode(), readRanking(), readColumn());
        };
    }

    private GroupRanking readRanking() throws IOException {
        return new GroupRanking(
                readColumns(),
                readEnum(GroupRanking.Order.values()),
                readColumns(),
                input.readBool(),
                input.readUInt32(),
                input.readUInt32());
    }

    private PlanNode readTableScan(boolean hasRollup) throws IOException {
        return new PlanNode.TableScan(
                input.readUInt32(),
                input.readInt64(),
                input.readString(),
                readList(this::readScanColumn),
                readExpression(),
                readColumns(),
                input.readBool(),
                hasRollup
                        ? new RollupReference(
                                input.readString(),
                                input.readBytes(),
                                readList(input::readUInt32),
                                input.readUInt32(),
                                input.readBool(),
                                null)
                        : null);
    }

    private PlanNode readJoin() throws IOException {
        return new PlanNode.Join(
                readEnum(JoinKind.values()),
                readNode(),
                readNode(),
                readList(() -> new JoinKey(readColumn(), readColumn(), readEnum(JoinKey.NullMatching.values()))),
                readExpression(),
                readNullableColumn(),
                input.readBool()
                        ? new AsofKey(readColumn(), readEnum(ComparisonOperator.values()), readColumn())
                        : null);
    }

    private PlanNode.ScanColumn readScanColumn() throws IOException {
        return new PlanNode.ScanColumn(
                readColumn(), input.readSInt32(), input.readSInt32(), readList(input::readString));
    }

    private PlanNode.SetCall readSetCall() throws IOException {
        return new PlanNode.SetCall(input.readString(), readExpressions(), readColumns());
    }

    private AggregateCall readAggregateCall() throws IOException {
        return new AggregateCall(
                input.readString(),
                readColumns(),
                readNullableColumn(),
                input.readBool(),
                readSortKeys(),
                readColumns(),
                readColumns());
    }

    private WindowCall readWindowCall() throws IOException {
        return new WindowCall(input.readString(), readColumns(), readNullableColumn(), readFrame(), readColumn());
    }

    private WindowCall.Frame readFrame() throws IOException {
        return new WindowCall.Frame(
                readEnum(FrameUnit.values()),
                readBound(),
                readBound(),
                readEnum(Exclusion.values()),
                readNullableColumn());
    }

    private WindowCall.Bound readBound() throws IOException {
        return new WindowCall.Bound(readEnum(BoundKind.values()), readNullableColumn());
    }

    private List<SortKey> readSortKeys() throws IOException {
        return readList(() -> new SortKey(readColumn(), input.readBool(), input.readBool()));
    }

    private static PlanNode createRankFilter(PlanNode source, List<Column> partitionBy, SortKey key, int rankBits) {
        return new PlanNode.RankFilter(
                source,
                partitionBy,
                key,
                rankBits & ~WireTags.DENSE_RANK_FLAG,
                (rankBits & WireTags.DENSE_RANK_FLAG) != 0);
    }
}

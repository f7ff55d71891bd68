package io.nyala.runtime.cache;

import com.google.protobuf.ByteString;
import io.nyala.execution.cache.AggregateCache;
import io.nyala.execution.cache.CacheKeyBuilder;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanCodec;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the cache keys of a plan. The key of a subplan covers its operators, the files of its scans, and the keys of
 * the fragments that it reads. The analyzer has checked privileges and expanded views before, and parameters, stable
 * functions and the results of key queries have become literals.
 */
final class PlanKeys {
    private final PlannedQuery query;
    private final List<Object> scope;
    private final Map<Integer, Optional<ByteString>> keysByFragmentId = new HashMap<>();
    private final IdentityHashMap<PlanNode, ByteString> encodingsByRoot = new IdentityHashMap<>(4);

    /** @param scope the values that two statements must have in common to share entries */
    PlanKeys(PlannedQuery query, List<Object> scope) {
        this.query = query;
        this.scope = scope;
    }

    Optional<ByteString> findResultKey() {
        return findFragmentKey(query.plan().getRootFragment().id());
    }

    /** Returns the keys of the cacheable partial aggregates, by the id of their fact scan, whose files they leave out. */
    Map<Integer, ByteString> computeAggregateKeys() {
        Map<Integer, ByteString> keys = new HashMap<>();
        for (Fragment fragment : query.plan().fragments()) {
            for (PlanNode.Aggregate aggregate : PlanTraversal.findNodes(fragment.root(), PlanNode.Aggregate.class)) {
                TableScan scan = AggregateCache.findFactScan(aggregate);
                if (scan != null
                        && aggregate.calls().stream().noneMatch(PlanProperties::isOrderSensitive)
                        && !PlanTraversal.containsNode(aggregate, node -> node != scan && differsByWorker(node))
                        && isDeterministic(aggregate.input(), new HashSet<>())) {
                    computeKey(aggregate, scan).ifPresent(key -> keys.put(scan.scanId(), key));
                }
            }
        }
        return keys;
    }

    /** Whether the rows of a source on one worker depend on the schedule. */
    private boolean differsByWorker(PlanNode node) {
        return switch (node) {
            case TableScan scan -> !scan.isReplicated();
            case PlanNode.RemoteSource source ->
                getFragment(source.fragmentId()).output() != Fragment.Output.BROADCAST;
            case PlanNode.Values _ -> false;
            default -> node.getInputs().isEmpty();
        };
    }

    /** The states of different files come from different executions, which must all have joined the same rows. */
    private boolean isDeterministic(PlanNode root, Set<Integer> visitedFragmentIds) {
        return PlanProperties.isDeterministic(root)
                && listInputFragmentIds(root).stream()
                        .filter(visitedFragmentIds::add)
                        .allMatch(id -> isDeterministic(getFragment(id).root(), visitedFragmentIds));
    }

    private Optional<ByteString> findFragmentKey(int fragmentId) {
        if (!keysByFragmentId.containsKey(fragmentId)) {
            keysByFragmentId.put(fragmentId, computeKey(getFragment(fragmentId).root(), null));
        }
        return Objects.requireNonNull(keysByFragmentId.get(fragmentId));
    }

    private Optional<ByteString> computeKey(PlanNode root, @Nullable TableScan factScan) {
        if (!Cacheability.isRepeatable(root)) {
            return Optional.empty();
        }
        CacheKeyBuilder key = new CacheKeyBuilder()
                .addValue(scope)
                .addValue(encodingsByRoot.computeIfAbsent(root, PlanKeys::encodeOperators));
        for (int fragmentId : listInputFragmentIds(root)) {
            Optional<ByteString> inputKey = findFragmentKey(fragmentId);
            if (inputKey.isEmpty()) {
                return inputKey;
            }
            key.addValue(inputKey.get());
        }
        for (TableScan scan : PlanTraversal.findNodes(root, TableScan.class)) {
            BoundScan files = query.scans().get(scan.scanId());
            key.addValue(scan == factScan ? -1L : files.files().getFileCount());
            if (scan != factScan) {
                files.files()
                        .listFiles()
                        .forEach(file ->
                                key.addFile(scan, file, files.table().getColumnMapping(file.columnMappingId())));
            }
        }
        return Optional.of(key.buildKey());
    }

    /** Leaves out the properties of root's fragment, whose estimates change with every load. */
    private static ByteString encodeOperators(PlanNode root) {
        return PlanCodec.encodeFragment(
                new Fragment(0, root, Fragment.Placement.SOURCE, Fragment.Output.LOCAL, List.of(), 0, 0));
    }

    private static List<Integer> listInputFragmentIds(PlanNode root) {
        List<Integer> fragmentIds = new ArrayList<>();
        PlanTraversal.visitNodes(root, node -> {
            if (node instanceof PlanNode.RemoteSource source) {
                fragmentIds.add(source.fragmentId());
            } else if (node instanceof PlanNode.SharedScan scan) {
                fragmentIds.add(scan.sharedId());
            }
        });
        return fragmentIds;
    }

    private Fragment getFragment(int fragmentId) {
        return query.plan().fragments().get(fragmentId);
    }
}

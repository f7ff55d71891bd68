package io.nyala.worker;

import io.nyala.plan.RowLimit;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.RowLimitSpec;
import java.util.ArrayList;
import java.util.List;

/** Carries the row limits of a plan beside it, so that they are no part of any cache key. */
public final class RowLimitCodec {
    private RowLimitCodec() {}

    public static ResourceRequest addLimits(ResourceRequest resources, List<RowLimit> limits) {
        if (limits.isEmpty()) {
            return resources;
        }
        ResourceRequest.Builder builder = resources.toBuilder();
        for (RowLimit limit : limits) {
            builder.addRowLimits(RowLimitSpec.newBuilder()
                    .setFragmentId(limit.fragmentId())
                    .setNodeIndex(limit.nodeIndex())
                    .setMaxRowCount(limit.maxRowCount()));
        }
        return builder.build();
    }

    static List<RowLimit> readLimits(ResourceRequest resources) {
        List<RowLimit> limits = new ArrayList<>();
        for (RowLimitSpec limit : resources.getRowLimitsList()) {
            limits.add(new RowLimit(limit.getFragmentId(), limit.getNodeIndex(), limit.getMaxRowCount()));
        }
        return limits;
    }
}

package io.nyala.runtime.admission;

import io.nyala.common.share.ShareOwner;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.worker.proto.ResourceRequest;

/** The fields of a ResourceRequest that carry a resource group to the workers. */
public final class GroupRequests {
    private GroupRequests() {}

    public static ResourceRequest addGroup(ResourceRequest request, ResourceGroup group) {
        if (group.isNone()) {
            return request;
        }
        ResourceRequest.Builder result =
                request.toBuilder().setGroupId(group.id()).setGroupWeight(group.getWeight());
        group.findValue(GroupOption.MAX_TEMPORARY_BYTES).ifPresent(result::setSpillLimitBytes);
        group.findValue(GroupOption.MAX_QUERY_MEMORY)
                .filter(limitBytes -> request.getMemoryLimitBytes() == 0 || limitBytes < request.getMemoryLimitBytes())
                .ifPresent(result::setMemoryLimitBytes);
        return result.build();
    }

    public static ShareOwner getOwner(ResourceRequest request) {
        return request.getGroupId() == 0
                ? ShareOwner.ofRole(request.getRoleId())
                : new ShareOwner(request.getRoleId(), request.getGroupId(), request.getGroupWeight());
    }
}

package io.nyala.coordinator.security;

import io.nyala.coordinator.history.QueryDetail;
import io.nyala.coordinator.history.QueryHistory;
import io.nyala.coordinator.proto.QueryInfo;
import java.util.List;
import java.util.Optional;

/**
 * The statements that one role may see and cancel: its own, and not those of a dropped role of the same name.
 *
 * @param roleId ALL_ROLES for a superuser
 */
public record VisibleQueries(QueryHistory history, int roleId, String userName) {
    public static final int ALL_ROLES = -1;

    /** Blocks until the workers have answered. */
    public List<QueryInfo> listQueries() {
        return history.listClusterQueries(roleId == ALL_ROLES ? null : userName).stream()
                .filter(this::isVisible)
                .toList();
    }

    /** Blocks, and returns whether the statement was visible and running. */
    public boolean cancelQuery(String queryId) {
        return (roleId == ALL_ROLES
                        || listQueries().stream()
                                .anyMatch(info -> info.getQueryId().equals(queryId)))
                && history.cancelClusterQuery(queryId, null);
    }

    public Optional<QueryDetail> findLocalDetail(String queryId) {
        return history.findLocalDetail(queryId).filter(detail -> isVisible(detail.info()));
    }

    private boolean isVisible(QueryInfo info) {
        return roleId == ALL_ROLES || info.getRoleId() == roleId;
    }
}

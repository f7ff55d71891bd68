package io.nyala.coordinator.security;

import io.nyala.runtime.history.QueryDetail;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.proto.QueryInfo;
import java.util.List;
import java.util.Optional;

/**
 * The statements that one role may see and cancel: its own, and not those of a dropped role of the same name.
 *
 * @param roleId ALL_ROLES for a superuser
 */
public record VisibleQueries(QueryHistory history, int roleId, String userName) {
    public static final int ALL_ROLES = -1;
    public static final int NO_ROLE = -2;

    /** Blocks until the workers have answered. */
    public List<QueryInfo> listQueries() {
        return history.listClusterQueries(roleId == ALL_ROLES ? null : userName).stream()
                .filter(this::isVisible)
                .map(info -> isRestricted(info) ? removeCounters(info) : info)
                .toList();
    }

    /** Blocks, and returns whether the statement was visible and running. */
    public boolean cancelQuery(String queryId) {
        return (roleId == ALL_ROLES
                        || listQueries().stream()
                                .anyMatch(info -> info.getQueryId().equals(queryId)))
                && history.cancelClusterQuery(queryId, null);
    }

    /** Blocks, and returns whether the session with processId had a visible, running statement. */
    public boolean cancelBackend(int processId) {
        boolean isCancelled = false;
        for (QueryInfo info : listQueries()) {
            if (processId != 0
                    && info.getProcessId() == processId
                    && (info.getState().equals("running") || info.getState().equals("queued"))) {
                isCancelled |= history.cancelClusterQuery(info.getQueryId(), null);
            }
        }
        return isCancelled;
    }

    /** Blocks, and returns the running statements without their counters, and the sessions that have none. */
    public List<QueryInfo> listSessions() {
        return history.listClusterSessions(roleId == ALL_ROLES ? null : userName).stream()
                .filter(this::isVisible)
                .map(VisibleQueries::removeCounters)
                .toList();
    }

    /** Blocks, and returns whether the session with processId was visible. */
    public boolean terminateBackend(int processId) {
        return listSessions().stream()
                .anyMatch(info -> info.getProcessId() == processId
                        && history.terminateClusterSession(info.getCoordinatorName(), processId));
    }

    public Optional<QueryDetail> findLocalDetail(String queryId) {
        return history.findLocalDetail(queryId)
                .filter(detail -> isVisible(detail.info()))
                .map(detail -> isRestricted(detail.info())
                        ? new QueryDetail(removeCounters(detail.info()), null, null)
                        : detail);
    }

    private boolean isVisible(QueryInfo info) {
        return roleId == ALL_ROLES || info.getRoleId() == roleId;
    }

    /** The counters and the plan of a statement that reads a security barrier depend on the rows that it excludes. */
    private boolean isRestricted(QueryInfo info) {
        return roleId != ALL_ROLES && info.getBarrierViewCount() > 0;
    }

    private static QueryInfo removeCounters(QueryInfo info) {
        return QueryInfo.newBuilder()
                .setQueryId(info.getQueryId())
                .setCoordinatorName(info.getCoordinatorName())
                .setUserName(info.getUserName())
                .setRoleId(info.getRoleId())
                .setProcessId(info.getProcessId())
                .setText(info.getText())
                .setState(info.getState())
                .setQueueReason(info.getQueueReason())
                .setResourceGroup(info.getResourceGroup())
                .setSqlState(info.getSqlState())
                .setErrorMessage(info.getErrorMessage())
                .setStartMicros(info.getStartMicros())
                .setElapsedNanos(info.getElapsedNanos())
                .setMetadataVersion(info.getMetadataVersion())
                .setBarrierViewCount(info.getBarrierViewCount())
                .build();
    }
}

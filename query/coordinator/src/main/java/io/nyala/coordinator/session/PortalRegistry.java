package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A session's portals and cursors, which share one namespace. */
public final class PortalRegistry {
    private static final int MAX_PORTAL_COUNT = 1000;

    private enum Lifetime {
        TRANSACTION,
        /** A cursor WITH HOLD whose transaction has not committed yet. */
        SESSION_AFTER_COMMIT,
        SESSION
    }

    private record Entry(StatementPortal portal, Lifetime lifetime, long sequence) {}

    private final Map<String, Entry> entries = new HashMap<>();
    private List<StatementPortal> scriptPortals = List.of();
    private long nextSequence;
    private long descriptionEpoch;

    /** The empty name replaces the unnamed portal. */
    public void addPortal(String name, StatementPortal portal, boolean isHoldable) {
        if (name.isEmpty()) {
            closePortal(name);
        } else if (entries.containsKey(name)) {
            throw new NyalaException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
        } else if (entries.size() >= MAX_PORTAL_COUNT) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most " + MAX_PORTAL_COUNT + " open cursors and portals");
        } else if (!entries.isEmpty()) {
            // Drivers name the one portal of an ordinary query, which must still run.
            portal.checkMemoryQuota();
        }
        entries.put(
                name,
                new Entry(portal, isHoldable ? Lifetime.SESSION_AFTER_COMMIT : Lifetime.TRANSACTION, nextSequence++));
    }

    public StatementPortal getPortal(String name) {
        Entry entry = entries.get(name);
        if (entry == null) {
            throw new NyalaException(SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
        }
        return entry.portal();
    }

    public void closePortal(String name) {
        Entry entry = entries.remove(name);
        if (entry != null) {
            entry.portal().close();
        }
    }

    public void closeAll() {
        List.copyOf(entries.keySet()).forEach(this::closePortal);
    }

    /** Leaves out the unnamed portal, which clients do not close because the next statement replaces it. */
    long getRetainedBytes() {
        return entries.entrySet().stream()
                .filter(entry -> !entry.getKey().isEmpty())
                .mapToLong(entry -> entry.getValue().portal().getRetainedBytes())
                .sum();
    }

    /** Call at the end of a request, after which the quota of statements no longer bounds the plans of unexecuted portals. */
    void discardPlans() {
        entries.values().forEach(entry -> entry.portal().discardPlan());
    }

    /** Throws if newRows and the open results together have more on disk than group allows. */
    void checkFileBytes(RowSource newRows, ResourceGroup group) {
        if (newRows.getFileBytes() > 0
                && newRows.getFileBytes()
                                + entries.values().stream()
                                        .mapToLong(entry -> entry.portal().getFileBytes())
                                        .sum()
                        > group.getLimit(GroupOption.MAX_TEMPORARY_BYTES)) {
            throw new NyalaException(
                            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                            "the result and the open cursors of the session exceed "
                                    + group.describeLimit(GroupOption.MAX_TEMPORARY_BYTES))
                    .withHint("Close cursors that are no longer needed.");
        }
    }

    /** Call when a statement ends or results are sent, after which the client may know of a write that an earlier plan lacks. */
    void expireDescriptions() {
        descriptionEpoch++;
    }

    long getDescriptionEpoch() {
        return descriptionEpoch;
    }

    long getNextSequence() {
        return nextSequence;
    }

    /** Closes the portals that have been added since getNextSequence returned firstSequence. */
    void closePortalsFrom(long firstSequence) {
        Map.copyOf(entries).forEach((name, entry) -> {
            if (entry.sequence() >= firstSequence) {
                closePortal(name);
            }
        });
    }

    /** Whether the current request is a query message of several statements. */
    public boolean hasSeveralScriptStatements() {
        return scriptPortals.size() > 1;
    }

    /** Replaces the portals of the last query message, and frees the result of one that was interrupted. */
    void setScriptPortals(List<StatementPortal> portals) {
        scriptPortals.forEach(StatementPortal::close);
        scriptPortals = portals;
    }

    void finishTransaction(boolean isCommitted) {
        if (entries.isEmpty()) {
            return;
        }
        Map.copyOf(entries).forEach((name, entry) -> {
            if (entry.lifetime() == Lifetime.SESSION_AFTER_COMMIT && isCommitted) {
                entries.put(name, new Entry(entry.portal(), Lifetime.SESSION, entry.sequence()));
            } else if (entry.lifetime() != Lifetime.SESSION) {
                closePortal(name);
            }
        });
    }
}

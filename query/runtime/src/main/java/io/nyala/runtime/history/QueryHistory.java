package io.nyala.runtime.history;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipService;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.proto.QueryList;
import io.nyala.runtime.proto.QuerySelector;
import io.nyala.worker.exchange.MessageTypes;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The running and recent statements of this coordinator, and access to those of the others. Only writes take a lock. */
public final class QueryHistory {
    public static final int RECENT_QUERY_COUNT = 500;
    public static final int MAX_TEXT_LENGTH = 2000;
    /** The process id of the web page's sessions, whose statements would otherwise displace those of clients. */
    public static final int UNLISTED_PROCESS_ID = -1;

    private static final int RECENT_PLAN_COUNT = 100;
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

    private final RpcTransport transport;
    private final MembershipService membership;

    private final Map<String, TrackedQuery> runningQueries = new ConcurrentHashMap<>();
    private final RecentItems<FinishedQuery> recentQueries = new RecentItems<>(RECENT_QUERY_COUNT);

    /** The recent queries that still have their plans. */
    private final RecentItems<FinishedQuery> plannedQueries = new RecentItems<>(RECENT_PLAN_COUNT);

    /** The finished writes whose records wait for their commit, oldest first. The completion listener bounds their memory. */
    @GuardedBy("this")
    private final SequencedMap<String, WeakReference<FinishedQuery>> uncommittedWrites = new LinkedHashMap<>();

    private final Map<Integer, OpenSession> sessionsByProcessId = new ConcurrentHashMap<>();
    private final AtomicLong lastSequence = new AtomicLong(System.currentTimeMillis() * 1000);
    private volatile Consumer<FinishedQuery> completionListener = _ -> {};
    private volatile long slowStatementNanos = Long.MAX_VALUE;

    /** A client's session, for other threads. No method blocks. */
    public interface OpenSession {
        /** Returns the session's user, process id and state in pg_stat_activity. */
        QueryInfo describeActivity();

        void terminateSession();
    }

    public QueryHistory(RpcTransport transport, MembershipService membership) {
        this.transport = transport;
        this.membership = membership;
        transport.registerHandler(
                MessageTypes.LIST_QUERIES,
                message -> message.respond(listLocalQueries(message.parsePayload(QuerySelector.parser()))));
        transport.registerHandler(
                MessageTypes.CANCEL_QUERY,
                message -> message.respond(cancelLocalQuery(message.parsePayload(QuerySelector.parser()))));
    }

    /** @param text the statement, with any secret already removed */
    public TrackedQuery startQuery(String userName, String text) {
        String workerName = transport.getLocalIdentity().name();
        String queryId = workerName + ":" + Long.toString(lastSequence.incrementAndGet(), Character.MAX_RADIX);
        TrackedQuery query = new TrackedQuery(
                this,
                QueryInfo.newBuilder()
                        .setQueryId(queryId)
                        .setCoordinatorName(workerName)
                        .setUserName(userName)
                        .setText(truncateText(text))
                        .setState("running")
                        .setStartMicros(System.currentTimeMillis() * 1000));
        runningQueries.put(queryId, query);
        return query;
    }

    /** Sets the one listener that receives each statement as it ends, with a profile if it took at least slowStatementThreshold. */
    public void setCompletionListener(Duration slowStatementThreshold, Consumer<FinishedQuery> listener) {
        slowStatementNanos = slowStatementThreshold.toNanos();
        completionListener = listener;
    }

    /** @param error if not null, marks the finished write queryId as failed, since its commit has */
    public void recordTransactionEnd(String queryId, @Nullable NyalaException error) {
        removeUncommittedWrite(queryId)
                .or(() -> error == null ? Optional.empty() : findRecentQuery(queryId))
                .ifPresent(query -> query.recordTransactionEnd(error));
    }

    public int getRunningQueryCount() {
        return (int) streamRunningQueries().count();
    }

    /** Returns why a statement that this worker runs itself for roleId is queued, or an empty string. */
    public String findUnlistedQueueReason(int roleId) {
        return runningQueries.values().stream()
                .map(TrackedQuery::getInfo)
                .filter(info -> !isListed(info) && info.getRoleId() == roleId)
                .map(QueryInfo::getQueueReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Blocks, and returns the queries of the workers that answer within 2 s. userName is null for all users. */
    public List<QueryInfo> listClusterQueries(@Nullable String userName) {
        QuerySelector selector = createSelector("", userName);
        return askWorkers(MessageTypes.LIST_QUERIES, selector, _ -> true, () -> listLocalQueries(selector));
    }

    public Registration addSession(int processId, OpenSession session) {
        sessionsByProcessId.put(processId, session);
        return () -> sessionsByProcessId.remove(processId, session);
    }

    /** Like listClusterQueries, but returns the running queries, and the sessions that have none. */
    public List<QueryInfo> listClusterSessions(@Nullable String userName) {
        QuerySelector selector =
                createSelector("", userName).toBuilder().setListsSessions(true).build();
        return askWorkers(MessageTypes.LIST_QUERIES, selector, _ -> true, () -> listLocalQueries(selector));
    }

    /** Blocks, and returns whether the worker had a session with processId. */
    public boolean terminateClusterSession(String workerName, int processId) {
        QuerySelector selector =
                QuerySelector.newBuilder().setTerminatedProcessId(processId).build();
        return !askWorkers(MessageTypes.CANCEL_QUERY, selector, workerName::equals, () -> cancelLocalQuery(selector))
                .isEmpty();
    }

    /** Blocks, and returns whether the query was running. A userName other than null must be the query's. */
    public boolean cancelClusterQuery(String queryId, @Nullable String userName) {
        QuerySelector selector = createSelector(queryId, userName);
        return !askWorkers(
                        MessageTypes.CANCEL_QUERY,
                        selector,
                        name -> queryId.startsWith(name + ":"),
                        () -> cancelLocalQuery(selector))
                .isEmpty();
    }

    /** Returns a running or recent statement of this coordinator, whichever user ran it. */
    public Optional<QueryDetail> findLocalDetail(String queryId) {
        return Optional.ofNullable(runningQueries.get(queryId))
                .map(query -> createDetail(query.getInfo(), query.getPlan()))
                .or(() -> findRecentQuery(queryId).map(query -> createDetail(query.getInfo(), query.getPlan())));
    }

    void retireQuery(TrackedQuery query) {
        FinishedQuery finished = query.createFinishedQuery(slowStatementNanos);
        if (finished == null || !isListed(finished.getInfo())) {
            runningQueries.remove(query.getQueryId());
            return;
        }
        if (finished.awaitsCommit()) {
            addUncommittedWrite(finished);
        }
        if (finished.getPlan() != null) {
            Optional.ofNullable(plannedQueries.addItem(finished)).ifPresent(FinishedQuery::releasePlan);
        }
        // Readers look at runningQueries first, so they find the statement at least once.
        recentQueries.addItem(finished);
        runningQueries.remove(query.getQueryId());
        completionListener.accept(finished);
    }

    private synchronized void addUncommittedWrite(FinishedQuery write) {
        while (!uncommittedWrites.isEmpty()
                && Optional.ofNullable(uncommittedWrites.firstEntry().getValue().get())
                        .map(FinishedQuery::isFinal)
                        .orElse(true)) {
            uncommittedWrites.pollFirstEntry();
        }
        uncommittedWrites.put(write.getInfo().getQueryId(), new WeakReference<>(write));
    }

    private synchronized Optional<FinishedQuery> removeUncommittedWrite(String queryId) {
        return Optional.ofNullable(uncommittedWrites.remove(queryId)).map(WeakReference::get);
    }

    private Optional<FinishedQuery> findRecentQuery(String queryId) {
        return recentQueries
                .streamItems()
                .filter(query -> query.getInfo().getQueryId().equals(queryId))
                .findAny();
    }

    private static QueryDetail createDetail(QueryInfo info, @Nullable SoftReference<ExecutedPlan> reference) {
        ExecutedPlan executed = reference == null ? null : reference.get();
        return executed == null
                ? new QueryDetail(info, null, null)
                : new QueryDetail(info, executed.plan(), executed.profile());
    }

    public static String truncateText(String text) {
        return text.length() <= MAX_TEXT_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(MAX_TEXT_LENGTH, -1)) + "...";
    }

    private List<QueryInfo> askWorkers(
            int messageType, QuerySelector selector, Predicate<String> isAsked, Supplier<QueryList> localAnswer) {
        String localName = transport.getLocalIdentity().name();
        List<CompletableFuture<QueryList>> answers = membership.getView().getWorkers().stream()
                .filter(worker -> worker.state() == io.nyala.health.WorkerState.ALIVE && isAsked.test(worker.name()))
                .map(worker -> worker.name().equals(localName)
                        ? CompletableFuture.completedFuture(localAnswer.get())
                        : worker.getConnection(transport, Lane.BULK)
                                .request(messageType, selector, QueryList.parser(), PEER_TIMEOUT)
                                .exceptionally(_ -> QueryList.getDefaultInstance()))
                .toList();
        return answers.stream()
                .flatMap(answer -> Futures.awaitResult(answer).getQueriesList().stream())
                .toList();
    }

    private QueryList listLocalQueries(QuerySelector selector) {
        List<QueryInfo> running = streamRunningQueries()
                .sorted(Comparator.comparing(QueryInfo::getQueryId))
                .toList();
        Stream<QueryInfo> queries = selector.getListsSessions()
                ? Stream.concat(running.stream(), streamSessionsWithoutQuery(running))
                : addRecentQueries(running);
        return QueryList.newBuilder()
                .addAllQueries(queries.filter(info -> isVisible(info, selector)).toList())
                .build();
    }

    /** A statement that has ended since it was read as running appears once, as ended. */
    private Stream<QueryInfo> addRecentQueries(List<QueryInfo> running) {
        Map<String, QueryInfo> queriesById = new LinkedHashMap<>();
        Stream.concat(running.stream(), recentQueries.streamItems().map(FinishedQuery::getInfo))
                .forEachOrdered(info -> queriesById.put(info.getQueryId(), info));
        return queriesById.values().stream();
    }

    private Stream<QueryInfo> streamSessionsWithoutQuery(List<QueryInfo> running) {
        Set<Integer> busyIds = running.stream().map(QueryInfo::getProcessId).collect(Collectors.toSet());
        return sessionsByProcessId.values().stream()
                .map(OpenSession::describeActivity)
                .filter(info -> isListed(info) && !busyIds.contains(info.getProcessId()))
                .map(info -> info.toBuilder()
                        .setCoordinatorName(transport.getLocalIdentity().name())
                        .build());
    }

    private QueryList cancelLocalQuery(QuerySelector selector) {
        OpenSession session = sessionsByProcessId.get(selector.getTerminatedProcessId());
        if (session != null) {
            session.terminateSession();
            return QueryList.newBuilder().addQueries(session.describeActivity()).build();
        }
        TrackedQuery query = runningQueries.get(selector.getQueryId());
        if (query == null || !isVisible(query.getInfo(), selector)) {
            return QueryList.getDefaultInstance();
        }
        query.cancelQuery(new NyalaException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
        return QueryList.newBuilder().addQueries(query.getInfo()).build();
    }

    private Stream<QueryInfo> streamRunningQueries() {
        return runningQueries.values().stream().map(TrackedQuery::getInfo).filter(QueryHistory::isListed);
    }

    private static boolean isListed(QueryInfo info) {
        return info.getProcessId() != UNLISTED_PROCESS_ID;
    }

    private static boolean isVisible(QueryInfo info, QuerySelector selector) {
        return selector.getUserName().isEmpty() || selector.getUserName().equals(info.getUserName());
    }

    private static QuerySelector createSelector(String queryId, @Nullable String userName) {
        return QuerySelector.newBuilder()
                .setQueryId(queryId)
                .setUserName(Objects.requireNonNullElse(userName, ""))
                .build();
    }
}

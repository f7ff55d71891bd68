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
import io.nyala.runtime.proto.QueryRecord;
import io.nyala.runtime.proto.QuerySelector;
import io.nyala.worker.exchange.MessageTypes;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.time.Duration;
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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The running and recent statements of this coordinator, and access to those of the others. */
public final class QueryHistory {
    public static final int RECENT_QUERY_COUNT = 500;
    public static final int MAX_TEXT_LENGTH = 2000;
    /** The process id of the web page's sessions, whose statements would otherwise displace those of clients. */
    public static final int UNLISTED_PROCESS_ID = -1;

    private static final int RECENT_PLAN_COUNT = 100;
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

    private final RpcTransport transport;
    private final MembershipService membership;

    @GuardedBy("this")
    private final Map<String, TrackedQuery> runningQueries = new LinkedHashMap<>();

    @GuardedBy("this")
    private final SequencedMap<String, FinishedQuery> recentQueries = new LinkedHashMap<>();
    /** By query id, oldest first. The references are soft because a plan can hold the rows of a large VALUES list. */
    @GuardedBy("this")
    private final SequencedMap<String, SoftReference<QueryDetail>> recentPlans = new LinkedHashMap<>();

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
        synchronized (this) {
            runningQueries.put(queryId, query);
        }
        return query;
    }

    /** Sets the one listener that receives each statement as it ends, with a profile if it took at least slowStatementThreshold. */
    public void setCompletionListener(Duration slowStatementThreshold, Consumer<FinishedQuery> listener) {
        slowStatementNanos = slowStatementThreshold.toNanos();
        completionListener = listener;
    }

    /** @param error if not null, marks the finished write queryId as failed, since its commit has */
    public synchronized void recordTransactionEnd(String queryId, @Nullable NyalaException error) {
        Optional.ofNullable(uncommittedWrites.remove(queryId))
                .map(WeakReference::get)
                .or(() -> Optional.ofNullable(recentQueries.get(queryId)))
                .ifPresent(query -> query.recordTransactionEnd(error));
    }

    public synchronized int getRunningQueryCount() {
        return (int) streamRunningQueries().count();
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
    public synchronized Optional<QueryDetail> findLocalDetail(String queryId) {
        Optional<QueryDetail> planned =
                Optional.ofNullable(recentPlans.get(queryId)).map(SoftReference::get);
        return Optional.ofNullable(runningQueries.get(queryId))
                .map(TrackedQuery::getInfo)
                .or(() -> Optional.ofNullable(recentQueries.get(queryId)).map(FinishedQuery::getInfo))
                .map(info -> new QueryDetail(
                        info,
                        planned.map(QueryDetail::plan).orElse(null),
                        planned.map(QueryDetail::profile).orElse(null)));
    }

    synchronized void retainPlan(QueryDetail detail) {
        if (isListed(detail.info())) {
            recentPlans.putLast(detail.info().getQueryId(), new SoftReference<>(detail));
        }
        if (recentPlans.size() > RECENT_PLAN_COUNT) {
            recentPlans.pollFirstEntry();
        }
    }

    /** @param profile what the row of queryId has counted of the attempt of collector */
    void trackLateReports(String queryId, AttemptProfile profile, ProfileCollector collector) {
        AtomicReference<AttemptProfile> counted = new AtomicReference<>(profile);
        collector.setListener(current -> replaceProfile(queryId, counted.getAndSet(current), current));
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized void replaceProfile(String queryId, AttemptProfile previous, AttemptProfile current) {
        TrackedQuery query = runningQueries.get(queryId);
        if (query != null) {
            query.updateInfo(info -> current.replaceTotals(previous, info));
        }
        SoftReference<QueryDetail> newDetail = recentPlans.computeIfPresent(queryId, (_, reference) -> {
            QueryDetail detail = reference.get();
            return detail == null || detail.profile() != previous
                    ? reference
                    : new SoftReference<>(new QueryDetail(detail.info(), detail.plan(), current));
        });
        FinishedQuery finished = recentQueries.get(queryId);
        if (finished != null) {
            finished.updateInfo(info -> current.replaceTotals(previous, info));
            Optional.ofNullable(newDetail).ifPresent(finished::updateDetail);
        }
    }

    void retireQuery(TrackedQuery query) {
        FinishedQuery finished;
        synchronized (this) {
            // Under the lock, so that replaceProfile finds the row either running or recent.
            QueryRecord record = query.createRecord();
            QueryInfo info = record.getInfo();
            if (runningQueries.remove(info.getQueryId()) == null || !isListed(info)) {
                return;
            }
            finished = new FinishedQuery(
                    record,
                    query.isWrite() && info.getSqlState().isEmpty(),
                    info.getElapsedNanos() >= slowStatementNanos ? recentPlans.get(info.getQueryId()) : null);
            while (!uncommittedWrites.isEmpty()
                    && Optional.ofNullable(
                                    uncommittedWrites.firstEntry().getValue().get())
                            .map(FinishedQuery::isFinal)
                            .orElse(true)) {
                uncommittedWrites.pollFirstEntry();
            }
            if (finished.awaitsCommit()) {
                uncommittedWrites.put(info.getQueryId(), new WeakReference<>(finished));
            }
            recentQueries.put(info.getQueryId(), finished);
            if (recentQueries.size() > RECENT_QUERY_COUNT) {
                recentQueries.pollFirstEntry();
            }
        }
        completionListener.accept(finished);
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

    private synchronized QueryList listLocalQueries(QuerySelector selector) {
        Stream<QueryInfo> queries = Stream.concat(
                streamRunningQueries(),
                selector.getListsSessions()
                        ? streamSessionsWithoutQuery()
                        : recentQueries.values().stream().map(FinishedQuery::getInfo));
        return QueryList.newBuilder()
                .addAllQueries(queries.filter(info -> isVisible(info, selector)).toList())
                .build();
    }

    @GuardedBy("this")
    private Stream<QueryInfo> streamSessionsWithoutQuery() {
        Set<Integer> busyIds =
                streamRunningQueries().map(QueryInfo::getProcessId).collect(Collectors.toSet());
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
        TrackedQuery query;
        synchronized (this) {
            query = runningQueries.get(selector.getQueryId());
        }
        if (query == null || !isVisible(query.getInfo(), selector)) {
            return QueryList.getDefaultInstance();
        }
        query.cancelQuery(new NyalaException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
        return QueryList.newBuilder().addQueries(query.getInfo()).build();
    }

    @GuardedBy("this")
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

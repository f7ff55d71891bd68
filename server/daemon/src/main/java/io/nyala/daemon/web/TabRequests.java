package io.nyala.daemon.web;

import io.nyala.daemon.proto.PageRequest;
import io.nyala.daemon.proto.WebUser;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The running page requests of browser tabs. A tab shows only the answer to its latest one. Thread-safe. */
final class TabRequests {
    private record Key(WebUser user, String tabId, long requestIndex) {
        Key(PageRequest request) {
            this(request.getUser(), request.getTabId(), request.getRequestIndex());
        }

        boolean isBefore(Key other) {
            return !tabId.isEmpty()
                    && tabId.equals(other.tabId)
                    && user.equals(other.user)
                    && requestIndex < other.requestIndex;
        }
    }

    /** The permits of WebBackend bound its size. */
    private final Map<Key, CompletableFuture<Void>> signalsByKey = new ConcurrentHashMap<>();

    /** Signals the earlier requests of the tab of request. */
    void supersedeEarlier(PageRequest request) {
        Key key = new Key(request);
        signalsByKey.forEach((runningKey, signal) -> {
            if (runningKey.isBefore(key)) {
                signal.complete(null);
            }
        });
    }

    /** @param action receives a future that completes when a later request of the tab arrives */
    <T> T runRequest(PageRequest request, Function<CompletableFuture<Void>, T> action) {
        CompletableFuture<Void> signal = new CompletableFuture<>();
        Key key = new Key(request);
        signalsByKey.put(key, signal);
        try {
            return action.apply(signal);
        } finally {
            signalsByKey.remove(key, signal);
        }
    }
}

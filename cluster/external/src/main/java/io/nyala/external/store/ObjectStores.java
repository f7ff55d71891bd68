package io.nyala.external.store;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteRange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The only access to external objects. It refuses every URL outside external-locations. Its methods block. Thread-safe. */
public final class ObjectStores {
    /** Receives the bytes of one attempt. It must report its own failures as NyalaException, since an IOException is retried. */
    public abstract static class RangeSink extends OutputStream {
        /** Releases what a failed or superfluous attempt has written. */
        protected abstract void discardBytes();

        @Override
        public abstract void write(byte[] bytes, int offset, int length);

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }
    }

    private final List<ObjectUrl> allowedUrls;
    private final ConnectionsFile connections;
    private final StoreCounters counters = new StoreCounters();
    private final Map<String, ObjectStore> storesByBucket = new ConcurrentHashMap<>();
    private final Map<String, RequestRunner> runnersByKind = new ConcurrentHashMap<>();

    public ObjectStores(List<ObjectUrl> allowedUrls, ConnectionsFile connections) {
        this.allowedUrls = allowedUrls;
        this.connections = connections;
    }

    public ConnectionsFile getConnections() {
        return connections;
    }

    public StoreCounters getCounters() {
        return counters;
    }

    public boolean isAllowed(ObjectUrl url) {
        return allowedUrls.stream().anyMatch(allowed -> allowed.containsUrl(url));
    }

    public void checkAllowed(ObjectUrl url) {
        if (!isAllowed(url)) {
            throw new NyalaException(
                            SqlState.INSUFFICIENT_PRIVILEGE, "location \"" + url + "\" is not in external-locations")
                    .withHint("Add a prefix of it to that setting on every worker.");
        }
    }

    /** Returns the objects below directory, at any depth. The stream requests each page when it needs it. */
    public Stream<ObjectInfo> listObjects(ObjectUrl directory) {
        ObjectStore store = getStore(directory);
        Function<@Nullable String, ObjectStore.ListingPage> listPage =
                token -> runRequest("list", directory, () -> store.listPage(directory, token), _ -> {});
        return Stream.iterate(
                        Optional.of(listPage.apply(null)),
                        Optional::isPresent,
                        page -> page.map(ObjectStore.ListingPage::nextToken).map(listPage))
                .flatMap(page -> page.orElseThrow().objects().stream());
    }

    /** Throws if objects, which are below root, belong to a table format by way of symbolic links. */
    public void checkLinkTargets(ObjectUrl root, Collection<ObjectInfo> objects) {
        if (getStore(root) instanceof FileSystemStore store) {
            store.checkLinkTargets(objects);
        }
    }

    public Optional<ObjectInfo> findObject(ObjectUrl url) {
        ObjectStore store = getStore(url);
        return runRequest("head", url, () -> store.findObject(url), _ -> {});
    }

    public ObjectInfo getObject(ObjectUrl url) {
        return findObject(url)
                .orElseThrow(() ->
                        new NyalaException(SqlState.UNDEFINED_FILE, "external file \"" + url + "\" does not exist"));
    }

    /** Returns the sink that has received all of range. Throws if object has changed or vanished. */
    public <T extends RangeSink> T readRange(ObjectInfo object, ByteRange range, Supplier<T> sinkFactory) {
        return copyRange(object, range, sinkFactory, RangeSink::discardBytes);
    }

    public byte[] readBytes(ObjectInfo object, ByteRange range) {
        return range.getLength() == 0
                ? new byte[0]
                : copyRange(object, range, ByteArrayOutputStream::new, _ -> {}).toByteArray();
    }

    private <T extends OutputStream> T copyRange(
            ObjectInfo object, ByteRange range, Supplier<T> outputFactory, Consumer<T> discardAction) {
        ObjectStore store = getStore(object.url());
        return runRequest(
                "get",
                object.url(),
                () -> {
                    T output = outputFactory.get();
                    try {
                        store.copyRange(object, range, output);
                    } catch (IOException | RuntimeException e) {
                        discardAction.accept(output);
                        throw e;
                    }
                    counters.readByteCount().add(range.getLength());
                    return output;
                },
                discardAction);
    }

    /** @param kind requests of one kind to one bucket have comparable latencies */
    private <T> T runRequest(String kind, ObjectUrl url, RequestRunner.Attempt<T> attempt, Consumer<T> discardAction) {
        counters.requestCount().increment();
        return runnersByKind
                .computeIfAbsent(kind + " " + url.bucket(), _ -> new RequestRunner(counters, !url.isFile()))
                .runRequest(url, attempt, discardAction);
    }

    /** The classes of the SDK are loaded only when a bucket is first used. */
    private ObjectStore getStore(ObjectUrl url) {
        checkAllowed(url);
        return storesByBucket.computeIfAbsent(
                url.bucket(), _ -> url.isFile() ? new FileSystemStore(allowedUrls) : new S3Store(connections));
    }
}

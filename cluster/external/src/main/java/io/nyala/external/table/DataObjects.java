package io.nyala.external.table;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.external.store.StoreDenialException;
import io.nyala.parquet.ByteRange;
import io.nyala.storage.importing.DeltaFileNames;
import io.nyala.storage.importing.ListedTree;
import io.nyala.storage.importing.SourceTree;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Lists the data files of a tree in a store, by the rules of an import. */
final class DataObjects {
    /** The entries of a directory beside the tree that are searched for the log of a table format. */
    private static final int MAX_PROBED_COUNT = 1000;

    private DataObjects() {}

    /** Blocks. Returns the objects in key order. root may be a single file. */
    static List<ObjectInfo> listObjects(RefreshContext context, ObjectUrl root, boolean areAllFilesCurrent) {
        ObjectStores stores = context.getStores();
        NavigableMap<String, ObjectInfo> objectsByUrl = new TreeMap<>();
        stores.listObjects(root).forEach(object -> {
            context.cancellationCheck().run();
            SourceTree.checkFileCount(objectsByUrl.size());
            objectsByUrl.put(object.url().toString(), object);
        });
        if (objectsByUrl.isEmpty()) {
            stores.findObject(root).ifPresent(object -> objectsByUrl.put(root.toString(), object));
        }
        if (objectsByUrl.isEmpty() && root.isFile() && !Files.isDirectory(Path.of("/", root.key()))) {
            throw new NyalaException(SqlState.UNDEFINED_FILE, "location \"" + root + "\" does not exist");
        }
        checkAncestors(context, root);
        List<ObjectInfo> dataObjects = ListedTree.selectDataFiles(
                        root.toString(), objectsByUrl.navigableKeySet(), areAllFilesCurrent, url -> {
                            ObjectInfo marker = Objects.requireNonNull(objectsByUrl.get(url));
                            return stores.readBytes(marker, new ByteRange(0, marker.sizeBytes()));
                        })
                .stream()
                .map(objectsByUrl::get)
                .filter(object -> object.sizeBytes() > 0)
                .toList();
        if (!areAllFilesCurrent) {
            // The marker of a table is outside the listing if root is one of its partitions.
            Predicate<String> markerTest = url -> url.startsWith(root.toString())
                    ? objectsByUrl.containsKey(url)
                    : stores.isAllowed(ObjectUrl.parseUrl(url))
                            && stores.findObject(ObjectUrl.parseUrl(url)).isPresent();
            DeltaFileNames.checkTree(
                    dataObjects.stream().map(object -> object.url().toString()), markerTest);
        }
        stores.checkLinkTargets(root, dataObjects);
        return dataObjects;
    }

    /** Throws if root is inside a table format's directory. One that the store's policy hides counts as outside external-locations. */
    private static void checkAncestors(RefreshContext context, ObjectUrl root) {
        ObjectStores stores = context.getStores();
        List<ObjectUrl> deniedUrls = new ArrayList<>();
        for (ObjectUrl url = root.findParent(); url != null && stores.isAllowed(url); url = url.findParent()) {
            ObjectUrl ancestor = url;
            try {
                ListedTree.checkDirectory(ancestor.toString(), name -> listPaths(stores, ancestor.resolvePath(name)));
            } catch (StoreDenialException _) {
                deniedUrls.add(ancestor);
            }
        }
        if (!deniedUrls.isEmpty()) {
            context.warningSink()
                    .accept(
                            ("the store does not allow listing \"%s\", so it is not checked for the log of a table format;"
                                            + " narrow external-locations to the readable directories")
                                    .formatted(deniedUrls.getFirst()));
        }
    }

    private static Stream<String> listPaths(ObjectStores stores, ObjectUrl directory) {
        return stores.listObjects(directory)
                .limit(MAX_PROBED_COUNT)
                .map(object -> object.url()
                        .key()
                        .substring(directory.getDirectoryPrefix().length()));
    }
}

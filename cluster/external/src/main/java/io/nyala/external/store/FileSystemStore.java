package io.nyala.external.store;

import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteRange;
import io.nyala.storage.importing.SourceTree;
import io.nyala.storage.importing.TableFormats;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A file system that every worker has mounted at the same path. Symbolic links may not lead out of allowedUrls. */
record FileSystemStore(List<ObjectUrl> allowedUrls) implements ObjectStore {
    /** The resolution of file times, if they are whole seconds and otherwise. */
    private static final Duration COARSE_TICK = Duration.ofMillis(2020);

    private static final Duration FINE_TICK = Duration.ofMillis(20);

    @Override
    public ListingPage listPage(ObjectUrl directory, @Nullable String token) {
        List<ObjectInfo> objects = new ArrayList<>();
        try {
            Path root = getPath(directory);
            if (FileLookups.isDirectory(root)) {
                Files.walkFileTree(
                        root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                            @Override
                            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes)
                                    throws IOException {
                                if (path.equals(root) || FileLookups.isSymbolicLink(path)) {
                                    resolveLinks(path);
                                }
                                return FileVisitResult.CONTINUE;
                            }

                            @Override
                            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
                                    throws IOException {
                                String key = SourceTree.formatPath(path).substring(1);
                                describeFile(new ObjectUrl("", key), attributes).ifPresent(objects::add);
                                return objects.size() > SourceTree.MAX_FILE_COUNT
                                        ? FileVisitResult.TERMINATE
                                        : FileVisitResult.CONTINUE;
                            }

                            // A writer may rename its temporary files during the listing.
                            @Override
                            public FileVisitResult visitFileFailed(Path path, IOException error) throws IOException {
                                return error instanceof NoSuchFileException
                                        ? FileVisitResult.CONTINUE
                                        : super.visitFileFailed(path, error);
                            }
                        });
            }
        } catch (IOException e) {
            throw createError(directory, e);
        }
        return new ListingPage(objects, null);
    }

    @Override
    public Optional<ObjectInfo> findObject(ObjectUrl url) {
        try {
            BasicFileAttributes attributes =
                    Files.readAttributes(resolveLinks(getPath(url)), BasicFileAttributes.class);
            return attributes.isRegularFile() ? describeFile(url, attributes) : Optional.empty();
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw createError(url, e);
        }
    }

    @Override
    public void copyRange(ObjectInfo object, ByteRange range, OutputStream output) {
        awaitNextTick(object);
        checkVersion(object);
        try (FileChannel channel = FileChannel.open(resolveLinks(getPath(object.url())), LinkOption.NOFOLLOW_LINKS)) {
            ObjectStore.copyBytes(Channels.newInputStream(channel.position(range.start())), range.getLength(), output);
        } catch (IOException e) {
            checkVersion(object);
            throw createError(object.url(), e);
        }
        checkVersion(object);
    }

    /** Throws if a symbolic link leads from one of objects into the tree of a table format, as far as allowedUrls covers that. */
    void checkLinkTargets(Collection<ObjectInfo> objects) {
        Set<Path> parents = new HashSet<>();
        Set<Path> checkedDirectories = new HashSet<>();
        for (ObjectInfo object : objects) {
            Path path = getPath(object.url());
            try {
                if (parents.add(path.getParent()) || FileLookups.isSymbolicLink(path)) {
                    Path realPath = resolveLinks(path);
                    checkAncestors(path, realPath, checkedDirectories);
                    checkAncestors(
                            path,
                            Objects.requireNonNull(path.getParent())
                                    .toRealPath()
                                    .resolve(path.getFileName()),
                            checkedDirectories);
                }
            } catch (NoSuchFileException _) {
                // The refresh reports the file when it reads it.
            } catch (IOException e) {
                throw createError(object.url(), e);
            }
        }
    }

    private void checkAncestors(Path path, Path realPath, Set<Path> checkedDirectories) throws IOException {
        for (Path directory = realPath.getParent();
                !realPath.equals(path)
                        && directory != null
                        && checkedDirectories.add(directory)
                        && isAllowed(directory);
                directory = directory.getParent()) {
            TableFormats.checkDirectory(directory);
        }
    }

    /** A rewrite within the tick of the change time keeps the version, so no byte may be cached before that tick has passed. */
    private static void awaitNextTick(ObjectInfo object) {
        Instant changeTime = Instant.EPOCH.plusNanos(object.version());
        Duration tick = object.version() % TimeUnit.SECONDS.toNanos(1) == 0 ? COARSE_TICK : FINE_TICK;
        Duration age = Duration.between(changeTime, Instant.now());
        if (age.abs().compareTo(tick) < 0) {
            try {
                Thread.sleep(tick.minus(age));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new NyalaException(
                        SqlState.QUERY_CANCELED, "the read of \"" + object.url() + "\" was interrupted", e);
            }
        }
    }

    private void checkVersion(ObjectInfo object) {
        object.checkUnchanged(findObject(object.url()).orElseThrow(object::createVanishedError));
    }

    private Path resolveLinks(Path path) throws IOException {
        Path realPath = path.toRealPath();
        if (!isAllowed(realPath)) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "a symbolic link in \"file://" + path + "\" leads out of external-locations");
        }
        return realPath;
    }

    private boolean isAllowed(Path realPath) throws IOException {
        for (ObjectUrl allowed : allowedUrls) {
            if (allowed.isFile()
                    && FileLookups.exists(getPath(allowed))
                    && realPath.startsWith(getPath(allowed).toRealPath())) {
                return true;
            }
        }
        return false;
    }

    private static Path getPath(ObjectUrl url) {
        return Path.of("/", url.key());
    }

    /** The version is the change time, since cp -p and rsync restore the modification time of a file that they overwrite. */
    private static Optional<ObjectInfo> describeFile(ObjectUrl url, BasicFileAttributes attributes) throws IOException {
        try {
            return Optional.of(new ObjectInfo(
                    url,
                    attributes.size(),
                    ((FileTime) Files.getAttribute(getPath(url), "unix:ctime")).to(TimeUnit.NANOSECONDS)));
        } catch (NoSuchFileException e) {
            if (attributes.isSymbolicLink()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** IO_ERROR would be taken for a failure of the worker's own disk. */
    private static NyalaException createError(ObjectUrl url, IOException cause) {
        return new NyalaException(SqlState.SYSTEM_ERROR, "could not read \"" + url + "\": " + cause, cause);
    }
}

package io.nyala.external.store;

import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteRange;
import io.nyala.storage.importing.SourceTree;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A file system that every worker has mounted at the same path. Symbolic links may not lead out of allowedUrls. */
record FileSystemStore(List<ObjectUrl> allowedUrls) implements ObjectStore {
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
        checkVersion(object);
        try (FileChannel channel = FileChannel.open(resolveLinks(getPath(object.url())), LinkOption.NOFOLLOW_LINKS)) {
            ObjectStore.copyBytes(Channels.newInputStream(channel.position(range.start())), range.getLength(), output);
        } catch (IOException e) {
            checkVersion(object);
            throw createError(object.url(), e);
        }
        checkVersion(object);
    }

    private void checkVersion(ObjectInfo object) {
        object.checkUnchanged(findObject(object.url()).orElseThrow(object::createVanishedError));
    }

    private Path resolveLinks(Path path) throws IOException {
        Path realPath = path.toRealPath();
        for (ObjectUrl allowed : allowedUrls) {
            if (allowed.isFile()
                    && FileLookups.exists(getPath(allowed))
                    && realPath.startsWith(getPath(allowed).toRealPath())) {
                return realPath;
            }
        }
        throw new NyalaException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "a symbolic link in \"file://" + path + "\" leads out of external-locations");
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

package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class StagingDirectoryTest {
    private static final int WORKER_COUNT = 4;

    /** A call that loses a race throws, and MovedSources repeats it. */
    @Test
    void concurrentCallsReturnEverySource(@TempDir Path importDirectory) throws IOException, InterruptedException {
        List<String> paths =
                IntStream.range(0, 200).mapToObj(index -> "tree/" + index).toList();
        StagingDirectory directory = new StagingDirectory(importDirectory, "removed", 1);
        directory.createDirectory(new StagingDirectory.SourcePaths(1, "tree", paths));
        for (int index = 0; index < paths.size(); index++) {
            Files.writeString(directory.getTakenPath(index), paths.get(index));
        }

        try (ExecutorService executor = Executors.newFixedThreadPool(WORKER_COUNT)) {
            executor.invokeAll(Collections.<Callable<Boolean>>nCopies(WORKER_COUNT, directory::returnSources));
        }

        assertThat(directory.returnSources()).isTrue();
        paths.forEach(path -> assertThat(importDirectory.resolve(path)).hasContent(path));
        assertThat(directory.getPath()).doesNotExist();
        assertThat(directory.getKeptPath()).doesNotExist();
    }

    /** A directory stands for a source to which no hard link can be made. */
    @Test
    void neverReplacesATargetWhereHardLinksFail(@TempDir Path directory) throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            for (int index = 0; index < 5000; index++) {
                Path source = Files.createDirectory(directory.resolve("source" + index));
                Path target = directory.resolve("target" + index);
                Phaser barrier = new Phaser(2);
                Future<?> move = executor.submit(() -> {
                    barrier.arriveAndAwaitAdvance();
                    return catchThrowable(() -> StagingDirectory.moveWithoutReplacing(source, target));
                });
                barrier.arriveAndAwaitAdvance();
                LockSupport.parkNanos(index % 100 * 1000L);
                boolean isCreated = catchThrowable(() -> Files.createDirectory(target)) == null;

                assertThat(move.get() == null).as("whether the move succeeded").isNotEqualTo(isCreated);
            }
        }
    }

    @Test
    void neverReplacesAFileThatAppearsDuringTheMove(@TempDir Path directory) throws Exception {
        assertMovesReplaceNoFile(directory, directory);
    }

    /** Neither a link nor a rename leaves a file system. */
    @Test
    void neverReplacesAFileWhereLinksAndRenamesFail(
            @TempDir Path sourceDirectory, @TempDir(factory = MemoryDirectoryFactory.class) Path directory)
            throws Exception {
        assertMovesReplaceNoFile(sourceDirectory, directory);
        StagingDirectory.moveWithoutReplacing(
                Files.writeString(sourceDirectory.resolve("last"), "staged"), directory.resolve("last"));
        assertThat(directory.resolve("last")).hasContent("staged");
        assertThat(sourceDirectory.resolve("last")).doesNotExist();
    }

    static class MemoryDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "nyala-");
        }
    }

    private static void assertMovesReplaceNoFile(Path sourceDirectory, Path directory) throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            for (int index = 0; index < 2000; index++) {
                Path source = Files.writeString(sourceDirectory.resolve("source" + index), "staged");
                Path target = directory.resolve("target" + index);
                Phaser barrier = new Phaser(2);
                Future<?> move = executor.submit(() -> {
                    barrier.arriveAndAwaitAdvance();
                    return catchThrowable(() -> StagingDirectory.moveWithoutReplacing(source, target));
                });
                barrier.arriveAndAwaitAdvance();
                boolean isCreated = catchThrowable(() -> Files.createFile(target)) == null;

                assertThat(move.get() == null).as("whether the move succeeded").isNotEqualTo(isCreated);
                assertThat(isCreated ? source : target).hasContent("staged");
            }
        }
    }
}

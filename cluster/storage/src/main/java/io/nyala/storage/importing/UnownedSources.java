package io.nyala.storage.importing;

import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.storage.proto.ListImportRequest;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.Throttle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The staged sources of a MOVE that this cluster does not finish. No node can tell whether the cluster that took them is
 * abandoned or about to commit, so the user decides whether an import returns or omits them.
 */
record UnownedSources(Path importDirectory, ClusterServices services, MovedSources movedSources) {
    /** Blocks until request's path has no such sources, or throws, unless request omits them. Returns warnings. */
    List<String> resolveSources(ListImportRequest request) {
        Path root = importDirectory.resolve(request.getPath());
        Set<String> warnings = new LinkedHashSet<>();
        try {
            List<StagingDirectory> directories = listDirectories(root, warnings);
            if (request.getReturnsStagedSources()) {
                returnSources(root, directories);
            } else if (request.getSkipsHiddenFiles()) {
                directories.forEach(directory -> warnings.add(formatWarning(directory)));
            } else {
                long startNanos = System.nanoTime();
                for (; !directories.isEmpty(); directories = listDirectories(root, warnings)) {
                    if (System.nanoTime() - startNanos > MovedSources.SETTLE_TIMEOUT.toNanos()) {
                        throw new NyalaException(
                                        SqlState.OBJECT_IN_USE,
                                        "an unfinished MOVE of another cluster keeps sources from this path in "
                                                + directories.getFirst().getPath())
                                .withHint(
                                        "If that cluster is abandoned, and this one does not have their rows, add the option RETURN_STAGED_SOURCES. To leave them out, add SKIP_HIDDEN_FILES.");
                    }
                    Throttle.sleepFor(MovedSources.POLL_INTERVAL);
                }
            }
        } catch (IOException e) {
            warnings.add("could not look for the sources of an unfinished MOVE of another worker: " + e);
        }
        return List.copyOf(warnings);
    }

    private void returnSources(Path root, List<StagingDirectory> directories) throws IOException {
        for (StagingDirectory directory : directories) {
            movedSources.adoptWrite(directory);
        }
        movedSources.awaitSettledTree(root, () -> {});
        for (StagingDirectory directory : directories) {
            if (directory.hasSources() || FileLookups.exists(directory.getKeptPath())) {
                throw new NyalaException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "sources stay in " + directory.getKeptPath()
                                        + ", because this cluster may have their rows, or other files have their paths")
                        .withHint("To import them, move them back to the names in the file \"paths\".");
            }
        }
    }

    /** Returns the directories with unowned sources under root. An unreadable one adds to warnings, unless a member reports it. */
    private List<StagingDirectory> listDirectories(Path root, Set<String> warnings) throws IOException {
        List<StagingDirectory> directories = new ArrayList<>();
        for (String name : StagingDirectory.listWorkerNames(importDirectory)) {
            if (name.equals(services.getLocalName())) {
                continue;
            }
            for (StagingDirectory directory : StagingDirectory.listDirectories(importDirectory, name)) {
                boolean isKnown = services.listWorkerNames().contains(name);
                boolean isMember = isKnown
                        && services.metadata().getSnapshot().getWorkerLifecycle(name) != WorkerLifecycle.REMOVED;
                try {
                    StagingDirectory.SourcePaths paths = directory.readPaths();
                    boolean isOwned = paths.clusterId() == 0
                            ? isMember
                            : isKnown && paths.clusterId() == movedSources.getClusterId();
                    if (!isOwned
                            && MovedSources.isOverlapping(root, importDirectory.resolve(paths.rootPath()))
                            && directory.hasSources()) {
                        directories.add(directory);
                    }
                } catch (IOException _) {
                    if (!isMember) {
                        warnings.add(formatWarning(directory));
                    }
                }
            }
        }
        return directories;
    }

    private static String formatWarning(StagingDirectory directory) {
        return "the sources of an unfinished MOVE in " + directory.getPath()
                + " are not imported; if that MOVE did not commit, move them back to the names in the file \"paths\"";
    }
}

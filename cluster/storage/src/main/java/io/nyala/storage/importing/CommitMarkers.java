package io.nyala.storage.importing;

import com.google.protobuf.ByteString;
import io.nyala.storage.proto.CommitMarker;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files _started_ID and _committed_ID, with which Databricks records a job's changes of a directory. The job's data
 * files have "-tid-ID-" in their names, and uncommitted or replaced ones stay in place until a VACUUM.
 */
final class CommitMarkers {
    private static final Pattern MARKER_NAME = Pattern.compile("_(started|committed)_((?:vacuum)?\\d+)");
    private static final Pattern JOB_ID = Pattern.compile("-tid-(\\d+)-");

    /** A job is identified by the path of its ID in the directory. */
    private final Set<Path> jobs = new HashSet<>();

    private final Set<Path> addedFiles = new HashSet<>();
    private final Set<Path> removedFiles = new HashSet<>();

    CommitMarkers(List<CommitMarker> markers) {
        markers.forEach(this::addMarker);
    }

    static boolean isMarker(Path file) {
        return MARKER_NAME.matcher(file.getFileName().toString()).matches();
    }

    /** @param path the marker's path in the form that the data files have in findExcludedPaths */
    static CommitMarker readMarker(Path file, String path) throws IOException {
        return CommitMarker.newBuilder()
                .setPath(path)
                .setContent(ByteString.copyFrom(Files.readAllBytes(file)))
                .build();
    }

    /**
     * Returns the markers in the directory of dataFile. The file itself need not exist.
     *
     * @param path the form that dataFile has in findExcludedPaths
     */
    static List<CommitMarker> readSiblingMarkers(Path dataFile, Path path) throws IOException {
        List<CommitMarker> markers = new ArrayList<>();
        Path directory = dataFile.toAbsolutePath().getParent();
        if (directory == null) {
            return markers;
        }
        try {
            for (Path file : HiddenEntries.SHARED.listEntries(directory)) {
                if (isMarker(file)
                        && Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
                    markers.add(readMarker(
                            file, path.resolveSibling(file.getFileName()).toString()));
                }
            }

        } catch (AccessDeniedException e) {
            // A file that no Databricks job wrote may be readable in a directory that cannot be listed.
            if (JOB_ID.matcher(dataFile.getFileName().toString()).find()) {
                throw e;
            }
        }
        return markers;
    }

    /** Returns the paths of the data files that are uncommitted or replaced, or throws for one unless skipsHiddenFiles. */
    List<String> findExcludedPaths(Stream<String> paths, boolean skipsHiddenFiles) {
        List<String> excludedPaths = jobs.isEmpty()
                ? List.of()
                : paths.filter(path -> isExcluded(Path.of(path))).toList();
        if (!skipsHiddenFiles && !excludedPaths.isEmpty()) {
            throw SourceTree.createSkippableFileError(
                    Path.of(excludedPaths.getFirst()),
                    "is uncommitted or replaced, according to the _started_ and _committed_ files of its directory",
                    "Wait for the job that writes it, or delete it with VACUUM in Databricks.");
        }
        return excludedPaths;
    }

    private void addMarker(CommitMarker marker) {
        Path file = Path.of(marker.getPath());
        jobs.add(file.resolveSibling(
                MARKER_NAME.matcher(file.getFileName().toString()).replaceFirst("$2")));
        try {
            JsonNode commit = JsonMapper.shared().readTree(marker.getContent().toByteArray());
            commit.path("added").forEach(name -> addedFiles.add(file.resolveSibling(name.asString())));
            commit.path("removed").forEach(name -> removedFiles.add(file.resolveSibling(name.asString())));
        } catch (JacksonException _) {
            // The marker is still being written, so the job's files count as uncommitted.
        }
    }

    private boolean isExcluded(Path dataFile) {
        Matcher jobId = JOB_ID.matcher(dataFile.getFileName().toString());
        return removedFiles.contains(dataFile)
                || (jobId.find()
                        && jobs.contains(dataFile.resolveSibling(jobId.group(1)))
                        && !addedFiles.contains(dataFile));
    }
}

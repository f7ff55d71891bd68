package io.nyala.storage.external;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

    /** Reads file if it is such a marker, and returns whether it is. */
    boolean readMarker(Path file) throws IOException {
        Matcher marker = MARKER_NAME.matcher(file.getFileName().toString());
        if (!marker.matches()) {
            return false;
        }
        jobs.add(file.resolveSibling(marker.group(2)));
        if (marker.group(1).equals("committed")) {
            try {
                JsonNode commit = JsonMapper.shared().readTree(Files.readAllBytes(file));
                commit.path("added").forEach(name -> addedFiles.add(file.resolveSibling(name.asString())));
                commit.path("removed").forEach(name -> removedFiles.add(file.resolveSibling(name.asString())));
            } catch (JacksonException _) {
                // The marker is still being written, so the job's files count as uncommitted.
            }
        }
        return true;
    }

    /** Whether the markers that have been read show dataFile to be uncommitted or replaced. */
    boolean isExcluded(Path dataFile) {
        Matcher jobId = JOB_ID.matcher(dataFile.getFileName().toString());
        return removedFiles.contains(dataFile)
                || (jobId.find()
                        && jobs.contains(dataFile.resolveSibling(jobId.group(1)))
                        && !addedFiles.contains(dataFile));
    }
}

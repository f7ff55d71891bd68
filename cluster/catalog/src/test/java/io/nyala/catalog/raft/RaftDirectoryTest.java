package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDirectoryTest {
    /** A truncation deletes the open segment, and the next leader's entries create it again before any flush. */
    @Test
    void segmentThatIsCreatedAgainUnderItsNameIsSynchronized(@TempDir Path root) throws IOException {
        Path logDirectory = createLogDirectory(root);
        Path segment = Files.createFile(logDirectory.resolve("log_inprogress_5"));
        RaftDirectory directory = new RaftDirectory(root);
        directory.syncSegmentNames();
        Files.move(segment, root.resolve("truncated"));
        Files.createFile(segment);

        Path eventFile = root.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            directory.syncSegmentNames();
            directory.syncSegmentNames();
            recording.dump(eventFile);
        }

        assertThat(RecordingFile.readAllEvents(eventFile))
                .filteredOn(event -> logDirectory.toString().equals(event.getString("path")))
                .hasSize(1);
    }

    /** Only the inode tells the two files apart, since a file system may lack birth times. */
    @Test
    void newSegmentNeverGetsTheInodeOfTheSynchronizedOne(@TempDir Path root) throws IOException {
        Path segment = createLogDirectory(root).resolve("log_inprogress_5");
        Files.createFile(segment);
        try (RaftDirectory directory = new RaftDirectory(root)) {
            for (int index = 0; index < 20; index++) {
                directory.syncSegmentNames();
                Object inode = Files.getAttribute(segment, "unix:ino");
                Files.delete(segment);
                assertThat(Files.getAttribute(Files.createFile(segment), "unix:ino"))
                        .isNotEqualTo(inode);
            }
        }
    }

    /** A file system gives a new file the inode of a deleted one, and the same birth time within one tick of its clock. */
    @Test
    void directoryIsSynchronizedOncePerSegmentAndNotPerWrite(@TempDir Path root) throws IOException {
        int segmentCount = 100;
        Path logDirectory = createLogDirectory(root);
        Path segment = logDirectory.resolve("log_inprogress_5");
        RaftDirectory directory = new RaftDirectory(root);

        Path eventFile = root.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            for (int index = 0; index < segmentCount; index++) {
                Files.deleteIfExists(segment);
                Files.createFile(segment);
                directory.syncSegmentNames();
                Files.setLastModifiedTime(segment, FileTime.fromMillis(index));
                directory.syncSegmentNames();
            }
            recording.dump(eventFile);
        }
        assertThat(RecordingFile.readAllEvents(eventFile))
                .filteredOn(event -> logDirectory.toString().equals(event.getString("path")))
                .size()
                .isEqualTo(segmentCount);
    }

    private static Path createLogDirectory(Path root) throws IOException {
        return Files.createDirectories(
                root.resolve(RaftDirectory.GROUP_ID.getUuid().toString()).resolve("current"));
    }
}

package io.nyala.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.coordinator.system.SystemLog;
import io.nyala.runtime.proto.AuditRecord;
import io.nyala.runtime.proto.LogRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRecorderTest {
    @Test
    void recordsThatTheDiskRefusesAreServedAndWrittenLater(@TempDir Path root) throws IOException {
        Path directory = root.resolve("audit_log");
        LogRecorder recorder = new LogRecorder(SystemLog.AUDIT_LOG, directory);
        AuditRecord record = AuditRecord.newBuilder().setUserName("kim").build();
        Files.move(directory, root.resolve("moved"));
        Files.createFile(directory);

        recorder.addRecord(record);
        assertThatThrownBy(() -> recorder.writeSegments(1, false)).isInstanceOf(IOException.class);

        assertThat(recorder.readSegments(LogRequest.getDefaultInstance()).getRecordsList())
                .containsExactly(record.toByteString());
        Files.delete(directory);
        Files.move(root.resolve("moved"), directory);
        recorder.writeSegments(2, false);
        assertThat(new LogRecorder(SystemLog.AUDIT_LOG, directory)
                        .readSegments(LogRequest.getDefaultInstance())
                        .getRecordsList())
                .containsExactly(record.toByteString());
    }

    @Test
    void unreadableSegmentIsSkippedAndServedOnceItIsReadable(@TempDir Path root) throws IOException {
        Path directory = root.resolve("audit_log");
        LogRecorder recorder = new LogRecorder(SystemLog.AUDIT_LOG, directory);
        AuditRecord firstRecord = AuditRecord.newBuilder().setUserName("kim").build();
        AuditRecord secondRecord = AuditRecord.newBuilder().setUserName("lee").build();
        recorder.addRecord(firstRecord);
        recorder.writeSegments(1, false);
        recorder.addRecord(secondRecord);
        recorder.writeSegments(2, false);
        Path savedPath = Files.move(directory.resolve("1"), root.resolve("saved"));
        Files.createDirectory(directory.resolve("1"));

        for (int count = 0; count < 2; count++) {
            assertThatThrownBy(() -> recorder.readSegments(LogRequest.getDefaultInstance()))
                    .isInstanceOf(UncheckedIOException.class);
        }
        assertThat(recorder.readSegments(LogRequest.getDefaultInstance()).getRecordsList())
                .containsExactly(secondRecord.toByteString());

        LogRequest nextRequest = LogRequest.newBuilder()
                .setCommittedSequence(2)
                .setAfterSequence(2)
                .build();
        assertThat(restartAndRead(directory, nextRequest)).isEmpty();
        LogRecorder stoppingRecorder = new LogRecorder(SystemLog.AUDIT_LOG, directory);
        stoppingRecorder.writeSegments(3, false);
        assertThat(stoppingRecorder.hasUnreadableSegment()).isTrue();
        Files.move(savedPath, directory.resolve("1.unreadable"), StandardCopyOption.REPLACE_EXISTING);
        stoppingRecorder.writeSegments(3, true);
        assertThat(stoppingRecorder.hasUnreadableSegment()).isFalse();
        assertThat(stoppingRecorder.readSegments(nextRequest).getRecordsList())
                .containsExactly(firstRecord.toByteString());
        assertThat(restartAndRead(directory, nextRequest)).containsExactly(firstRecord.toByteString());
        assertThat(directory.resolve("1.unreadable")).doesNotExist();
    }

    private static List<ByteString> restartAndRead(Path directory, LogRequest request) throws IOException {
        LogRecorder recorder = new LogRecorder(SystemLog.AUDIT_LOG, directory);
        recorder.writeSegments(request.getCommittedSequence() + 1, false);
        return recorder.readSegments(request).getRecordsList();
    }
}

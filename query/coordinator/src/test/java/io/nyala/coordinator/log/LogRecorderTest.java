package io.nyala.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.coordinator.system.SystemLog;
import io.nyala.runtime.proto.AuditRecord;
import io.nyala.runtime.proto.LogRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
}

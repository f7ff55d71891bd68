package io.nyala.runtime.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.file.DataFile;
import io.nyala.runtime.schedule.Schedule.ReplicatedFile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    /** ReplicaChooser.rankReplicas lists no worker for an external file. */
    @Test
    void aReplicatedFileDependsOnItsFirstSupplierIfItHasOne() {
        List<ReplicatedFile> files = List.of(createFile(1, List.of()), createFile(2, List.of("first", "second")));
        Schedule schedule = new Schedule(List.of(), List.of(), Map.of(), Map.of(0, files), Set.of(), Map.of());

        assertThat(schedule.dependsOnWorker("first")).isTrue();
        assertThat(schedule.dependsOnWorker("second")).isFalse();
    }

    private static ReplicatedFile createFile(long fileId, List<String> workerNames) {
        return new ReplicatedFile(new DataFile(fileId, 1, 1000, 0, 40, 0, List.of()), workerNames);
    }
}

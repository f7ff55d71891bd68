package io.nyala.coordinator.system;

import io.nyala.storage.proto.TaskStatus;
import org.jspecify.annotations.Nullable;

/** Defines system.maintenance: the progress of repair, balancing, restoration and the scrub. */
final class MaintenanceTable {
    private MaintenanceTable() {}

    /** Only a superuser sees errors, since they contain paths. */
    static SystemTable<TaskStatus> defineTable() {
        return SystemTable.ofSmall(
                        "maintenance", catalog -> catalog.getEnvironment().fileStore().listMaintenanceTasks().stream())
                .markBlocking()
                .addColumns("node_name text", TaskStatus::getWorkerName)
                .addColumns("task text", TaskStatus::getKind)
                .addColumns("detail text", task -> task.getDetail().isEmpty() ? null : task.getDetail())
                .addColumns("start_time timestamptz", TaskStatus::getStartMicros)
                .addColumns("done_bytes int8", TaskStatus::getDoneBytes)
                .addColumns("total_bytes int8", TaskStatus::getTotalBytes)
                .addColumns("bytes_per_second int8", TaskStatus::getBytesPerSecond)
                .addColumns("seconds_left int8", MaintenanceTable::estimateSecondsLeft)
                .addLookups(
                        "error text",
                        (catalog, task) -> catalog.getViewers().areSuperusers()
                                        && !task.getError().isEmpty()
                                ? task.getError()
                                : null);
    }

    private static @Nullable Long estimateSecondsLeft(TaskStatus task) {
        return task.getBytesPerSecond() == 0 || !task.getError().isEmpty()
                ? null
                : Math.ceilDiv(task.getTotalBytes() - task.getDoneBytes(), task.getBytesPerSecond());
    }
}

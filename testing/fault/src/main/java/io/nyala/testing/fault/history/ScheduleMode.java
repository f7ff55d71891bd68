package io.nyala.testing.fault.history;

/** How many disks a round of faults replaces. Every mode stays within the fault budget of docs/guarantees.md. */
enum ScheduleMode {
    /** At most one disk per role, among up to three faults. */
    SINGLE,
    /** The disks of several workers and one catalog replica during an outage, foreign disks, and removals. */
    COMBINED,
    /** As COMBINED, and also several catalog disks, for which the budget requires sync_mode for every write. */
    COMBINED_SYNC
}

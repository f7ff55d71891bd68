package io.nyala.testing.fault.history;

/** The faults of the seeded schedule. */
enum FaultKind {
    /** SIGKILL, and a start after the fault's duration. */
    KILL,
    /** SIGKILL, and a start on the same ports at once. */
    RESTART,
    /** SIGSTOP, and SIGCONT after the fault's duration. */
    FREEZE,
    /** A kill, and a start from an earlier copy of the data directory. */
    OLD_DISK,
    /** A kill, and a start without any data. */
    EMPTY_DISK,
    /** The node's file system has no free space. */
    FULL_DISK,
    /** No byte passes between the node and some or all others. */
    PARTITION,
    /** No byte passes in one direction between the node and some or all others. */
    ONE_WAY_PARTITION,
    /** SIGKILL for all nodes of the role: both services, or the whole cluster. */
    OUTAGE,
    /** The node runs on the disk of another cluster with the same names and secrets, and then returns with its own. */
    FOREIGN_DISK,
    /** The command "nyala node remove", repeated until it succeeds. */
    REMOVAL;

    /** ScheduleMode.SINGLE does not draw these kinds. */
    boolean isCombinedOnly() {
        return this == FOREIGN_DISK || this == REMOVAL;
    }

    boolean killsProcess() {
        return this == KILL || this == RESTART || this == OUTAGE || this == FOREIGN_DISK || isDiskLoss();
    }

    boolean isDiskLoss() {
        return this == OLD_DISK || this == EMPTY_DISK;
    }
}

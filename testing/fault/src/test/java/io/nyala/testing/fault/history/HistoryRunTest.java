package io.nyala.testing.fault.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the history checker. The system properties nyala.seed and nyala.historySeconds change it. */
class HistoryRunTest {
    @Test
    void faultsUnderLoadViolateNoPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        LocalRun run = new LocalRun(
                directory,
                Long.getLong("nyala.seed", 1),
                Duration.ofSeconds(Integer.getInteger("nyala.historySeconds", 30)),
                Arrays.stream(FaultKind.values())
                        .filter(kind -> kind != FaultKind.FULL_DISK)
                        .toList(),
                ScheduleMode.SINGLE,
                5,
                Map.of());
        History history = new History(HistoryFile.readEvents(run.recordHistory()));
        List<Violation> violations = history.findViolations();

        assertThat(violations)
                .as("%s%n%s", directory, Report.formatReport(history, violations))
                .isEmpty();
        assertThat(history.getEvents(Event.Fault.class)).isNotEmpty();
        assertThat(history.getEvents(Event.Write.class))
                .anyMatch(write -> write.outcome() == Event.Outcome.ACKNOWLEDGED);
        assertThat(history.getEvents(Event.Dispatch.class)).anyMatch(dispatch -> dispatch.startCount() > 0);
    }
}

package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.external.table.AddedFileReservation;
import org.junit.jupiter.api.Test;

class AddedFileReservationTest {
    @Test
    void refreshesShareOneLimit() {
        int maxCount = AddedFileReservation.MAX_FILE_COUNT;
        try (AddedFileReservation second = new AddedFileReservation()) {
            assertThatThrownBy(() -> second.reserveFiles(maxCount + 1))
                    .hasMessageContaining("the refresh adds more than");
            AddedFileReservation first = new AddedFileReservation();
            try (first) {
                first.reserveFiles(1);
                first.reserveFiles(maxCount - 1);
                second.reserveFiles(1);
                assertThatThrownBy(() -> second.reserveFiles(2)).hasMessageContaining("together");
            }
            // The threads of a cancelled refresh may still run.
            first.reserveFiles(1);
            assertThatCode(() -> second.reserveFiles(maxCount)).doesNotThrowAnyException();
        }
    }
}

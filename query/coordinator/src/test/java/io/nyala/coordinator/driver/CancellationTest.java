package io.nyala.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.runtime.setting.ResourceGroup;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CancellationTest {
    private final Cancellation cancellation = new Cancellation();

    @Test
    void ignoresACancelRequestBetweenRequests() {
        cancellation.cancelStatement("user request");
        cancellation.beginStatement(0, ResourceGroup.NONE);

        assertThat(cancellation.awaitResult(CompletableFuture.completedFuture(1)))
                .isEqualTo(1);
    }

    @Test
    void cancelRequestBetweenPipelinedStatementsFailsTheNextOne() {
        cancellation.beginStatement(0, ResourceGroup.NONE);
        cancellation.finishStatement();
        cancellation.cancelStatement("user request");

        assertThatThrownBy(() -> cancellation.beginStatement(0, ResourceGroup.NONE))
                .hasMessageContaining("user request");
    }

    @Test
    void timeoutEndsTheWaitAndLeavesTheSharedFutureAlone() {
        CompletableFuture<Integer> future = new CompletableFuture<>();
        cancellation.beginStatement(1, ResourceGroup.NONE);

        assertThatThrownBy(() -> cancellation.awaitResult(future)).hasMessageContaining("statement timeout");
        assertThat(future).isNotDone();
    }

    @Test
    void lostConnectionCancelsLaterRequests() {
        cancellation.cancelSession(new NyalaException(SqlState.CONNECTION_FAILURE, "lost"));
        cancellation.finishRequest();

        assertThatThrownBy(() -> cancellation.beginStatement(0, ResourceGroup.NONE))
                .hasMessage("lost");
    }
}

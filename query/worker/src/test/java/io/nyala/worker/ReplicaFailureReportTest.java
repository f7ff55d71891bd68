package io.nyala.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.rpc.ConnectionClosedException;
import io.nyala.storage.local.ReplicaFailureException;
import org.junit.jupiter.api.Test;

class ReplicaFailureReportTest {
    @Test
    void errorOfASilentDownloadNamesBothWorkers() {
        var cause = new ConnectionClosedException(ConnectionClosedException.Reason.SILENCE, "no response");
        var failure = Failures.classifyError(new ReplicaFailureException("worker-1", 13, cause), "worker-3", "query");

        assertThat(failure.getWorkerName()).isEqualTo("worker-1");
        assertThat(Failures.createException(failure))
                .hasMessage(
                        "worker worker-3 cannot read data file 000000000000000d.parquet on worker worker-1: no response");
    }
}

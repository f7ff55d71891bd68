package io.nyala.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientSession;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryProtocolTest {
    @Test
    void lackOfMemoryDuringACommitIsReportedAsItsSessionQualifiesIt() {
        ClientSession session = (ClientSession) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClientSession.class},
                (_, method, _) -> switch (method.getName()) {
                    case "commitImplicitTransaction" -> throw new OutOfMemoryError("Java heap space");
                    case "qualifyError" -> new NyalaException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "unknown");
                    case "drainChangedSettings" -> Map.of();
                    case "getTransactionStatus" -> ClientSession.TransactionStatus.IDLE;
                    default -> null;
                });
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        new QueryProtocol(session, new MessageWriter(output), new MessageMemory(null))
                .handleMessage(new FrontendMessage('S', new byte[0]));

        assertThat(output.toString(StandardCharsets.ISO_8859_1)).contains("\0C40003\0");
    }
}

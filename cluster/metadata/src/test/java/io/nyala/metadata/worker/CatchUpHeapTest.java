package io.nyala.metadata.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.store.FileMetadataStorage;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatchUpHeapTest {
    /** Each delta rewrites 1 MiB, which the local metadata holds until it publishes the last version of the batch. */
    @Test
    void catchUpHoldsFewVersionsAtATime(@TempDir Path directory) throws IOException {
        TestLog log = new TestLog();
        log.commit(new Change.SetExtension(TestLog.TABLE_ID, -1, ByteString.copyFrom(new byte[1 << 20]), null));
        IntStream.range(0, 50).forEach(index -> log.commit(new Change.RenameColumn(TestLog.TABLE_ID, 1, "c" + index)));
        List<Long> publishedVersions = new ArrayList<>(List.of(0L));

        try (NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("worker"));
                FileMetadataStorage storage = new FileMetadataStorage(directory, Runnable::run)) {
            LocalMetadata metadata = new LocalMetadata(
                    transport,
                    new MetadataRuntime(storage, Runnable::run, Runnable::run, 1, new Random(1), FenceRule.ALL),
                    new DeletionQueue());
            metadata.addSnapshotListener(snapshot -> publishedVersions.add(snapshot.getVersion()));
            metadata.applyDeltas(
                    log.getVersions().stream()
                            .map(version -> version.delta().bytes())
                            .toList(),
                    Map.of());
        }

        assertThat(publishedVersions.getLast()).isEqualTo(log.getState().getVersion());
        assertThat(IntStream.range(1, publishedVersions.size())
                        .mapToObj(index -> publishedVersions.get(index) - publishedVersions.get(index - 1)))
                .allMatch(versionCount -> versionCount <= 16);
    }
}

package io.nyala.daemon.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.coordinator.Coordinator;
import io.nyala.daemon.session.LocalSession;
import io.nyala.execution.ExecutionConfig;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.scan.FileTableAccess;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.health.FixedMembership;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.runtime.admission.AdmissionController;
import io.nyala.storage.LocalFileStore;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.Lock;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** SHOW PARTITIONS on a coordinator inside this process, whose metadata is in memory. */
@Timeout(120)
class PartitionListingTest {
    private static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;

    /** AdmissionControllerTest covers when a slot is granted. Here the controller's lock suspends the request for it. */
    @ParameterizedTest
    @CsvSource({"100, false", "5000, true"})
    void onlyALongListingRequestsASlot(int partitionCount, boolean isRequestExpected, @TempDir Path directory)
            throws Exception {
        ExecutionConfig config = new ExecutionConfig(1, 32 << 20, 32 << 20);
        LocalFileStore store = new LocalFileStore(directory.resolve("files"), "a");
        try (NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("a"));
                ExecutionEngine engine = new ExecutionEngine(config, new FileTableAccess(store))) {
            WorkerInfo worker = WorkerInfo.createAlive(
                    "a", transport.getLocalIdentity().incarnation(), transport.getLocalAddress(), "rack");
            Coordinator coordinator = new Coordinator(
                    transport,
                    new FixedMembership(Map.of("a", worker), "a"),
                    createMetadata(partitionCount),
                    store,
                    engine,
                    config,
                    directory.resolve("spool"),
                    DiskLimit.ofBytes(Long.MAX_VALUE),
                    null);
            FutureTask<Integer> listing = new FutureTask<>(() -> {
                try (LocalSession session = new LocalSession(coordinator, "admin")) {
                    return session.queryRows("SHOW PARTITIONS readings").size();
                }
            });

            Lock lock = (Lock) ReflectionSupport.tryToReadFieldValue(
                            AdmissionController.class.getDeclaredField("lock"),
                            coordinator.getQueryRunner().getAdmission())
                    .get();
            lock.lock();
            try {
                Thread thread = Thread.ofPlatform().daemon().start(listing);
                while (!listing.isDone() && !isRequestingSlot(thread)) {
                    Thread.sleep(10);
                }
                assertThat(isRequestingSlot(thread)).isEqualTo(isRequestExpected);
            } finally {
                lock.unlock();
            }

            assertThat(listing.get()).isEqualTo(partitionCount);
        }
    }

    private static boolean isRequestingSlot(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("requestParsingSlot"));
    }

    private static MemoryMetadataService createMetadata(int partitionCount) {
        ColumnMapping mapping = new ColumnMapping(Map.of(2, "value"));
        List<Column> columns = List.of(
                new Column(1, "device", DataType.BIGINT, false), new Column(2, "value", DataType.BIGINT, false));
        List<NewFile> files = LongStream.range(0, partitionCount)
                .mapToObj(device -> new NewFile(device, 1000, 1, 0, List.of("a"), mapping, List.of(device)))
                .toList();
        MemoryMetadataService metadata = new MemoryMetadataService(null);
        metadata.commitChanges(
                List.of(
                        new Change.CreateTable(TABLE_ID, 2200, "readings", 10, columns, List.of(1)),
                        new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY)),
                List.of(),
                true);
        return metadata;
    }
}

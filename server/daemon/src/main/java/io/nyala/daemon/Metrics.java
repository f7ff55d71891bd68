package io.nyala.daemon;

import io.nyala.common.HeapBudget;
import io.nyala.daemon.http.HttpResponse;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerState;
import io.nyala.rpc.RpcTransport;
import io.nyala.worker.exchange.MessageTypes;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The samples of one scrape of /metrics. They are read from the modules on demand, so they cost nothing in between. */
final class Metrics {
    private final List<MetricSnapshot> snapshots = new ArrayList<>();

    void addGauge(String name, String help, Number value) {
        addGauge(name, help, Map.of(Labels.EMPTY, value.doubleValue()));
    }

    void addGauge(String name, String help, String labelName, Map<String, ? extends Number> valuesByLabel) {
        addGauge(name, help, convertLabels(labelName, valuesByLabel));
    }

    /** The exposed name is name followed by _total. */
    void addCounter(String name, String help, Number value) {
        addCounter(name, help, Map.of(Labels.EMPTY, value.doubleValue()));
    }

    void addCounter(String name, String help, String labelName, Map<String, ? extends Number> valuesByLabel) {
        addCounter(name, help, convertLabels(labelName, valuesByLabel));
    }

    void addTopicBytes(long membershipBytes, long metadataBytes) {
        addCounter(
                "nyala_topic_received_bytes",
                "Bytes of topic updates received by all routes, including catch-up",
                "topic",
                Map.of("membership", membershipBytes, "metadata", metadataBytes));
    }

    void addSnapshot(MetricSnapshot snapshot) {
        snapshots.add(snapshot);
    }

    void addMetadataVersion(long version) {
        addGauge("nyala_metadata_version", "The metadata version that this node has applied", version);
    }

    void addWorkerCounts(MembershipView view) {
        Map<String, Long> counts = new TreeMap<>();
        for (WorkerState state : WorkerState.values()) {
            counts.put(
                    state.name().toLowerCase(Locale.ROOT),
                    view.getWorkers().stream()
                            .filter(worker -> worker.state() == state)
                            .count());
        }
        addGauge("nyala_workers", "Workers in this node's membership view", "state", counts);
    }

    void addProcessMetrics(RpcTransport transport) {
        Runtime runtime = Runtime.getRuntime();
        addCounter(
                "nyala_rpc_received_bytes",
                "Bytes received from other nodes",
                IntStream.range(0, RpcTransport.MESSAGE_TYPE_COUNT)
                        .mapToLong(transport::getReceivedBytes)
                        .sum());
        addCounter(
                "nyala_relayed_bytes",
                "Bytes of exchange streams received through relays",
                transport.getReceivedBytes(MessageTypes.FRAME_BUNDLE));
        addGauge(
                "nyala_incarnation",
                "This node's incarnation",
                transport.getLocalIdentity().incarnation());
        addGauge(
                "nyala_heap_used_bytes",
                "Java heap in use, including garbage",
                runtime.totalMemory() - runtime.freeMemory());
        addGauge("nyala_heap_max_bytes", "The limit of the Java heap", HeapBudget.getHeapBytes());
        addCounter(
                "nyala_gc_seconds",
                "Time spent in garbage collection",
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                                .sum()
                        / 1e3);
        addCounter(
                "process_cpu_seconds",
                "User and system CPU time",
                ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toMillis()
                        / 1e3);
    }

    /** Does nothing if there is no gauge with name. */
    void mapGauge(String name, DoubleUnaryOperator mapper) {
        for (MetricSnapshot snapshot : List.copyOf(snapshots)) {
            if (snapshot instanceof GaugeSnapshot gauge
                    && gauge.getMetadata().getName().equals(name)) {
                snapshots.remove(gauge);
                addGauge(
                        name,
                        Objects.requireNonNull(gauge.getMetadata().getHelp()),
                        mapper.applyAsDouble(gauge.getDataPoints().getFirst().getValue()));
            }
        }
    }

    HttpResponse createResponse(Predicate<String> isIncluded) {
        snapshots.removeIf(snapshot -> !isIncluded.test(snapshot.getMetadata().getName()));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(snapshots));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new HttpResponse(
                200, Map.of("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE), output.toByteArray());
    }

    private void addGauge(String name, String help, Map<Labels, Double> values) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        values.forEach((labels, value) -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value)
                .build()));
        snapshots.add(gauge.build());
    }

    private void addCounter(String name, String help, Map<Labels, Double> values) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
        values.forEach((labels, value) -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value)
                .build()));
        snapshots.add(counter.build());
    }

    private static Map<Labels, Double> convertLabels(String labelName, Map<String, ? extends Number> valuesByLabel) {
        return valuesByLabel.entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> Labels.of(labelName, entry.getKey()),
                        entry -> entry.getValue().doubleValue()));
    }
}

package io.nyala.testing.fault.history;

import io.nyala.testing.fault.history.FaultSchedule.PlannedFault;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Follows docs/recovery.md in the two situations within the fault budget that need an operator, and records that. Each
 * procedure applies only after the faults that can cause its situation.
 */
final class OperatorProcedures {
    private final LocalCluster nodes;
    private final Disks disks;
    private final HistoryFile history;
    private boolean hasLostCatalogMajority;

    OperatorProcedures(LocalCluster nodes, Disks disks, HistoryFile history) {
        this.nodes = nodes;
        this.disks = disks;
        this.history = history;
    }

    /** Call at the end of every round, when all of workerNames and all catalog replicas run. */
    void applyProcedures(List<PlannedFault> faults, List<String> workerNames) throws IOException, InterruptedException {
        List<String> emptyNames = listReplicas(faults, FaultKind.EMPTY_DISK);
        List<String> oldNames = listReplicas(faults, FaultKind.OLD_DISK);
        if (faults.stream().anyMatch(fault -> fault.kind() == FaultKind.FOREIGN_DISK)) {
            eraseReplicasWithForeignId(emptyNames, workerNames);
        }
        if (hasLostCatalogMajority && !oldNames.isEmpty()) {
            eraseForkedCatalog();
        }
        hasLostCatalogMajority |= emptyNames.size() + oldNames.size() > 1;
    }

    /** An empty replica joins the cluster whose metadata it receives first. */
    private void eraseReplicasWithForeignId(List<String> emptyNames, List<String> workerNames)
            throws IOException, InterruptedException {
        List<String> names = new ArrayList<>();
        for (String name : emptyNames) {
            if (disks.hasForeignId(name)) {
                names.add(name);
            }
        }
        if (!names.isEmpty()) {
            eraseReplicas(names, "operator_erased_replicas_with_foreign_id");
            workerNames.stream()
                    .filter(name -> nodes.readMetric(name, "nyala_halted") > 0)
                    .forEach(nodes::killNodes);
        }
    }

    /** An old disk may bring back an unacknowledged commit that an earlier recovery has lost. */
    private void eraseForkedCatalog() throws IOException, InterruptedException {
        AtomicBoolean isForked = new AtomicBoolean();
        Await.waitUntil("the catalog serves or reports a fork", () -> {
            isForked.set(isCatalogForked());
            return isForked.get()
                    || nodes.getCatalogNames().stream()
                            .anyMatch(name -> nodes.readMetric(name, "nyala_catalog_leader") > 0);
        });
        if (isForked.get()) {
            eraseReplicas(nodes.getCatalogNames(), "operator_erased_forked_replicas");
        }
    }

    private boolean isCatalogForked() {
        return nodes.getCatalogNames().stream()
                .anyMatch(name -> nodes.fetchPage(name, "/health").contains("To keep the witnesses' history"));
    }

    private void eraseReplicas(List<String> names, String counterName) throws IOException, InterruptedException {
        history.appendEvent(new Event.Activity(Map.of(counterName, (long) names.size())));
        nodes.killNodes(names.toArray(String[]::new));
        for (String name : names) {
            disks.eraseDisk(name);
        }
        nodes.startNodes(names.toArray(String[]::new));
    }

    private static List<String> listReplicas(List<PlannedFault> faults, FaultKind kind) {
        return faults.stream()
                .filter(fault -> fault.kind() == kind && fault.role().equals("catalog"))
                .map(fault -> fault.nodes().getFirst())
                .toList();
    }
}

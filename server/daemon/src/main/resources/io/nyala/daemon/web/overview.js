import { createTrafficCards } from "./charts.js";
import * as dom from "./dom.js";

const SEVERITIES = ["bad", "warning", "good"];

/** Returns [severity, text]. */
function describeWorker(worker) {
  if (worker.state === "dead") {
    return ["bad", "dead"];
  }
  const problem =
    (worker.state === "suspect" && "suspect") ||
    (!worker.answered && "no answer") ||
    (worker.draining && "stopping") ||
    (worker.slow && "slow");
  return problem ? ["warning", problem] : ["good", "alive"];
}

function describeService(service) {
  if (!service.answered) {
    return ["bad", "no answer"];
  }
  return ["good", service.role === "health" ? "running" : service.leader ? "leader" : "follower"];
}

function createBanners({ services, workers, read_problem: readProblem, write_problem: writeProblem }) {
  const replicas = services.filter((service) => service.role === "catalog");
  const silentCount = replicas.filter((replica) => !replica.answered).length;
  const deadCount = workers.filter((worker) => worker.state === "dead").length;
  const hasLeader = replicas.some((replica) => replica.leader);
  return [
    readProblem && dom.createBanner("bad", `Reads fail: ${readProblem}.`),
    writeProblem && dom.createBanner("bad", `Writes and schema changes are refused: ${writeProblem}.`),
    !services.some((service) => service.role === "health" && service.answered) &&
      dom.createBanner("bad", "The health service is down. No worker is marked dead and new workers cannot join."),
    !hasLeader &&
      dom.createBanner(
        "bad",
        `The catalog service is down. Writes and schema changes are refused${readProblem ? "" : "; reads do not need it"}.`,
      ),
    hasLeader &&
      silentCount > 0 &&
      dom.createBanner("warning", "A catalog replica is down. If another one fails, writes stop."),
    deadCount > 0 &&
      dom.createBanner("warning", [
        `${deadCount} of ${workers.length} workers ${deadCount === 1 ? "is" : "are"} dead. `,
        dom.createLink("#replication", "See the tables at risk."),
      ]),
  ];
}

export function renderOverview(overview) {
  const { services, latency } = overview;
  const version = Math.max(0, ...[...services, ...overview.workers].map((node) => node.metadata_version ?? 0));
  const getLag = (node) => (node.answered && node.role !== "health" ? version - node.metadata_version : undefined);
  const formatLag = (node) => dom.formatCount(getLag(node));
  const getRank = (worker) => SEVERITIES.indexOf(describeWorker(worker)[0]);
  const workersByName = overview.workers.toSorted((left, right) => dom.compareNames(left.name, right.name));
  const workers = workersByName.toSorted(
    (left, right) => getRank(left) - getRank(right) || (getLag(right) ?? 0) - (getLag(left) ?? 0),
  );
  const sumField = (field) => workers.reduce((sum, worker) => sum + (worker[field] ?? 0), 0);
  const hasMemory = workers.some((worker) => "query_memory_bytes" in worker);
  const figures = dom.createFigures({
    "Workers alive": `${workers.filter((worker) => worker.state === "alive").length} of ${workers.length}`,
    "Running queries": dom.formatCount(sumField("running_query_count")),
    Connections: dom.formatCount(sumField("connection_count")),
    "Query memory": hasMemory ? dom.formatBytes(sumField("query_memory_bytes")) : "Superusers only",
    "Metadata version": dom.formatCount(version),
    "Largest metadata lag": dom.formatCount(Math.max(0, ...workers.map((worker) => getLag(worker) ?? 0))),
  });
  const cells = workersByName.map((worker) => {
    const [severity, text] = describeWorker(worker);
    return dom.createElement("span", { class: severity, title: `${worker.name}: ${text}` });
  });
  const workerColumns = [
    ["Name", (worker) => worker.name],
    ["State", (worker) => dom.createLabel(...describeWorker(worker))],
    ["Rack", (worker) => worker.rack, "optional"],
    ["Address", (worker) => worker.address, "optional"],
    ["Metadata lag", formatLag, "number"],
    ["Load", (worker) => (worker.answered ? dom.formatCount(worker.load) : ""), "number"],
    ["Queries", (worker) => dom.formatCount(worker.running_query_count), "number optional"],
    ["Connections", (worker) => dom.formatCount(worker.connection_count), "number optional"],
    ["Query memory", (worker) => dom.formatBytes(worker.query_memory_bytes), "number optional"],
  ];
  const serviceColumns = [
    ["Service", (service) => service.name ?? `${service.role} at ${service.address}`],
    ["State", (service) => dom.createLabel(...describeService(service))],
    ["Address", (service) => service.address, "optional"],
    ["Metadata lag", formatLag, "number"],
  ];
  return [
    ...createBanners(overview),
    dom.createElement("section", { class: "card" }, figures),
    dom.createElement("div", { class: "columns" }, createTrafficCards(latency)),
    dom.createCard(
      `Workers: all ${workers.length}, those with problems first`,
      dom.createElement("div", { class: "cells" }, cells),
      dom.createElement(
        "div",
        { class: "scroll" },
        dom.createTable(workerColumns, workers, "No worker has joined.", (worker) => worker.name),
      ),
    ),
    dom.createCard("Services", dom.createTable(serviceColumns, services, "")),
  ];
}

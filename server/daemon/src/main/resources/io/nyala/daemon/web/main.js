import { createBanner, createCard, createElement, createLink } from "./dom.js";
import { readOptions, renderHistory, renderRecord, renderUsage } from "./history.js";
import { renderOverview } from "./overview.js";
import { patchChildren } from "./patch.js";
import { isActive, keepRowOrder, renderQueries, renderQuery } from "./queries.js";
import { renderReplication, renderTable, renderTables } from "./tables.js";

const MAX_NAMED_WORKER_COUNT = 10;
const WORKER_POLL_MILLIS = 2000;
const MISSING_RECORD_POLL_MILLIS = 10000;
const PAGES = new Map([
  ["overview", { render: renderOverview, refreshSeconds: 3 }],
  ["queries", { render: renderQueries, refreshSeconds: 5, filter: "Filter by text, user, state or query id" }],
  ["query", { render: renderQuery, refreshSeconds: 2, section: "queries" }],
  [
    "history",
    { render: renderHistory, refreshSeconds: 30, filter: "Search text, user, group, table, client or state" },
  ],
  ["record", { render: renderRecord, refreshSeconds: 30, section: "history" }],
  ["usage", { render: renderUsage, refreshSeconds: 30 }],
  ["tables", { render: renderTables, refreshSeconds: 30, filter: "Filter by name" }],
  ["table", { render: renderTable, refreshSeconds: 30, section: "tables", showsReplicas: true }],
  ["replication", { render: renderReplication, refreshSeconds: 30, showsReplicas: true }],
]);
const LATE_ANSWER_MILLIS = 4000;
const REQUEST_TIMEOUT_MILLIS = 35000;
const FILTER_DELAY_MILLIS = 300;
/** Longer than the time between aiming at a button and clicking it. */
const MOVED_BUTTON_DELAY_MILLIS = 1500;

const [navigation, identity, logout, errorBanner, login, filter, content] = [
  "navigation",
  "identity",
  "logout",
  "error",
  "login",
  "filter",
  "content",
].map((id) => document.getElementById(id));
let refreshTimer;
let filterTimer;
let refreshCount = 0;
let shownQueries = [];

async function callApi(path, parameters, timeoutMillis = REQUEST_TIMEOUT_MILLIS) {
  const response = await fetch(`api/${path}`, {
    method: "POST",
    headers: { "X-Nyala-Page": "1" },
    body: new URLSearchParams(parameters),
    signal: AbortSignal.timeout(timeoutMillis),
  }).catch(() => {
    throw new Error("This node does not answer. The page shows its last answer.");
  });
  const body = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
  if (!response.ok) {
    throw Object.assign(new Error(body.error), { status: response.status });
  }
  return body;
}

function showError(message) {
  errorBanner.textContent = message;
  errorBanner.hidden = !message;
  content.classList.toggle("stale", Boolean(message));
}

function showLogin() {
  [navigation.hidden, filter.hidden, login.hidden] = [true, true, false];
  content.replaceChildren();
  identity.textContent = "";
  shownQueries = [];
  login.elements.user.focus();
}

/** Returns the Cancel buttons by their row index. */
function findCancelButtons() {
  const buttons = [...content.querySelectorAll("tr [data-cancel]")];
  return new Map(buttons.map((button) => [button.closest("tr").rowIndex, button]));
}

/** Briefly disables each Cancel button whose row has just shown another query's button. */
function updateContent(nodes) {
  const oldButtons = new Map([...findCancelButtons()].map(([rowIndex, button]) => [rowIndex, button.cloneNode()]));
  patchChildren(content, nodes.filter(Boolean));
  for (const [rowIndex, button] of findCancelButtons()) {
    const oldButton = oldButtons.get(rowIndex);
    const hasMoved = oldButton && (oldButton.disabled || oldButton.dataset.cancel !== button.dataset.cancel);
    // Disabling a button takes its focus, which has stayed with its query.
    if (hasMoved && (button !== document.activeElement || content.matches(":hover"))) {
      button.disabled = true;
      clearTimeout(button.enablingTimer);
      button.enablingTimer = setTimeout(() => (button.disabled = false), MOVED_BUTTON_DELAY_MILLIS);
    }
  }
}

/** Returns [page name, argument, schema name] from the location. The argument of a list is its filter. */
function parseLocation() {
  try {
    return (location.hash.slice(1).split("?")[0] || "overview").split("/").map(decodeURIComponent);
  } catch {
    return [""];
  }
}

function showNavigation(name) {
  const page = PAGES.get(name);
  [navigation.hidden, filter.hidden, login.hidden] = [false, !page?.filter, true];
  filter.placeholder = page?.filter ?? "";
  for (const link of navigation.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#${page?.section ?? name}` ? "page" : null;
  }
}

function showIdentity(answer) {
  identity.textContent = `${answer.user} on ${answer.node}`;
}

function showPage(name, answer) {
  showNavigation(name);
  showIdentity(answer);
  if (name === "queries") {
    // No row moves under the pointer.
    shownQueries = content.matches(":hover") ? keepRowOrder(shownQueries, answer.content) : answer.content;
  }
  const nodes = PAGES.get(name)
    .render(name === "queries" ? shownQueries : answer.content)
    .filter(Boolean);
  updateContent(answer.silent_workers?.length > 0 ? addSilenceBanner(name, nodes, answer.silent_workers) : nodes);
}

function addSilenceBanner(name, nodes, workers) {
  const names = workers.length > MAX_NAMED_WORKER_COUNT ? `${workers.length} silent workers` : workers.join(", ");
  if (name === "queries") {
    // A banner in the flow would move the Cancel buttons.
    return [
      ...nodes,
      createBanner("warning floating", [
        `The statements of ${names} are missing. `,
        createLink("#history", "Search the finished ones."),
      ]),
    ];
  }
  return [
    createBanner("warning", `The replicas on ${names} cannot be read.`),
    ...nodes.filter((node) => !node.matches(".banner.good")),
  ];
}

/** Counting replicas is expensive, so that page is refreshed before deadlineMillis only if silentWorkers has changed. */
function watchWorkers(silentWorkers, deadlineMillis) {
  const refreshIndex = refreshCount;
  refreshTimer = setTimeout(async () => {
    const result = await callApi("page", { page: "workers" }, LATE_ANSWER_MILLIS).catch((error) => error);
    if (refreshIndex !== refreshCount) {
      return;
    }
    if (Date.now() < deadlineMillis && String(result.silent_workers) === String(silentWorkers)) {
      watchWorkers(silentWorkers, deadlineMillis);
    } else {
      refreshPage();
    }
  }, WORKER_POLL_MILLIS);
}

function showMissingPage(name, message) {
  const section = PAGES.get(name)?.section ?? "overview";
  showError("");
  showNavigation(name);
  updateContent([
    createCard("Not found", createElement("p", {}, message), createLink(`#${section}`, `Go to the ${section}`)),
    name === "query" &&
      createLink(`#record/${encodeURIComponent(parseLocation()[1] ?? "")}`, "Search the finished statements."),
  ]);
}

/** Shows the page that the location names, and schedules its next refresh. A later call supersedes this one. */
async function refreshPage() {
  clearTimeout(refreshTimer);
  const refreshIndex = ++refreshCount;
  const [name, argument = "", schemaName = ""] = parseLocation();
  if (!PAGES.has(name)) {
    showMissingPage(name, "This link names no page.");
    return;
  }
  refreshTimer = setTimeout(() => showError("Waiting for an answer. The page shows the last one."), LATE_ANSWER_MILLIS);
  // A row that stays under the pointer needs its final state, also if the filter no longer matches it.
  const keptQueries = content.matches(":hover") ? shownQueries.filter((query) => isActive(query)) : [];
  const kept = keptQueries.map((query) => query.query_id).join(" ");
  const result = await callApi("page", { page: name, argument, schema: schemaName, kept, ...readOptions() }).catch(
    (error) => error,
  );
  if (refreshIndex !== refreshCount) {
    return;
  }
  clearTimeout(refreshTimer);
  if (result.status === 401) {
    showError("");
    showLogin();
    return;
  }
  if (result.status === 404) {
    showMissingPage(name, result.message);
    if (!identity.textContent) {
      callApi("page", { page: "workers" }).then(showIdentity, (error) => showError(error.message));
    }
    if (name === "record" && !document.hidden) {
      refreshTimer = setTimeout(refreshPage, MISSING_RECORD_POLL_MILLIS);
    }
    return;
  }
  const hasFailed = result instanceof Error;
  showError(hasFailed ? result.message : "");
  if (!hasFailed) {
    showPage(name, result);
  }
  // The last report of a node can arrive after the statement has finished.
  const lacksReports = name === "query" && result.content?.unreported_node_count > 0;
  const isFinal = !hasFailed && (name === "query" || name === "record") && !isActive(result.content) && !lacksReports;
  if (isFinal || document.hidden) {
    return;
  }
  const { refreshSeconds, showsReplicas } = PAGES.get(name);
  if (showsReplicas) {
    watchWorkers(result.silent_workers, Date.now() + refreshSeconds * 1000);
  } else {
    refreshTimer = setTimeout(refreshPage, refreshSeconds * 1000);
  }
}

function openLocation() {
  clearTimeout(filterTimer);
  filter.value = parseLocation()[1] ?? "";
  shownQueries = [];
  content.replaceChildren();
  refreshPage();
}

function runAction(path, parameters) {
  callApi(path, parameters).then(refreshPage, (error) => showError(error.message));
}

login.addEventListener("submit", (event) => {
  event.preventDefault();
  runAction("login", new FormData(login));
  login.elements.password.value = "";
});
logout.addEventListener("click", () => runAction("logout", {}));
content.addEventListener("click", ({ target, detail: clickCount }) => {
  if (target.dataset.cancel && clickCount <= 1) {
    target.disabled = true;
    runAction("page", { page: "cancel", argument: target.dataset.cancel });
  }
});
filter.addEventListener("input", () => {
  const options = location.hash.replace(/^[^?]*/, "");
  history.replaceState(null, "", `#${parseLocation()[0]}/${encodeURIComponent(filter.value)}${options}`);
  // The links that change the order or the period keep the search.
  for (const link of content.querySelectorAll("a[href*='?']")) {
    link.hash = link.hash.replace(/^[^?]*/, () => location.hash.split("?")[0]);
  }
  clearTimeout(filterTimer);
  filterTimer = setTimeout(() => {
    shownQueries = [];
    refreshPage();
  }, FILTER_DELAY_MILLIS);
});
window.addEventListener("hashchange", openLocation);
document.addEventListener("visibilitychange", () => document.hidden || !login.hidden || refreshPage());
openLocation();

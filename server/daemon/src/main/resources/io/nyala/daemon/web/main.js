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
  ["overview", { title: "Cluster", render: renderOverview, refreshSeconds: 3 }],
  [
    "queries",
    { title: "Queries", render: renderQueries, refreshSeconds: 5, filter: "Filter by text, user, state or query id" },
  ],
  ["query", { title: "Query", render: renderQuery, refreshSeconds: 2, section: "queries" }],
  [
    "history",
    {
      title: "History",
      render: renderHistory,
      refreshSeconds: 30,
      filter: "Search text, user, group, table, client or state",
    },
  ],
  ["record", { title: "Record", render: renderRecord, refreshSeconds: 30, section: "history" }],
  ["usage", { title: "Usage", render: renderUsage, refreshSeconds: 30 }],
  ["tables", { title: "Tables", render: renderTables, refreshSeconds: 30, filter: "Filter by name" }],
  ["table", { title: "Table", render: renderTable, refreshSeconds: 30, section: "tables", showsReplicas: true }],
  ["replication", { title: "Replication", render: renderReplication, refreshSeconds: 30, showsReplicas: true }],
]);
const LATE_ANSWER_MILLIS = 4000;
const REQUEST_TIMEOUT_MILLIS = 35000;
const FILTER_DELAY_MILLIS = 300;
/** Longer than the time between aiming at a button and clicking it. */
const MOVED_BUTTON_DELAY_MILLIS = 1500;

const [navigation, identity, logout, errorBanner, logoutBanner, cancelBanner, login, filter, content] = [
  "navigation",
  "identity",
  "logout",
  "error",
  "logout-error",
  "cancel-error",
  "login",
  "filter",
  "content",
].map((id) => document.getElementById(id));
/** Lets the worker cancel the requests whose answers this tab would ignore. */
const tabId = String(Math.random());
const scrollPositionsByEntryId = new Map();
let entryId;
/** Restores the scroll position and the focus, once the content of a new location is there. */
let restoreView = () => {};
let refreshAborter = new AbortController();
let refreshTimer;
let filterTimer;
let refreshCount = 0;
let shownQueries = [];

async function callApi(path, parameters, timeoutMillis = REQUEST_TIMEOUT_MILLIS, ...signals) {
  const response = await fetch(`api/${path}`, {
    method: "POST",
    headers: { "X-Nyala-Page": "1" },
    body: new URLSearchParams(parameters),
    signal: AbortSignal.any([AbortSignal.timeout(timeoutMillis), ...signals]),
  }).catch(() => {
    throw Object.assign(new Error("This node does not answer."), { isUnanswered: true });
  });
  const body = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
  if (!response.ok) {
    throw Object.assign(new Error(body.error), { status: response.status });
  }
  return body;
}

function setBanner(banner, message) {
  banner.textContent = message;
  banner.hidden = !message;
}

function showError(message) {
  setBanner(errorBanner, message);
  content.classList.toggle("stale", Boolean(message));
}

function showLogin() {
  [navigation.hidden, filter.hidden, login.hidden] = [true, true, false];
  content.replaceChildren();
  identity.textContent = "";
  document.title = "Log in - Nyala";
  [logoutBanner, cancelBanner].forEach((banner) => setBanner(banner, ""));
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
  const subject = page?.section ? parseLocation().slice(1).reverse().join(".") : "";
  document.title = `${page?.title ?? "Not found"} ${subject} - Nyala`;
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
  updateContent([
    answer.recording_problem && createBanner("warning", answer.recording_problem),
    ...(answer.silent_workers?.length > 0 ? addSilenceBanner(name, nodes, answer.silent_workers) : nodes),
  ]);
  restoreView();
  restoreView = () => {};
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
  if (!PAGES.get(name).showsReplicas) {
    return [createBanner("warning", `The latest statements of ${names} are missing.`), ...nodes];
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

/** The history outlives a coordinator. Returns whether it has the statement. */
async function showRecordOfQuery(error, requestPage) {
  const link = createLink(`#record/${encodeURIComponent(parseLocation()[1] ?? "")}`, "Search the finished statements.");
  if (!content.hasChildNodes()) {
    showError("");
    updateContent([createCard("No answer from the coordinator", createElement("p", {}, error.message), link)]);
  }
  const answer = await requestPage("record");
  if (answer.content) {
    showError("");
    showIdentity(answer);
    updateContent([
      createBanner("warning", "The statement's coordinator does not answer. This is its record in the history."),
      ...renderRecord(answer.content),
    ]);
  }
  return Boolean(answer.content);
}

/** Says why the pending request waits, if it is queued. */
async function explainWait(isPending) {
  showError("Waiting for an answer. The page shows the last one.");
  const answer = await callApi("page", { page: "wait" }, LATE_ANSWER_MILLIS).catch(() => ({}));
  if (isPending() && answer.content) {
    showNavigation(parseLocation()[0]);
    showIdentity(answer);
    showError(`This page's query is queued: ${answer.content}.`);
  }
}

/** Shows the page that the location names, and schedules its next refresh. A later call supersedes this one. */
async function refreshPage() {
  clearTimeout(refreshTimer);
  const refreshIndex = ++refreshCount;
  refreshAborter.abort();
  refreshAborter = new AbortController();
  const { signal } = refreshAborter;
  const [name, argument = "", schemaName = ""] = parseLocation();
  if (!PAGES.has(name)) {
    showMissingPage(name, "This link names no page.");
    return;
  }
  let isAnswered = false;
  refreshTimer = setTimeout(() => explainWait(() => !isAnswered && !signal.aborted), LATE_ANSWER_MILLIS);
  // A row that stays under the pointer needs its final state, also if the filter no longer matches it.
  const keptQueries = content.matches(":hover") ? shownQueries.filter((query) => isActive(query)) : [];
  const kept = keptQueries.map((query) => query.query_id).join(" ");
  const parameters = { argument, schema: schemaName, kept, tab: tabId, index: refreshIndex, ...readOptions() };
  const requestPage = (page) =>
    callApi("page", { page, ...parameters }, REQUEST_TIMEOUT_MILLIS, signal).catch((error) => error);
  const result = await requestPage(name);
  isAnswered = true;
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
  if (hasFailed) {
    showError(result.message + (result.isUnanswered ? " The page shows its last answer." : ""));
    // Without a login the answer would have been 401.
    if (login.hidden || !result.isUnanswered) {
      showNavigation(name);
    }
    if (name === "query" && !result.isUnanswered) {
      if (!(await showRecordOfQuery(result, requestPage)) && !signal.aborted && !document.hidden) {
        refreshTimer = setTimeout(refreshPage, MISSING_RECORD_POLL_MILLIS);
      }
      return;
    }
  } else {
    showError("");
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
  scrollPositionsByEntryId.set(entryId, scrollY);
  entryId = history.state ?? Math.random();
  history.replaceState(entryId, "");
  const scrollPosition = scrollPositionsByEntryId.get(entryId) ?? 0;
  const focusKey = document.activeElement.dataset.focus;
  restoreView = () => {
    scrollTo(0, scrollPosition);
    if (focusKey && document.activeElement === document.body) {
      content.querySelector(`[data-focus="${focusKey}"]`)?.focus({ preventScroll: true });
    }
  };
  setBanner(cancelBanner, "");
  clearTimeout(filterTimer);
  filter.value = parseLocation()[1] ?? "";
  shownQueries = [];
  content.replaceChildren();
  refreshPage();
}

/** A refresh does not clear the failure in any banner but errorBanner. */
function runAction(path, parameters, banner, failureText) {
  callApi(path, parameters).then(
    () => {
      setBanner(banner, "");
      refreshPage();
    },
    (error) => setBanner(banner, failureText + error.message),
  );
}

login.addEventListener("submit", (event) => {
  event.preventDefault();
  runAction("login", new FormData(login), errorBanner, "");
  login.elements.password.value = "";
});
logout.addEventListener("click", () =>
  runAction("logout", {}, logoutBanner, "The logout failed, and you may still be logged in: "),
);
content.addEventListener("click", ({ target, detail: clickCount }) => {
  if (target.dataset.cancel && clickCount <= 1) {
    target.disabled = true;
    runAction(
      "page",
      { page: "cancel", argument: target.dataset.cancel },
      cancelBanner,
      "The statement may not be canceled: ",
    );
  }
});
filter.addEventListener("input", () => {
  const options = location.hash.replace(/^[^?]*/, "");
  history.replaceState(entryId, "", `#${parseLocation()[0]}/${encodeURIComponent(filter.value)}${options}`);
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
history.scrollRestoration = "manual";
window.addEventListener("hashchange", openLocation);
document.addEventListener("visibilitychange", () => document.hidden || !login.hidden || refreshPage());
openLocation();

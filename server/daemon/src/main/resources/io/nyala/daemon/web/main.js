import { renderOverview } from "./overview.js";
import { keepRowOrder, renderQueries, renderQuery } from "./queries.js";
import { renderReplication, renderTables } from "./tables.js";

const PAGES = new Map([
  ["overview", { render: renderOverview, refreshSeconds: 3 }],
  ["queries", { render: renderQueries, refreshSeconds: 5, filter: "Filter by text, user, state or query id" }],
  ["query", { render: renderQuery, refreshSeconds: 5, section: "queries" }],
  ["tables", { render: renderTables, refreshSeconds: 30, filter: "Filter by name" }],
  ["replication", { render: renderReplication, refreshSeconds: 30 }],
]);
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
let refreshCount = 0;
let shownQueries = [];

async function callApi(path, parameters) {
  const response = await fetch(`api/${path}`, {
    method: "POST",
    headers: { "X-Nyala-Page": "1" },
    body: new URLSearchParams(parameters),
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
  shownQueries = [];
  login.elements.user.focus();
}

/** Returns the Cancel buttons by their row index. */
function findCancelButtons() {
  const buttons = [...content.querySelectorAll("tr [data-cancel]")];
  return new Map(buttons.map((button) => [button.closest("tr").rowIndex, button]));
}

/** Briefly disables each Cancel button whose row has just shown another query's button. */
function disableMovedButtons(oldButtons) {
  for (const [rowIndex, button] of findCancelButtons()) {
    const oldButton = oldButtons.get(rowIndex);
    if (oldButton && (oldButton.disabled || oldButton.dataset.cancel !== button.dataset.cancel)) {
      button.disabled = true;
      setTimeout(() => (button.disabled = false), MOVED_BUTTON_DELAY_MILLIS);
    }
  }
}

function showPage(name, page, answer) {
  [navigation.hidden, filter.hidden, login.hidden] = [false, !page.filter, true];
  filter.placeholder = page.filter ?? "";
  identity.textContent = `${answer.user} on ${answer.node}`;
  for (const link of navigation.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#${page.section ?? name}` ? "page" : null;
  }
  const scrollTop = content.querySelector(".scroll")?.scrollTop;
  if (name === "queries") {
    // No row moves under the pointer.
    shownQueries = content.matches(":hover") ? keepRowOrder(shownQueries, answer.content) : answer.content;
  }
  const oldButtons = findCancelButtons();
  content.replaceChildren(...page.render(name === "queries" ? shownQueries : answer.content).filter(Boolean));
  disableMovedButtons(oldButtons);
  content.querySelector(".scroll")?.scrollTo(0, scrollTop);
}

/** Shows the page that the location names, and schedules its next refresh. A later call supersedes this one. */
async function refreshPage() {
  clearTimeout(refreshTimer);
  const refreshIndex = ++refreshCount;
  const [requestedName, argument] = location.hash.slice(1).split("/");
  const name = PAGES.has(requestedName) ? requestedName : "overview";
  const page = PAGES.get(name);
  const result = await callApi("page", {
    page: name,
    argument: argument ? decodeURIComponent(argument) : filter.value,
  }).catch((error) => error);
  if (refreshIndex !== refreshCount) {
    return;
  }
  if (result.status === 401) {
    showError("");
    showLogin();
    return;
  }
  showError(result instanceof Error ? result.message : "");
  if (!(result instanceof Error)) {
    showPage(name, page, result);
  }
  const isFinal = name === "query" && result.content?.state !== "running";
  if (!isFinal && !document.hidden) {
    refreshTimer = setTimeout(refreshPage, page.refreshSeconds * 1000);
  }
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
  shownQueries = [];
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshPage, FILTER_DELAY_MILLIS);
});
window.addEventListener("hashchange", () => {
  filter.value = "";
  shownQueries = [];
  content.replaceChildren();
  refreshPage();
});
document.addEventListener("visibilitychange", () => document.hidden || !login.hidden || refreshPage());
refreshPage();

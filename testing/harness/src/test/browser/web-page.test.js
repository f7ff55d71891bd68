// Drives the web page in Chromium. WebPageTest starts the cluster and passes its addresses in the environment.
import assert from "node:assert/strict";
import { test } from "node:test";
import { awaitText, openMockedPage, openPage } from "./pages.js";

const { WORKER_URL, CATALOG_URL, ADMIN_PASSWORD, CATALOG_PID } = process.env;
const hasBackupScans = process.env.BACKUP_SCAN_COUNT !== "0";

test("a wrong password shows an error and no data", async (context) => {
  const page = await openPage(context, WORKER_URL, "admin", "wrong");
  await awaitText(page, "wrong user name or password", "login");
  assert.equal(await page.locator("#content").textContent(), "");
});

test("a catalog replica shows the members, and says that the health service is down", async (context) => {
  const page = await openPage(context, CATALOG_URL, "admin", ADMIN_PASSWORD);
  await awaitText(page, "The health service is down", "overview");
  await awaitText(page, "3 of 3");
  await page.getByRole("button", { name: "Log out" }).click();
  await page.reload();
  await page.getByLabel("Password").waitFor();
});

test("among 250 workers, the dead one and the lagging one come first", async (context) => {
  const page = await openPage(context, WORKER_URL, "admin", ADMIN_PASSWORD);
  await awaitText(page, "3 of 3");
  await page.route("**/api/page", async (route) => {
    const answer = await (await route.fetch()).json();
    const template = { ...answer.content.workers[0], answered: true, slow: false, metadata_version: 1000 };
    answer.content.workers = Array.from({ length: 250 }, (_, index) => ({ ...template, name: `worker-${index}` }));
    Object.assign(answer.content.workers[240], { state: "dead", answered: false });
    answer.content.workers[200].metadata_version = 990;
    await route.fulfill({ json: answer });
  });
  await awaitText(page, "1 of 250 workers is dead", "overview-250");
  const names = await page.locator(".scroll tbody td:first-child").allTextContents();
  assert.deepEqual(names.slice(0, 3), ["worker-240", "worker-200", "worker-0"]);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a user sees neither the statements nor the tables of others", async (context) => {
  const page = await openPage(context, WORKER_URL, "analyst", "analyst-password");
  await page.getByRole("link", { name: "Queries" }).click();
  await awaitText(page, "No statement matches");
  await page.getByRole("link", { name: "Tables" }).click();
  await awaitText(page, "No table that you may read matches");
  await page.getByRole("link", { name: "History" }).click();
  await awaitText(page, "No statement matches");
});

test("an administrator sees tables, replicas and plans, with names as text", async (context) => {
  const page = await openPage(context, WORKER_URL, "admin", ADMIN_PASSWORD);
  await page.getByRole("link", { name: "Tables" }).click();
  await awaitText(page, "public.<b>cargo</b>", "tables");
  await page.getByRole("link", { name: "Replication" }).click();
  await awaitText(page, "Every file has three live replicas", "replication");
  await awaitText(page, "No repair, balancing or scrub is running", "maintenance");
  await page.getByRole("link", { name: "Queries" }).click();
  await page.getByLabel("Filter").fill("group by part");
  await page.getByRole("link", { name: "GROUP BY part" }).click();
  await awaitText(page, "Fragments per node", "query");
  assert.ok((await page.locator("svg rect").count()) >= 2);
  assert.match(await page.locator("pre").last().textContent(), /Scan/);
  // The operators' figures lack those of backup scans, and the page then says so.
  assert.equal(await page.getByText("nodes are missing").count(), Number(hasBackupScans));
  if (!hasBackupScans) {
    assert.match(await page.locator("tr", { hasText: "Scan" }).textContent(), /300,000/);
  }
  assert.equal(await page.locator(".slowest").count(), 1);
  await page.goBack();
  await page.getByRole("link", { name: "GROUP BY part" }).waitFor();
  assert.equal(await page.getByLabel("Filter").inputValue(), "group by part");
  assert.equal(await page.locator("tbody tr").count(), 1);
});

test("the plan of a statement without backup scans counts every scanned row", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#queries`, "admin", ADMIN_PASSWORD);
  await page.getByRole("link", { name: "GROUP BY id % 7" }).click();
  await awaitText(page, "Fragments per node");
  assert.match(await page.locator("tr", { hasText: "Scan" }).textContent(), /300,000/);
  assert.equal(await page.getByText("nodes are missing").count(), 0);
});

test("a statement that did not wait for a node says that figures are missing", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#queries`, "admin", ADMIN_PASSWORD);
  await page.getByRole("link", { name: "GROUP BY part" }).waitFor();
  await page.route("**/api/page", async (route) => {
    const answer = await (await route.fetch()).json();
    answer.content.unreported_node_count = 1;
    await route.fulfill({ json: answer });
  });
  await page.getByRole("link", { name: "GROUP BY part" }).click();
  await awaitText(page, /The final figures of 1 of \d nodes are missing/, "query-incomplete");

  // The last report of a node can arrive after the statement has finished.
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.route("**/api/page", async (route) => {
    const answer = await (await route.fetch()).json();
    answer.content.unreported_node_count = 0;
    await route.fulfill({ json: answer });
  });
  await page.getByText("nodes are missing").waitFor({ state: "detached" });
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the history is searched and sorted, and keeps a profile", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#history`, "admin", ADMIN_PASSWORD);
  page.setDefaultTimeout(90000);
  await awaitText(page, "finished, cached", "history");
  await page.getByRole("link", { name: "Last week" }).click();
  await page.getByRole("link", { name: "Last hour" }).waitFor();
  await page.getByRole("link", { name: "Start ↓" }).click();
  await awaitText(page, "Start ↑");
  assert.match(await page.locator("td.statement").first().textContent(), /CREATE ROLE analyst/);
  await page.getByLabel("Filter").fill('</b>" group by');
  await page.locator("td.statement").nth(2).waitFor({ state: "detached" });
  assert.match((await page.locator("td.statement").allTextContents()).join(), /BY part,.*BY id % 7$/);
  assert.match(page.url(), /period=week&sort=start_time$/);
  await page.getByRole("link", { name: "GROUP BY part" }).click();
  await awaitText(page, /Scan.*rows=/, "record");
});

test("the usage page shows load, and use by group and role", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#usage`, "admin", ADMIN_PASSWORD);
  await awaitText(page, "1 of 50", "usage");
  assert.match(await page.locator(".card", { hasText: "Use by group" }).textContent(), /<i>etl<\/i>/);
  assert.match(await page.locator(".card", { hasText: "Use by role" }).textContent(), /admin/);
  assert.match(await page.locator(".card", { hasText: "Latency" }).locator("path").first().getAttribute("d"), /^M\d/);
});

test("silent workers, refused writes and a dropped profile have a notice", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#replication`, "admin", ADMIN_PASSWORD);
  await awaitText(page, "Every file has three live replicas");
  // The periodic refresh is then never due.
  await page.clock.setFixedTime(0);
  await page.route("**/api/page", async (route) => {
    const answer = await (await route.fetch()).json();
    Object.assign(answer.content, { write_problem: "they need witnesses", plan: undefined });
    await route.fulfill({ json: { ...answer, silent_workers: ["worker-9 (dead)"] } });
  });
  await awaitText(page, "The replicas on worker-9 (dead) cannot be read");
  assert.equal(await page.locator(".banner.good").count(), 0);
  await page.getByRole("link", { name: "Queries" }).click();
  await awaitText(page, "The statements of worker-9 (dead) are missing", "queries-silent");
  await page.getByRole("link", { name: "GROUP BY part" }).click();
  await awaitText(page, "no longer has the profile");
  await page.getByRole("link", { name: "Cluster" }).click();
  await awaitText(page, "Writes and schema changes are refused: they need witnesses");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a table shows its columns, replication and partitions", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#tables`, "admin", ADMIN_PASSWORD);
  await page.getByRole("link", { name: "public.<b>cargo</b>" }).click();
  await awaitText(page, "part=11", "table");
  await awaitText(page, /Every file has three live replicas, as of \d\d:\d\d:\d\d/);
  assert.match(await page.locator("#content").textContent(), /Partitions12/);
  assert.equal(await page.getByRole("cell", { name: "bigint" }).count(), 2);
});

test("files at risk have the time of their count, and a system log has no link", async (context) => {
  const files = { live_replica_count: 2, file_count: 7, size_bytes: 9 };
  const tables = [{ schema_name: "pg_log", table_name: "query_history", ...files }];
  const json = { content: { groups: [files], tables, maintenance: [] } };
  const page = await openMockedPage(context, "#replication", "replication", () => ({ json }));
  await awaitText(page, /three live replicas: 7, as of \d\d:/);
  await awaitText(page, /Maintenance, as of \d\d:/);
  await awaitText(page, "pg_log.query_history");
  assert.equal(await page.getByRole("link", { name: "pg_log" }).count(), 0);
});

test("a record appears without a reload", async (context) => {
  let answer = { status: 404, json: { error: "not yet" } };
  const page = await openMockedPage(context, "#record/new", "record", () => answer);
  await awaitText(page, "not yet");
  answer = { json: { content: { query_id: "new", state: "finished", text: "SELECT 'late'", start_time: 0 } } };
  await awaitText(page, "SELECT 'late'");
});

test("withheld figures are dashes", async (context) => {
  const content = { query_id: "a", state: "finished", text: "TABLE t", start_micros: 0, barrier_view_count: 1 };
  const page = await openMockedPage(context, "#query/a", "query", () => ({ json: { content } }));
  await awaitText(page, "TABLE t");
  assert.match(await page.locator("#content").textContent(), /CPU–Rows scanned–Bytes scanned–Nodes–/);
});

test("the header names the new user on a page that this user may not read", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#tables`, "admin", ADMIN_PASSWORD);
  await page.getByRole("link", { name: "public.<b>cargo</b>" }).click();
  await awaitText(page, "part=11");
  await page.getByRole("button", { name: "Log out" }).click();
  await page.getByLabel("User").fill("analyst");
  await page.getByLabel("Password").fill("analyst-password");
  await page.getByRole("button", { name: "Log in" }).click();
  await awaitText(page, "Not found");
  await awaitText(page, "analyst on worker-1");
});

test("sorting just after typing keeps the search", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#history`, "admin", ADMIN_PASSWORD);
  const link = page.getByRole("link", { name: "Duration" });
  await link.waitFor();
  const pauseMillis = Date.now();
  await page.clock.setFixedTime(pauseMillis);
  await page.clock.pauseAt(pauseMillis);
  await page.getByLabel("Filter").fill("cargo");
  await link.click();
  await awaitText(page, "Duration ↓");
  assert.equal(await page.getByLabel("Filter").inputValue(), "cargo");
});

test("a refresh keeps the focus, the selection and the scroll position", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#queries`, "admin", ADMIN_PASSWORD);
  await page.setViewportSize({ width: 1280, height: 300 });
  const link = page.getByRole("link", { name: "GROUP BY part" });
  await link.focus();
  await link.selectText();
  const readState = () => page.evaluate(() => [document.activeElement.text, getSelection().toString(), scrollY]);
  await page.evaluate(() => scrollTo(0, 60));
  const expectedState = await readState();
  assert.match(expectedState[1], /GROUP BY part/);
  const oldText = await page.locator("#content").textContent();
  await page.waitForFunction((text) => document.getElementById("content").textContent !== text, oldText);
  assert.deepEqual(await readState(), expectedState);
});

test("no list is wider than a narrow window", async (context) => {
  const page = await openPage(context, WORKER_URL, "admin", ADMIN_PASSWORD);
  await page.setViewportSize({ width: 390, height: 800 });
  for (const name of ["Cluster", "Queries", "History", "Usage", "Tables", "Replication"]) {
    await page.getByRole("link", { name, exact: true }).click();
    await page.locator("a[aria-current]", { hasText: name }).waitFor();
    await page.locator("tbody").first().waitFor();
    await awaitText(page, name, `narrow-${name}`);
    const overflows = await page
      .locator("html, .card, .scroll")
      .evaluateAll((elements) => elements.map((element) => element.scrollWidth - element.clientWidth));
    assert.equal(Math.max(...overflows), 0, name);
  }
});

test("an expired or malformed link leads on", async (context) => {
  const page = await openPage(context, `${WORKER_URL}#query/worker-2:old`, "admin", ADMIN_PASSWORD);
  await page.getByRole("link", { name: "Go to the queries" }).click();
  await awaitText(page, "Running and recent statements");
  for (const hash of [
    "#query/%E0%A4",
    "#other",
    "#history?sort=text",
    "#record/absent",
    "#table/missing/public",
    "#table",
  ]) {
    await page.goto(WORKER_URL + hash);
    await page.getByRole("link", { name: "Go to the" }).click();
    await page.locator("tbody").first().waitFor();
  }
});

test("the page of a frozen node says that it is stale", async (context) => {
  const page = await openPage(context, CATALOG_URL, "admin", ADMIN_PASSWORD);
  await awaitText(page, "3 of 3");
  process.kill(Number(CATALOG_PID), "SIGSTOP");
  try {
    await awaitText(page, "Waiting for an answer", "frozen");
    assert.equal(await page.locator("#content.stale").count(), 1);
  } finally {
    process.kill(Number(CATALOG_PID), "SIGCONT");
  }
  await page.locator("#content:not(.stale)").waitFor();
});

test("an administrator cancels a running statement", async (context) => {
  const page = await openPage(context, WORKER_URL, "admin", ADMIN_PASSWORD);
  await page.getByRole("link", { name: "Queries" }).click();
  await awaitText(page, "Cancel", "queries");
  const rowCount = page.locator("tr", { hasText: "generate_series" }).getByText(/^\d+(,\d{3})+$/);
  await page.getByRole("link", { name: "max(id % 7)" }).click();
  await rowCount.first().waitFor();
  await awaitText(page, "Operators, at the last sample", "query-running");
  await page.goBack();
  await awaitText(page, "Running and recent statements");
  await page.getByRole("button", { name: "Cancel" }).click();
  await awaitText(page, "canceled");
  await page.getByRole("link", { name: "max(id % 7)" }).click();
  await awaitText(page, "57014");
  await rowCount.first().waitFor();
});

/** Serves the list of queries from the returned state, and records the ids that the page cancels. */
async function openMockedQueries(context) {
  const page = await openPage(context, WORKER_URL, "admin", ADMIN_PASSWORD);
  const state = { runningIds: ["b", "a"], canceledIds: [] };
  await awaitText(page, "3 of 3");
  await page.route("**/api/page", (route) => {
    const { page: name, argument } = route.request().postDataJSON();
    if (name === "cancel") {
      state.canceledIds.push(argument);
      state.runningIds = state.runningIds.filter((id) => id !== argument);
    }
    const createRow = (id, rowState) => ({ query_id: id, text: `SELECT ${id}`, state: rowState, elapsed_ms: 1 });
    const content = [
      ...state.runningIds.map((id) => createRow(id, "running")),
      ...state.canceledIds.map((id) => createRow(id, "canceled")),
    ];
    return route.fulfill({ json: { user: "admin", node: "worker-1", content } });
  });
  await page.getByRole("link", { name: "Queries" }).click();
  await awaitText(page, "SELECT b");
  const box = await page.getByRole("button", { name: "Cancel" }).first().boundingBox();
  return { page, state, position: [box.x + box.width / 2, box.y + box.height / 2] };
}

async function addRunningQuery(page, state, id) {
  state.runningIds.unshift(id);
  await page.evaluate(() => globalThis.document.dispatchEvent(new Event("visibilitychange")));
  await awaitText(page, `SELECT ${id}`);
}

test("a second click at the same position cancels no other statement", async (context) => {
  const { page, state, position } = await openMockedQueries(context);
  await page.mouse.click(...position);
  await awaitText(page, "canceled");
  await page.mouse.click(...position);
  await addRunningQuery(page, state, "c");
  assert.deepEqual(state.canceledIds, ["b"]);
});

test("a refresh moves no row under the pointer", async (context) => {
  const { page, state, position } = await openMockedQueries(context);
  await page.mouse.move(...position);
  await addRunningQuery(page, state, "c");
  await page.mouse.click(...position);
  await awaitText(page, "canceled");
  assert.deepEqual(state.canceledIds, ["b"]);
});

test("a running statement is added after a full list, and the page asks for the rows that it keeps", async (context) => {
  const { page, state, position } = await openMockedQueries(context);
  await page.mouse.move(...position);
  state.canceledIds = Array.from({ length: 250 }, (_, index) => `old-${index}`);
  await addRunningQuery(page, state, "c");
  const request = page.waitForRequest((candidate) => candidate.postDataJSON()?.kept === "b a c long");
  await addRunningQuery(page, state, "long");
  await request;
});

test("a focused Cancel button keeps the focus when its row moves", async (context) => {
  const { page, state } = await openMockedQueries(context);
  await page.mouse.move(0, 0);
  await page.locator("[data-cancel=b]").focus();
  await addRunningQuery(page, state, "c");
  assert.equal(await page.locator("[data-cancel=b]:focus:enabled").count(), 1);
});

test("a click just after the rows have moved cancels nothing", async (context) => {
  const { page, state, position } = await openMockedQueries(context);
  // pauseAt throws if a running clock has passed its argument.
  const pauseMillis = Date.now();
  await page.clock.setFixedTime(pauseMillis);
  await page.clock.pauseAt(pauseMillis);
  await addRunningQuery(page, state, "c");
  await page.mouse.click(...position);
  await addRunningQuery(page, state, "d");
  assert.deepEqual(state.canceledIds, []);
});

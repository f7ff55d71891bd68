// An operator's tasks during overload and outages. WebOperatorTest prepares the cluster. The last tests kill nodes.
import assert from "node:assert/strict";
import { test } from "node:test";
import { awaitText, openMockedPage, openPage } from "./pages.js";

const { WORKER_URL, ADMIN_PASSWORD, LONG_NAME, FINISHED_ID, CANCELED_ID, PAUSED_ID, CATALOG_PID, WORKER_PID } =
  process.env;

const openAsAdmin = (context, hash) => openPage(context, WORKER_URL + hash, "admin", ADMIN_PASSWORD);

test("searches that wait for a full group say why, and block nobody", async (context) => {
  const pages = [];
  for (let roleIndex = 0; roleIndex < 4; roleIndex++) {
    const page = await openPage(context, `${WORKER_URL}#queries`, `member${roleIndex}`, "secret");
    await page.getByRole("link", { name: "History" }).click();
    for (const text of ["a", "ab", "abc", "abcd", "abcde"]) {
      const request = page.waitForRequest((candidate) => candidate.postDataJSON()?.argument === text);
      await page.getByLabel("Filter").fill(text);
      await request;
    }
    pages.push(page);
  }
  await awaitText(await openAsAdmin(context, "#history"), "Finished statements");
  await awaitText(pages.at(-1), /queued: waiting for a slot under .*max_concurrent_queries/, "history-queued");
});

test("a long role name leaves Cancel in view", async (context) => {
  const page = await openAsAdmin(context, "#queries");
  const button = page.locator("tr", { hasText: LONG_NAME }).getByRole("button", { name: "Cancel" });
  for (const width of [1280, 900, 770]) {
    await page.setViewportSize({ width, height: 800 });
    await awaitText(page, LONG_NAME, `long-name-${width}`);
    const box = await button.boundingBox();
    assert.ok(box.x + box.width < width - 24, `at a width of ${width}`);
  }
});

test("a role in Usage leads to exactly its statements of the period", async (context) => {
  const page = await openAsAdmin(context, "#usage?period=week");
  await page.getByRole("link", { name: "ann", exact: true }).click();
  await awaitText(page, "Only the role ann", "history-of-role");
  assert.deepEqual(await page.locator("td.statement").allTextContents(), ["SELECT 'first'"]);
  assert.equal(await page.locator("strong", { hasText: "Last week" }).count(), 1);
  await page.getByRole("link", { name: "Show all roles" }).click();
  await awaitText(page, "SELECT 'second'");
});

test("a failed logout or cancellation stays reported", async (context) => {
  const page = await openAsAdmin(context, "#queries");
  await page.getByRole("button", { name: "Cancel" }).first().waitFor();
  await page.context().setOffline(true);
  await page.getByRole("button", { name: "Cancel" }).first().click();
  await page.getByRole("button", { name: "Log out" }).click();
  await awaitText(page, "This node does not answer");
  await page.context().setOffline(false);
  await page.waitForResponse("**/api/page");
  await page.locator("#error").waitFor({ state: "hidden" });
  await awaitText(page, "The logout failed", "logout-failed");
  await awaitText(page, "may not be canceled");
  await page.getByRole("button", { name: "Log out" }).click();
  await page.getByLabel("Password").waitFor();
  assert.equal(await page.getByRole("alert").count(), 0);
});

test("Back restores the scroll position, and each screen has its title", async (context) => {
  const content = Array.from({ length: 100 }, (_, index) => ({
    query_id: `q${index}`,
    text: `SELECT ${index};`,
    elapsed_ms: 1,
  }));
  const page = await openMockedPage(context, "#queries", "queries", () => ({ json: { content } }));
  const link = page.getByRole("link", { name: "SELECT 80;" });
  await link.scrollIntoViewIfNeeded();
  const expectedPosition = await page.evaluate(() => scrollY);
  assert.ok(expectedPosition > 0);
  assert.equal(await page.title(), "Queries - Nyala");
  await link.click();
  await awaitText(page, "Not found");
  assert.equal(await page.title(), "Query q80 - Nyala");
  await page.goBack();
  await link.waitFor();
  assert.equal(await page.evaluate(() => scrollY), expectedPosition);
});

test("sorting by keyboard keeps the focus, and a search is trimmed", async (context) => {
  const page = await openAsAdmin(context, "#history");
  await page.getByRole("link", { name: "Duration" }).press("Enter");
  await awaitText(page, "Duration ↓");
  await page.keyboard.press("Enter");
  await awaitText(page, "Duration ↑");
  await page.getByLabel("Filter").fill("  'second'  ");
  await page.getByText("SELECT 'first'").waitFor({ state: "detached" });
  assert.deepEqual(await page.locator("td.statement").allTextContents(), ["SELECT 'second'"]);
});

test("the timeline shows a pause as waiting, and names the paused worker", async (context) => {
  const page = await openAsAdmin(context, `#query/${PAUSED_ID}`);
  await awaitText(page, /Slowest: worker-3, which had work but no processor/, "timeline-paused");
});

test("the record of a canceled statement has the time until which its fragment ran", async (context) => {
  const page = await openAsAdmin(context, `#record/${CANCELED_ID}`);
  await awaitText(page, /(unfinished=1|slowest=worker-3) at \d{4,}\.\d\d ms/, "record-canceled");
});

test("the link of a statement whose coordinator is dead shows its record", async (context) => {
  process.kill(Number(WORKER_PID), "SIGKILL");
  const page = await openAsAdmin(context, `#query/${FINISHED_ID}`);
  await awaitText(page, "This is its record in the history", "coordinator-dead");
  await awaitText(page, "SELECT 'third'");
  await page.getByRole("link", { name: "History" }).click();
  await awaitText(page, /The latest statements of worker-2 .* are missing/);
});

test("the history says that recording is paused without the catalog", async (context) => {
  process.kill(Number(CATALOG_PID), "SIGKILL");
  const page = await openAsAdmin(context, "#history/absent");
  page.setDefaultTimeout(90000);
  await awaitText(page, "Recording is paused", "history-paused");
});

// Opens the web page in Chromium. The Java test that runs a script passes the cluster's addresses in the environment.
import assert from "node:assert/strict";
import { after } from "node:test";
import { chromium } from "playwright-core";

const { CHROMIUM, WORKER_URL, ADMIN_PASSWORD, SCREENSHOT_DIRECTORY } = process.env;
const browser = await chromium.launch({ executablePath: CHROMIUM });
after(() => browser.close());

/** Fails the test on a script error, and on any request to another origin. */
export async function openPage(context, url, user, password) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 }, ignoreHTTPSErrors: true });
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("request", (request) => request.url().startsWith(new URL(url).origin) || problems.push(request.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(url);
  await page.getByLabel("User").fill(user);
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Log in" }).click();
  return page;
}

export async function awaitText(page, text, screenshotName) {
  await page.getByText(text).first().waitFor();
  if (screenshotName) {
    await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/${screenshotName}.png`, fullPage: true });
  }
}

/** Replaces the answers of the worker to requests for pageName by results of createAnswer. */
export async function openMockedPage(context, hash, pageName, createAnswer) {
  const page = await openPage(context, WORKER_URL, "admin", ADMIN_PASSWORD);
  await awaitText(page, "3 of 3");
  await page.route("**/api/page", (route) =>
    route.request().postDataJSON().page === pageName ? route.fulfill(createAnswer()) : route.fallback(),
  );
  await page.goto(WORKER_URL + hash);
  return page;
}

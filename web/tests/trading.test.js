// The trading page in Chromium, against one real cluster. The tests run in order.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cpSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";

import { launchBrowser, removeCluster, root, start, veil } from "./cluster.js";

const MARKUP = "<img src=x onerror=alert(1)>";

const browser = await launchBrowser();
const context = await browser.newContext();
context.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 120_000));
const page = await context.newPage();

/** @type {string[]} */
const requests = [];
/** @type {Error[]} */
const errors = [];
page.on("request", (request) => requests.push(request.url()));
page.on("pageerror", (error) => errors.push(error));

/** @type {Awaited<ReturnType<typeof start>>} */
let app;

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
async function shows(selector, text) {
  try {
    await page.locator(selector, { hasText: text }).first().waitFor();
  } catch {
    const all = (await page.locator("body").innerText()).replace(/\s+/g, " ");
    assert.fail(`${selector} does not show ${text}. The page has: ${all}`);
  }
}

/** @param {string} name */
const button = (name, within = "body") =>
  page.locator(within).getByRole("button", { name, exact: true });

/** @param {string} name */
const choose = (name) => page.getByRole("radio", { name }).check();

/** @param {string} keys */
async function press(keys) {
  for (const key of keys.split(" ")) await page.keyboard.press(key);
}

/** The prices of the open orders, as the command line has them. */
async function openPrices() {
  /** @type {{ orders: { price: string }[] }} */
  const { orders } = await veil("wallet orders");
  return orders.map((order) => order.price).sort();
}

/** @param {string} price */
async function fillInBid(price) {
  await choose("Buy");
  await choose("Limit");
  await page.locator("#order-amount").fill("0.1");
  await page.getByLabel("Limit price").fill(price);
}

/**
 * @param {string} opener
 * @param {string} amount
 */
async function fillInDialog(opener, amount) {
  await button(opener, "main").click();
  await page.getByRole("dialog").getByLabel("Amount").fill(amount);
  await page.getByRole("dialog").locator("[name=asset]").selectOption("USDC");
}

async function cancelAll() {
  await choose("Open orders");
  await button("Cancel all").click();
  await shows("#list", "no open orders");
}

before(async () => {
  const nodes = "--sequencers 1 --gateways 1 --provers 1 --prover-slots 2 --exchange-members 1";
  await veil(`cluster up --dir cluster --block-time 1s --proof-cost 0s ${nodes}`);
  await Promise.all([veil("wallet new"), veil("wallet --wallet friend new")]);
  await veil("wallet --wallet friend fund 10 ETH 100 USDC");
  await veil("wallet --wallet friend sell 5 ETH/USDC --price 2000");
  app = await start("wallet app --listen 127.0.0.1:0");
  await page.goto(app.printed.url);
});

after(async () => {
  app?.child.kill("SIGKILL");
  await browser.close();
  await removeCluster();
});

test("a newcomer funds an empty wallet", async () => {
  await shows("#balances", "The wallet is empty");
  assert.equal(page.url(), `${app.printed.api}/`);
  await fillInDialog("Deposit", "5000");
  await button("Deposit", "dialog").click();
  await shows("#balances tr", /USDC5,0005,000/);
});

test("a trade made by keyboard goes from its receipt to final", async () => {
  const { nodes } = await veil("cluster status");
  const { pid } = nodes.find((/** @type {{ name: string }} */ node) => node.name === "prover-0");
  await page.reload();
  await page.locator("#place[aria-disabled=false]", { hasText: "Buy ETH" }).waitFor();
  await press("Tab Enter 1 Shift+Tab ArrowRight");
  await page.getByLabel("Limit price").waitFor();
  await press("Tab Tab 2 1 0 0");
  // Nothing becomes final meanwhile.
  process.kill(pid, "SIGSTOP");
  try {
    await press("Enter Enter");
    await shows("#outcomes", "Bought 1 ETH at 2,000.");
    await choose("Fills");
    await shows("#list tr", /Buy ETH\/USDC.*Receipted/);
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await shows("#balances tr", /USDC3,000/);
  await shows("#list tr", /Buy ETH\/USDC.*Final/);
  assert.match((await page.locator("#chart path.bad").getAttribute("d")) ?? "", /^M/);
});

test("a double click places one order, and cancels one", async () => {
  await choose("Open orders");
  for (const price of ["901", "902"]) {
    await fillInBid(price);
    await button("Buy ETH").dblclick();
    await shows("#list tr", price);
  }
  assert.deepEqual(await openPrices(), ["901", "902"]);

  // The second half of this double click lands on the row that has moved up.
  await button("Cancel").first().click();
  await shows("#order-count", "1");
  const sent = requests.filter((url) => url.endsWith("/cancel")).length;
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.equal((await openPrices()).length, 1);
  assert.equal(requests.filter((url) => url.endsWith("/cancel")).length, sent);
  await cancelAll();
});

test("an order whose answer is lost is unknown, and a reload does not place it twice", async () => {
  await page.route("**/orders", async (route) => {
    if (route.request().method() !== "POST") return route.continue();
    await route.fetch();
    await route.abort();
  });
  await fillInBid("903");
  await button("Buy ETH").click();
  await shows("#outcomes", "The outcome is unknown");
  await page.reload();
  await shows("#outcomes", "The outcome is unknown");
  assert.ok(await button("Buy ETH").isDisabled());
  await page.unrouteAll({ behavior: "ignoreErrors" });
  // The page asks again by itself for a while, and then leaves that to its owner.
  const done = page.locator("#outcomes .good", { hasText: /903.*The order is open/ });
  await done.or(button("Repeat")).waitFor();
  if (await button("Repeat").isVisible()) await button("Repeat").click();
  await done.waitFor();
  assert.deepEqual(await openPrices(), ["903"]);
  await cancelAll();
});

test("an invoice is shown before it is paid, and is paid once", async () => {
  await veil("wallet --wallet friend invoice 25 USDC --out invoice.json");
  for (const outcome of ["Paid 25 USDC.", "not paid a second time"]) {
    await button("Pay", "main").click();
    await page
      .getByRole("textbox", { name: "Invoice" })
      .fill(readFileSync(join(root, "invoice.json"), "utf8"));
    await shows("#pay-terms", "25 USDC");
    await button("Pay", "dialog").dblclick();
    await shows("#outcomes", outcome);
    await shows("#balances tr", /USDC2,975/);
  }
});

test("a requested payment arrives, and a withdrawal leaves", async () => {
  await fillInDialog("Request", "40");
  await button("Make invoice").click();
  writeFileSync(join(root, "asked.json"), await page.locator("#outcomes pre").innerText());
  await veil("wallet --wallet friend pay asked.json");
  await shows("#balances tr", /USDC3,015/);

  await fillInDialog("Withdraw", "15");
  await button("Withdraw", "dialog").click();
  await shows("#outcomes", "15 USDC will reach veil1");
  await choose("History");
  await shows("#list tr", /Withdrawal15 USDC/);
});

test("hostile text stays text", async () => {
  await fillInBid(MARKUP);
  await button("Buy ETH").click();
  await shows("#outcomes .bad", MARKUP);

  // No chain can have such a token, so this plants it in the wallet's answers.
  await page.route(/\/(balance|history)/, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replaceAll("ETH", MARKUP) });
  });
  await shows("#balances", MARKUP);
  await shows("#list", MARKUP);
  assert.equal(await page.locator("img[src=x]").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a stranger's thousands of markets do not keep it from trading", async () => {
  const crowd = Array.from({ length: 9000 }, (_, number) => ({
    market: `T${100 + (number % 900)}/T${Math.floor(number / 900)}`,
    ask: "5",
  }));
  await page.route("**/markets", async (route) => {
    const report = await (await route.fetch()).json();
    await route.fulfill({ json: { ...report, markets: [...crowd, ...(report.markets ?? [])] } });
  });
  await page.reload();
  await page.locator("#place[aria-disabled=false]", { hasText: "Buy ETH" }).waitFor();
  await shows("#markets tr", /ETH\/USDC.*2,000/);
  await shows("#markets", "There are more");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("it fits a phone", async () => {
  await page.setViewportSize({ width: 340, height: 700 });
  await page.reload();
  await choose("History");
  await shows("#list tr", "Withdrawal");
  for (const part of ["html", "#list", "#balances", "#markets"]) {
    assert.ok(await page.locator(part).evaluate((box) => box.scrollWidth <= box.clientWidth), part);
  }
  await page.setViewportSize({ width: 1280, height: 720 });
});

test("another site can neither read, drive nor frame it, even with the token", async (t) => {
  const site = createServer((_, response) =>
    response
      .setHeader("content-type", "text/html")
      .end(`<iframe src="${app.printed.url}"></iframe>`),
  );
  await once(site.listen(0, "127.0.0.1"), "listening");
  const other = await context.newPage();
  t.after(() => other.close().then(() => site.close().closeAllConnections()));
  await other.goto(
    `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (site.address()).port}`,
  );
  const tries = await other.evaluate(async ({ api, token }) => {
    const body = '{"request_id":"a","market":"ETH/USDC","side":"buy","amount":"1","price":"904"}';
    const headers = { Authorization: `Bearer ${token}` };
    const feed = new WebSocket(`${api.replace("http", "ws")}/feed`, ["bearer", token]);
    const tries = await Promise.allSettled([
      fetch(`${api}/balance`, { headers }),
      fetch(`${api}/orders`, { method: "POST", body, headers }),
      fetch(`${api}/orders`, { method: "POST", body, mode: "no-cors", credentials: "include" }),
      new Promise((onopen, onerror) => Object.assign(feed, { onopen, onerror })),
    ]);
    return tries.map(({ status }) => status);
  }, app.printed);
  assert.deepEqual(tries, Array(4).fill("rejected"));
  assert.equal(await other.frameLocator("iframe").locator("#desk").count(), 0);
  assert.deepEqual(await openPrices(), []);

  await other.goto(app.printed.api);
  await other.getByText("Open the whole address").waitFor();
});

test("it says when the wallet hangs or has started anew, and comes back", async () => {
  app.child.kill("SIGSTOP");
  await shows("#alerts", "The wallet has not answered since");
  assert.ok(await button("Buy ETH").isDisabled());
  app.child.kill("SIGCONT");
  await shows("#freshness", "Live");

  app.child.kill("SIGKILL");
  await shows("#freshness", "Stale");
  app = await start(`wallet app --listen ${new URL(app.printed.api).host}`);
  await shows("#freshness", "Locked");
  await page.goto(app.printed.url);
  await veil("wallet --wallet friend sell 1 ETH/USDC --price 1995");
  await shows("#best", "1,995");
  await shows("#freshness", "Live");
});

test("it has asked nobody else, and has had no error", () => {
  assert.deepEqual(
    requests.filter((url) => !url.startsWith(`${app.printed.api}/`)),
    [],
  );
  assert.deepEqual(errors, []);
});

test("it fits the types of the API as it is served", async () => {
  const web = join(import.meta.dirname, "..");
  const cwd = join(root, "web");
  for (const name of ["package.json", "tsconfig.json", "shared", "trading"]) {
    cpSync(join(web, name), join(cwd, name), { recursive: true });
  }
  symlinkSync(join(web, "node_modules"), join(cwd, "node_modules"));
  const run = promisify(execFile);
  await run("npm", ["run", "types", `${app.printed.api}/openapi.json`], { cwd });
  await run("node_modules/.bin/tsc", { cwd }).catch((error) => assert.fail(error.stdout));
});

// The trading page in Chromium, against one real cluster. The tests run in order.
//
// With WALLET=browser, the wallet behind the page runs in a browser too.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cpSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { launchBrowser, removeCluster, root, start, veil } from "./cluster.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 120_000);

const isInBrowser = process.env.WALLET === "browser";
const ofProgram = { skip: isInBrowser && "it is about the program's own server" };

const browser = await launchBrowser();
const context = await browser.newContext();
context.setDefaultTimeout(PATIENCE_MS);
const page = await context.newPage();

/** @type {string[]} */
const requests = [];
/** @type {Error[]} */
const errors = [];
page.on("request", (request) => requests.push(request.url()));
page.on("pageerror", (error) => errors.push(error));

/** @type {{ child: import("node:child_process").ChildProcess, printed: any }} */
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
  const [{ phrase }] = await Promise.all([veil("wallet new"), veil("wallet --wallet friend new")]);
  await veil("wallet --wallet friend fund 10 ETH 100 USDC");
  await veil("wallet --wallet friend sell 5 ETH/USDC --price 2000");
  app = isInBrowser
    ? await (await import("./relay.js")).relay(context, phrase)
    : await start("wallet app --listen 127.0.0.1:0");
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

test("an order shows the size that it is given, and the next shows none", async () => {
  await choose("Open orders");
  await fillInBid("950");
  await page.getByLabel("Shown size").fill("0.05");
  await button("Buy ETH").click();
  await shows("#list tr", "0.1, showing 0.05");
  await shows("#best", "950 0.05 shown");
  assert.equal(await page.getByLabel("Shown size").inputValue(), "");
  await cancelAll();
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

test("the chart has the exchange's candles once the market has both prices", async () => {
  await veil("wallet buy 0.1 ETH/USDC --price 900");
  // This browser has no prices of its own for that span.
  await choose("1y");
  await page.locator("#chart .candle").first().waitFor({ state: "attached" });
  await shows("#chart text", "1,45");
  await choose("5m");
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

/** @param {string} name */
async function pasteInvoice(name) {
  await button("Pay", "main").click();
  await page.getByRole("textbox", { name: "Invoice" }).fill(readFileSync(join(root, name), "utf8"));
}

test("an invoice is shown before it is paid, and is paid once", async () => {
  await veil("wallet --wallet friend invoice 25 USDC --out invoice.json");
  // The second dialog gets the first one's answer, as if it had been open since then.
  /** @type {Promise<import("playwright-core").APIResponse> | undefined} */
  let response;
  await page.route("**/invoice/read", async (route) =>
    route.fulfill({ response: await (response ??= route.fetch()) }),
  );
  for (const outcome of ["Paid 25 USDC.", "not paid a second time"]) {
    await pasteInvoice("invoice.json");
    await shows("#pay-terms", /25 USDC.*0\.0032 FEE.*own fee.*0\.0008 FEE/);
    await button("Pay", "dialog").dblclick();
    await shows("#outcomes", outcome);
    await shows("#balances tr", /USDC2,975/);
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an invoice that has been paid is not shown as payable", async () => {
  await pasteInvoice("invoice.json");
  await shows("#pay-terms", "can no longer be paid");
  await button("Close").click();
});

test("a requested payment arrives, and a withdrawal leaves", async () => {
  await fillInDialog("Request", "40");
  await button("Make invoice").click();
  writeFileSync(join(root, "asked.json"), await page.locator("#outcomes pre").innerText());
  await veil("wallet --wallet friend pay asked.json");
  await shows("#balances tr", /USDC3,015/);
  await shows("#outcomes", "This invoice has been paid.");

  await fillInDialog("Withdraw", "15");
  await shows("#withdraw-available", "3,015 USDC");
  await button("Withdraw", "dialog").click();
  await shows("#outcomes", "15 USDC will reach veil1");
  await choose("History");
  await shows("#list tr", /Withdrawal15 USDC/);
  await shows("#balances", "On the ledger, outside the rollup: 15 USDC");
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
  // The cards above the list grow as they are filled in, and would move it from under the click.
  await shows("#markets tr", "ETH/USDC");
  await shows("#order-rules", "lots of");
  await choose("History");
  await shows("#list tr", "Withdrawal");
  for (const part of ["html", "#list", "#balances", "#markets"]) {
    assert.ok(await page.locator(part).evaluate((box) => box.scrollWidth <= box.clientWidth), part);
  }

  await fillInBid("1e99");
  await button("Buy ETH").click();
  await shows("#outcomes .bad", "1e99");
  await fillInDialog("Withdraw", "1");
  app.child.kill("SIGSTOP");
  try {
    await shows("#alerts", "The wallet has not answered");
    await page.getByRole("dialog").getByLabel("Amount").press("Enter");
    await shows("dialog[open]", "Not sent");
    await button("Close").click();
    await page.locator("footer").scrollIntoViewIfNeeded();
    const isInSight = await page.locator("#alerts").evaluate((alerts) => {
      const { x, y } = alerts.getBoundingClientRect();
      return alerts.contains(document.elementFromPoint(x + 100, y + 10));
    });
    assert.ok(isInSight);
  } finally {
    app.child.kill("SIGCONT");
  }
  await page.setViewportSize({ width: 1280, height: 720 });
});

test(
  "another site can neither read, drive nor frame it, even with the token",
  ofProgram,
  async (t) => {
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
  },
);

test("it says when the wallet hangs or has started anew, and comes back", ofProgram, async () => {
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

/** @param {string} line */
const friend = (line) => settle().then(() => veil(`wallet --wallet friend ${line}`));

/** The operator refuses trades while proofs are far behind, as on a busy machine. */
async function settle() {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(200)) {
    const { accepting, batches } = await veil("cluster status");
    if (accepting && batches.final === batches.sealed) return;
    assert.ok(Date.now() < deadline, "the batches have not settled");
  }
}

/** @param {string} market */
async function openMarket(market) {
  await button(market, "#markets").click();
  await shows("#market-name", market);
}

/** @param {string} amount */
async function buyAtMarket(amount) {
  await choose("Buy");
  await choose("Market");
  await page.locator("#order-amount").fill(amount);
  await page.locator("#place").click();
}

/**
 * Presses a button, and lets go once `meanwhile` is done.
 * @param {import("playwright-core").Locator} target
 * @param {() => Promise<unknown>} meanwhile
 */
async function hold(target, meanwhile) {
  await target.click({ trial: true });
  await page.mouse.down();
  await meanwhile();
  await page.mouse.up();
}

async function dismissAll() {
  await button("Dismiss").evaluateAll((all) =>
    all.forEach((one) => /** @type {HTMLElement} */ (one).click()),
  );
  await button("Dismiss").first().waitFor({ state: "detached" });
}

/**
 * The page asks again by itself for a while, and then leaves that to its owner.
 * @param {RegExp} outcome
 */
async function repeatUntil(outcome) {
  const told = page.locator("#outcomes .alert", { hasText: outcome });
  await told.or(button("Repeat")).waitFor();
  if (await button("Repeat").isVisible()) await button("Repeat").click();
  await told.waitFor();
}

test("a market order that arrives late is held to the price that was shown", async () => {
  await friend("fund 1000 T0 1000 T1");
  const cheap = await friend("sell 100 T0/USDC --price 10");
  await friend("sell 500 T0/USDC --price 20");
  await openMarket("T0/USDC");
  await page.route("**/orders", (route) =>
    route.request().method() === "POST" ? route.abort() : route.continue(),
  );
  await buyAtMarket("50");
  await shows("#outcomes", "The outcome is unknown");
  await friend(`cancel ${cheap.id}`);
  await shows("#best", /ask20/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await repeatUntil(/Buy 50 T0.*(Bought|Nothing has traded|Not done)/);
  assert.match(await page.locator("#outcomes").innerText(), /Buy 50 T0.*\s+Nothing has traded/);

  await shows("#order-sums", "Worst price20.1 USDC");
  await settle();
  await buyAtMarket("50");
  await shows("#outcomes", "Bought 50 T0 at 20.");
});

test("a market order trades between tokens that have no decimals", async () => {
  await friend("buy 10 T0/T1 --price 10");
  await settle();
  await openMarket("T0/T1");
  await choose("Sell");
  await page.locator("#order-amount").fill("7");
  await button("Sell T0").click();
  await shows("#outcomes", "Sold 7 T0 at 10.");
});

test("a number is sent as its total reads it, or not at all", async () => {
  await openMarket("T0/USDC");
  for (const amount of ["0 010", "0'010", "1,000", "1e1", "0x1"]) {
    await buyAtMarket(amount);
    await shows("#outcomes .bad", new RegExp(`Buy ${amount} T0.*Not sent: the amount`));
    await shows("#order-sums", "Total–");
  }
  await page.locator("#order-amount").fill("1 000");
  await shows("#order-sums", "about 20,000 USDC");
  await page.locator("#order-amount").fill("0,5");
  await shows("#order-sums", "about 10 USDC");
  await shows("#order-rules", "Amounts go in lots of 1 T0.");

  await fillInDialog("Withdraw", "0 010");
  await button("Withdraw", "dialog").click();
  assert.ok(await page.locator("#withdraw [name=amount]:invalid").isVisible());
  await button("Close").click();
});

test("a stop that is already reached is not sent, and no price changes sides", async () => {
  await choose("Stop");
  await page.locator("#order-amount").fill("1");
  await page.getByLabel("Stop price").fill("19");
  await page.getByLabel("Limit price").fill("21");
  await button("Buy T0").click();
  await shows("#outcomes .bad", /stop 19.*already reached/);
  await choose("Sell");
  assert.equal(await page.getByLabel("Limit price").inputValue(), "");
});

test("a click counts although its row changes or moves meanwhile", async () => {
  await dismissAll();
  await hold(button("ETH/USDC", "#markets"), async () => {
    await friend("sell 1 ETH/USDC --price 1994");
    await shows("#markets", "1,994");
  });
  await shows("#market-name", "ETH/USDC");

  await choose("Open orders");
  await settle();
  for (const price of ["905", "906", "907"]) await veil(`wallet buy 0.1 ETH/USDC --price ${price}`);
  await shows("#order-count", "3");
  await hold(page.locator("#list tr", { hasText: "907" }).getByRole("button"), async () => {
    await friend("sell 0.04 ETH/USDC --price 907");
    await shows("#list tr", "9070.04");
  });
  await shows("#order-count", "2");

  // Moving away still takes a press back.
  await hold(button("Cancel all"), () => page.mouse.move(5, 5, { steps: 5 }));
  assert.deepEqual(await openPrices(), ["905", "906"]);

  const upper = await button("Cancel").first().getAttribute("data-subject");
  await hold(button("Cancel").last(), async () => {
    await veil(`wallet cancel ${upper}`);
    await shows("#order-count", "1");
  });
  await shows("#list", "no open orders");
});

test("a tab that was already open knows of an unknown outcome, and finishes the call", async () => {
  await settle();
  const other = await context.newPage();
  await other.goto(app.printed.url);
  await other.locator("#balances tr", { hasText: "USDC" }).waitFor();
  await other.route("**/withdraw", async (route) => {
    await route.fetch();
    await route.abort();
  });
  await other.locator("[data-opens=withdraw]").click();
  await other.locator("#withdraw [name=amount]").fill("9");
  await other.locator("#withdraw [name=asset]").selectOption("USDC");
  await other.locator("[data-sends=withdraw]").click();
  await shows("#outcomes", /Withdraw 9 USDC.*The outcome is unknown/);
  assert.equal(await page.locator("[data-sends=withdraw]").getAttribute("aria-disabled"), "true");

  await other.goto("about:blank");
  await repeatUntil(/9 USDC will reach/);
  await other.unrouteAll({ behavior: "ignoreErrors" });
  await other.close();
  await choose("History");
  await shows("#list tr", /Withdrawal9 USDC/);
  assert.equal(await page.locator("#list tr", { hasText: /Withdrawal9 USDC/ }).count(), 1);
});

test("a tab that is reloaded shows the outcome of its call, which another tab has finished", async () => {
  await settle();
  const other = await context.newPage();
  await other.goto(app.printed.url);
  await other.locator("#balances tr", { hasText: "USDC" }).waitFor();
  await openMarket("ETH/USDC");
  const held = page.waitForRequest((request) => request.method() === "POST");
  await page.route("**/orders", (route) =>
    route.request().method() === "POST" ? undefined : route.continue(),
  );
  await fillInBid("1234");
  await page.locator("#place").click();
  const { request_id } = (await held).postDataJSON();
  assert.match(request_id, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
  assert.ok(parseInt(request_id.replace("-", "").slice(0, 12), 16) > Date.now() - PATIENCE_MS);
  await other.locator("#outcomes", { hasText: "at 1234" }).waitFor();

  // This tab is away for as long as the other takes.
  await page.goto("about:blank");
  await other.locator("#outcomes", { hasText: "The order is open" }).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto(app.printed.api);
  await shows("#outcomes .alert", /at 1234.*The order is open/);
  await other.close();
  assert.deepEqual(await openPrices(), ["1234"]);
  await cancelAll();
});

test("a sale of all that arrives late sells what was shown", async () => {
  await settle();
  await veil("wallet fund 3 T2");
  await veil("wallet sell 2 T2/USDC --price 9000");
  await openMarket("T2/USDC");
  await choose("Sell");
  await choose("Limit");
  await shows("#order-sums", "Available1 T2");
  await page.route("**/orders", async (route) => {
    if (route.request().method() === "POST") await veil("wallet cancel --all");
    await route.continue();
  });
  await page.locator("#order-amount").fill("all");
  await page.getByLabel("Limit price").fill("8000");
  await page.locator("#place").click();
  await shows("#outcomes .alert", /at 8000.*The order is open/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.equal((await veil("wallet orders")).orders[0].amount, "1");
  await cancelAll();
  await openMarket("ETH/USDC");
});

/**
 * Saves a call as the page does.
 * @param {object} saved
 */
const plant = (saved, tab = page) =>
  tab.evaluate(
    async (saved) => (await import(new URL("durable.js", location.href).href)).save(saved),
    saved,
  );

test("an old call waits for Repeat, and is forgotten in all tabs at once", async () => {
  const other = await context.newPage();
  await other.goto(app.printed.url);
  await other.locator("#place[aria-disabled=false]").waitFor();
  for (const price of ["908", "909"]) {
    const body = { market: "ETH/USDC", side: "buy", amount: "0.1", price };
    const call = { path: "/orders", body };
    const saved = {
      id: price,
      source: price,
      title: price,
      call,
      repeatUntil: 0,
      doubt: "it is old",
    };
    await plant(saved, other);
  }
  await button("Forget it", "#outcomes .alert:has(b:text-is('908'))").click();
  await other.locator("#outcomes .alert", { hasText: /908Another tab/ }).waitFor();
  assert.equal(await other.locator("[data-key='repeat 908']").count(), 0);
  await page.locator("[data-key='repeat 908']").waitFor({ state: "detached" });
  await settle();
  await button("Repeat").click();
  await shows("#outcomes .alert", /909.*The order is open/);
  assert.deepEqual(await openPrices(), ["909"]);
  await other.close();
  await cancelAll();
});

test("an old call that has taken effect is reported, and one that never arrived is not sent", async () => {
  await settle();
  const call = { path: "/withdraw", body: { amount: "3", asset: "USDC" } };
  const { origin, hash } = new URL(app.printed.url);
  const answer = await fetch(origin + call.path, {
    method: "POST",
    headers: { Authorization: `Bearer ${new URLSearchParams(hash.slice(1)).get("token")}` },
    body: JSON.stringify({ ...call.body, request_id: "arrived" }),
  });
  assert.equal(answer.status, 200);
  // The page asks about the one that never arrived first.
  for (const [repeatUntil, id] of ["lost", "arrived"].entries()) {
    const saved = { id, source: id, title: id, call, repeatUntil, doubt: "it is old" };
    await plant(saved);
  }
  await shows("#outcomes", /arrived.*3 USDC will reach/);
  await button("Forget it", "#outcomes .alert:has(b:text-is('lost'))").click();
  await choose("History");
  await shows("#list tr", /Withdrawal3 USDC/);
  assert.equal(await page.locator("#list tr", { hasText: /Withdrawal3 USDC/ }).count(), 1);
});

test("a call outlasts the loss of what the browser had yet to write out", async () => {
  await settle();
  // Only what was flushed to the disk before the call was sent survives.
  await page.evaluate(() => {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (/** @type {[unknown, IDBValidKey?]} */ ...entry) {
      const survives = this.transaction.durability === "strict" && !document.body.dataset.sent;
      return survives ? put.apply(this, entry) : this.get("");
    };
  });
  let posts = 0;
  await page.route("**/orders", async (route) => {
    if (route.request().method() !== "POST") return route.continue();
    if (++posts === 1) await page.evaluate(() => (document.body.dataset.sent = "yes"));
    return route.abort();
  });
  await fillInBid("911");
  await button("Buy ETH").click();
  await page.locator("body[data-sent]").waitFor();
  await page.addInitScript(() => {
    if (location.search !== "?killed") return;
    localStorage.clear();
    for (const key of Object.keys(sessionStorage))
      if (/^(awaited|outcomes) /.test(key)) sessionStorage.removeItem(key);
    // The browser is back a minute later.
    const { now } = Date;
    Date.now = () => now() + 60_000;
  });
  await page.goto(`${app.printed.api}/?killed`);
  await shows("#outcomes", /911.*unknown: the page was closed before the wallet answered.*Repeat/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto(`${app.printed.api}/`);
  await repeatUntil(/911.*The order is open/);
  assert.deepEqual(await openPrices(), ["911"]);
  await cancelAll();
});

test("a page that cannot read its saved calls only cancels, and shows them once it can", async () => {
  await settle();
  await fillInBid("916");
  await button("Buy ETH").click();
  await shows("#outcomes", /916.*The order is open/);
  const call = { path: "/withdraw", body: { amount: "4", asset: "USDC" } };
  await plant({ id: "hid", source: "hid", title: "hid", call, repeatUntil: 0, doubt: "it is old" });
  await page.addInitScript(() => {
    if (location.search !== "?full") return;
    indexedDB.open = () => {
      throw new DOMException("The disk is full", "QuotaExceededError");
    };
  });
  await page.goto(`${app.printed.api}/?full`);
  await shows("#alerts", "cannot read this page's saved actions");
  await shows("#freshness", "Live");
  assert.equal(await page.locator("#place").getAttribute("aria-disabled"), "true");
  await cancelAll();
  assert.deepEqual(await openPrices(), []);
  assert.doesNotMatch(await page.locator("#outcomes").innerText(), /Another tab/);
  await page.evaluate(() => Reflect.deleteProperty(indexedDB, "open"));
  await shows("#outcomes", /hid.*it is old/);
  await page.locator("#place[aria-disabled=false]").waitFor();
  await page.goto(`${app.printed.api}/`);
  await button("Forget it").click();
  await button("Forget it").waitFor({ state: "hidden" });
});

test("a killed browser does not bring a refused call back", async () => {
  await settle();
  await fillInBid("913");
  let unerased = "";
  await page.route("**/orders", async (route) => {
    if (route.request().method() !== "POST") return route.continue();
    unerased = await page.evaluate(() => JSON.stringify(localStorage));
    return route.continue({ postData: { ...route.request().postDataJSON(), market: "ETH/ETH" } });
  });
  await button("Buy ETH").click();
  await shows("#outcomes .bad", /913Not done/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await dismissAll();
  await page.evaluate((all) => void Object.assign(localStorage, JSON.parse(all)), unerased);
  await page.reload();
  // By then the page has had its chance to send it.
  await shows("#freshness", "Live");
  await page.waitForTimeout(2000);
  assert.deepEqual(await openPrices(), []);
  assert.equal(await button("Repeat").count(), 0);
});

test("a call that release 0.7.0 has saved waits for its owner", async () => {
  await settle();
  const { account } = await veil("wallet balance");
  const body = { market: "ETH/USDC", side: "buy", amount: "0.1", price: "914" };
  const call = { path: "/orders", body };
  const saved = {
    id: "914",
    source: "order",
    title: "914",
    call,
    repeatUntil: Date.now() + 60_000,
  };
  await page.evaluate(
    async ({ key, saved }) => {
      const opening = indexedDB.open("veil");
      await new Promise((opened) => (opening.onsuccess = opened));
      const transaction = opening.result.transaction("calls", "readwrite");
      transaction.objectStore("calls").put(saved, key);
      await new Promise((stored) => (transaction.oncomplete = stored));
    },
    { key: `call ${account} 914`, saved },
  );
  await page.reload();
  await shows("#outcomes", /914.*perhaps for another cluster/);
  assert.deepEqual(await openPrices(), []);
  await repeatUntil(/914.*The order is open/);
  await cancelAll();
});

test("the browser's storage shows no account, amount or price", async () => {
  await settle();
  await page.route("**/orders", (route) =>
    route.request().method() === "POST" ? route.abort() : route.continue(),
  );
  await fillInBid("915.25");
  await button("Buy ETH").click();
  await shows("#outcomes", "The outcome is unknown");
  const stored = async () =>
    JSON.stringify([
      await context.storageState({ indexedDB: true }),
      await page.evaluate(() => JSON.stringify(sessionStorage)),
    ]);
  const before = await stored();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await repeatUntil(/915.25.*The order is open/);
  assert.match(before, /"calls"/);
  assert.doesNotMatch(before + (await stored()), /915\.25|veil1|The order is open/);
  await cancelAll();
});

test(
  "a number with two readings is refused in every locale, and the page says why",
  ofProgram,
  async () => {
    for (const locale of ["de-DE", "en-US"]) {
      const tab = await browser.newPage({ locale });
      await tab.goto(app.printed.url);
      await tab.locator("#place[aria-disabled=false]", { hasText: "ETH" }).waitFor();
      await tab.getByRole("radio", { name: "Limit" }).check();
      for (const [amount, price, refusal] of [
        ["0,1", "2.500", "limit price has two readings; type 2500 for the large number, or 2.5000"],
        ["0,1", "1,990", "limit price has two readings; type 1990"],
        ["1.000", "900", "amount has two readings; type 1000"],
      ]) {
        await tab.locator("#order-amount").fill(String(amount));
        await tab.getByLabel("Limit price").fill(String(price));
        await tab.locator("#place").click();
        await tab.locator("#outcomes .bad", { hasText: `Not sent: the ${refusal}` }).waitFor();
      }
      await tab.close();
    }
    assert.deepEqual(await openPrices(), []);
  },
);

test("a refusal says what to change", async () => {
  await settle();
  await fillInBid("912");
  await page.route("**/orders", (route) => {
    if (route.request().method() !== "POST") return route.continue();
    return route.continue({ postData: { ...route.request().postDataJSON(), amount: "1000000" } });
  });
  await button("Buy ETH").click();
  await shows("#outcomes .bad", /912Not done.*Lower the amount, or deposit more/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await dismissAll();
});

test("the page does not pass on advice to run a command again", async () => {
  const message =
    "it is not confirmed; try again\nThe command may have taken effect, or may yet. Run it again to find out; it takes effect only once.";
  const warning =
    "an earlier `fund` was interrupted, and has or may have taken effect; run it again to see how it ended";
  await page.route("**/fund", (route) =>
    route.fulfill({ status: 504, json: { error: { message, warnings: [] } } }),
  );
  await fillInDialog("Deposit", "7");
  await page.getByLabel("From").selectOption("faucet");
  await button("Deposit", "dialog").click();
  await shows("#outcomes", "The outcome is unknown: it is not confirmed");
  assert.doesNotMatch(await page.locator("body").innerText(), /(run it|try) again/i);
  await page.route("**/fund", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...(await response.json()), warnings: [warning] } });
  });
  await repeatUntil(/7 USDC.* will arrive/);
  assert.doesNotMatch(await page.locator("body").innerText(), /run it again/i);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("what a wallet that is cut off cannot know is not shown as zero", async () => {
  await page.route("**/balance", async (route) => {
    const report = await (await route.fetch()).json();
    await route.fulfill({ json: { ...report, available: [], current: false, up_to_date: false } });
  });
  await shows("#balances tr", /^T043–$/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("later notices do not push an invoice out", async () => {
  await dismissAll();
  for (const amount of ["71", "72", "73", "74", "75"]) {
    await settle();
    await fillInDialog("Request", amount);
    await button("Make invoice").click();
    await shows("#outcomes .good", `Request ${amount} USDC`);
  }
  assert.equal(await page.locator("#outcomes pre").count(), 5);
  await dismissAll();
});

/** @param {string} wallet */
async function serveInstead(wallet) {
  app.child.kill("SIGKILL");
  await once(app.child, "exit");
  app = await start(`wallet --wallet ${wallet} app --listen ${new URL(app.printed.api).host}`);
  await shows("#freshness", "Locked");
  await page.goto(app.printed.url);
  await page.locator("#place[aria-disabled=false]").waitFor({ state: "attached" });
}

test("another wallet at the same address is not shown this one's invoice", ofProgram, async () => {
  await settle();
  await fillInDialog("Request", "77");
  await button("Make invoice").click();
  await shows("#outcomes", /77 USDC.*Send this invoice/);
  await serveInstead("friend");
  assert.doesNotMatch(await page.locator("#outcomes").innerText(), /77 USDC/);
});

test("a wallet that only watches says so, and offers no way to spend", ofProgram, async () => {
  await veil("wallet --wallet books watch", (await veil("wallet view-key")).view_key);
  await serveInstead("books");
  await shows("#alerts", /^This wallet is watch only[^:]*$/);
  assert.equal(await button("Withdraw").count(), 0);
  assert.ok(await page.locator("#place").isHidden());
  assert.ok(await page.locator("#skip").isHidden());
});

test("a wallet that only watches does not call an earlier call undone", ofProgram, async () => {
  const call = { path: "/withdraw", body: { amount: "3", asset: "USDC" } };
  const saved = { id: "arrived", source: "withdraw", title: "arrived", call, doubt: "it is old" };
  // The page still has the end of that call, which would keep it from opening again.
  const tools = await context.newCDPSession(page);
  const origin = app.printed.api;
  await tools.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });
  await page.reload();
  await page.locator("#place[aria-disabled=false]").waitFor({ state: "attached" });
  await plant({ ...saved, repeatUntil: 0 });
  await page.reload();
  await button("Repeat").click();
  await shows("#outcomes", "only a view key");
  assert.doesNotMatch(await page.locator("#outcomes").innerText(), /Not done: this folder/);
});

test("it has asked nobody else, and has had no error", () => {
  assert.deepEqual(
    requests.filter((url) => !url.startsWith(`${app.printed.api}/`)),
    [],
  );
  assert.deepEqual(errors, []);
});

test("it fits the types of the API as it is served", ofProgram, async () => {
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

// The page in Chromium, against one real cluster. The tests run in order, and each adds a fault.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { launchBrowser, removeCluster, root, veil } from "./cluster.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const PLANTED_AMOUNT = "7391825463";

const browser = await launchBrowser();
const page = await browser.newPage();
page.setDefaultTimeout(120_000);

/** @type {string[]} */
const requests = [];
/** @type {Error[]} */
const errors = [];
page.on("request", (request) => requests.push(request.url()));
page.on("pageerror", (error) => errors.push(error));

let address = "";

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** @param {string} receipt */
async function lookUp(receipt) {
  await page.getByLabel("Look up a receipt").fill(receipt);
  await page.getByRole("button", { name: "Look up" }).click();
  return page.locator("#finding .alert").innerText();
}

/**
 * Sends one swap, and returns its row of the history.
 * @param {string} out
 */
async function swap(out) {
  await veil(`load --trace trace --out ${out}`);
  return JSON.parse(readFileSync(join(root, out, "history.jsonl"), "utf8"));
}

before(async () => {
  mkdirSync(join(root, "trace"));
  writeFileSync(
    join(root, "trace/funding.csv"),
    `trader,asset,amount\n0,0,${PLANTED_AMOUNT}\n1,1,5`,
  );
  writeFileSync(
    join(root, "trace/trades.csv"),
    `at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount\n0,0,1,0,${PLANTED_AMOUNT},1,5`,
  );
  const nodes = "--sequencers 1 --gateways 1 --provers 1 --prover-slots 2";
  address = (await veil(`cluster up --dir cluster --block-time 2s --proof-cost 0s ${nodes}`)).page;
  await page.goto(address);
});

after(async () => {
  await browser.close();
  await removeCluster();
});

test("an idle cluster shows its fee, its nodes and no warning", async () => {
  await shows("#trades", "Accepting");
  await shows("#fee", "0.0008 FEE");
  await shows("#oldest", "The deadline is 100 s");
  await shows("#oldest", "If any receipt is waiting, it is in the open batch");
  await shows("#provers", "prover-0");
  await shows("#nodes", "prover-0");
  await shows("#nodes", "sequencer-0 leader");
  await page.locator("#alerts .alert").waitFor({ state: "detached" });
});

test("a batch moves to final, its receipt is found, and its amount is nowhere", async () => {
  const [{ receipt }] = await Promise.all([swap("first"), shows(".stage.included", /^Included1/)]);
  await shows("#settled", "1 action");
  await shows(".chip.final", /^0$/);
  assert.match(await lookUp(receipt), /^Final\. Batch \d holds it at index 0/);

  assert.match(await lookUp(JSON.stringify({ kind: "trade", receipt, batch: 1 })), /^Final\./);
  const ask = () => page.request.post(`${address}api/receipt`, { data: receipt });
  const crowd = await Promise.all(Array.from({ length: 16 }, ask));
  assert.ok(crowd.every((answer) => answer.ok()));

  const forged =
    receipt.slice(0, -8) +
    [...receipt.slice(-8)].map((digit) => (digit === "0" ? "1" : "0")).join("");
  assert.match(await lookUp(forged), /a digit is mistyped/);
  assert.match(await lookUp("f".repeat(5000)), /too long/);
  const state = await (await page.request.get(`${address}api/state`)).text();
  assert.ok(!state.includes(PLANTED_AMOUNT) && !state.includes(receipt.slice(40, 80)));
});

test("a proof's expected time is given only while it can still come true", async () => {
  const state = await (await page.request.get(`${address}api/state`)).json();
  /** @type {[Stage, number, number, string][]} */
  const cases = [
    ["proving", 2000, 30_000, "Its proof should take about 30 s."],
    ["proving", 31_000, 30_000, "Its proof is under way."],
    ["proven", 0, 200, "The proof of its group is under way."],
  ];
  for (const [stage, ran_ms, expected_ms, sentence] of cases) {
    const jobs = [{ ran_ms, expected_ms }];
    state.sequencer.batches = [{ number: 999, stage, actions: 1, deadline: 9, jobs }];
    const details = await page.evaluate(
      async ({ script, state }) => (await import(script)).batchDetails(state, 999)[0].textContent,
      { script: `${address}batch.js`, state },
    );
    assert.ok(details.endsWith(sentence), details);
  }
});

test("what no builder has told, or the list of late batches leaves out, is unknown", async () => {
  const state = await (await page.request.get(`${address}api/state`)).json();
  state.sequencer = { leads: true, refusing: "no_builder", final_batches: 9 };
  state.verdict.accepting = false;
  state.late = [8, 7];
  state.ledger.late_batches = 3;
  for (const block of state.blocks) block.batches = 9;
  const [alerts, oldest, batch] = await page.evaluate(
    async ({ address, state }) => {
      const summary = await import(`${address}summary.js`);
      const { batchDetails } = await import(`${address}batch.js`);
      const parts = [summary.alerts(state), summary.oldest(state), batchDetails(state, 6)];
      return parts.map((part) => part.map((/** @type {Node} */ it) => it.textContent).join(" "));
    },
    { address, state },
  );
  assert.match(alerts ?? "", /No builder is working\. Whether receipts will settle in time is unk/);
  assert.equal(oldest, "Unknown No builder answers");
  assert.match(batch ?? "", /To learn whether it was late/);
});

test("a frozen rollup has a next step, and a receipt that no leader has is not on its way", async () => {
  const state = await (await page.request.get(`${address}api/state`)).json();
  state.ledger.frozen = true;
  const alert = await page.evaluate(
    async ({ script, state }) => (await import(script)).alerts(state)[0].textContent,
    { script: `${address}summary.js`, state },
  );
  assert.match(alert, /frozen for good.*veil wallet exit/);

  const json = { batch: 1, index: 0, deadline: 60, standing: "pending", block: null, held: false };
  await page.route("**/api/receipt", (route) => route.fulfill({ json }));
  assert.match(await lookUp("00"), /^In doubt\./);
  await page.getByLabel("Look up a receipt").fill("");
  await page.unroute("**/api/receipt");
});

test("a reorg is marked on the first block that it replaced", async () => {
  await veil("ledger reorg --depth 2");
  await shows("#ledger", "1 reorg so far");
  await shows(".block .reorg", "reorg");
});

test("markup in a prover's name or in a receipt stays text", async () => {
  const config = join(root, "cluster/prover-0/node.toml");
  writeFileSync(
    config,
    readFileSync(config, "utf8").replace('name = "prover-0"', `name = "${MARKUP}"`),
  );
  await veil("cluster restart prover-0");
  await shows("#provers td", MARKUP);
  assert.match(await lookUp(MARKUP), /not a receipt/);
  assert.equal(await page.locator("main img, #alerts img").count(), 0);
});

test("an exchange that has lost all of its members does not look like one that has lost a member", async () => {
  await shows("#nodes", /exchange-\d leader/);
  await veil("cluster stop exchange-0");
  await shows("#alerts", "Down: exchange-0");
  await shows("#trades", "Accepting");
  await veil("cluster stop exchange-1");
  await shows("#nodes", "exchange-2 leader");
  await veil("cluster stop exchange-2");
  await shows("#alerts", "Exchange exchange-0 takes no orders");
  await shows("#alerts", "start exchange-0, exchange-1, exchange-2.");
  await shows("#trades", "Exchange down");
  await veil("cluster up --dir cluster");
  await shows("#trades", "Accepting");
});

test("it names the nodes that are down, and says why trades are refused", async () => {
  await veil("cluster stop prover-0");
  await veil("cluster stop ledger-2");
  await shows("#alerts", `Down: ledger-2, prover-0, ${MARKUP}`);
  await shows("#alerts", "New trades are refused. No prover is working.");
  await shows("#trades", "Refusing");
  await veil("cluster stop sequencer-0");
  await shows("#batches", "No sequencer answers");
  await shows("#oldest", "Unknown");
  await shows("#alerts", "Whether receipts will settle in time is unknown");
});

test("it says that its data is stale while the gateway is gone, and then recovers", async () => {
  await veil("cluster stop gateway-0");
  await shows("#alerts", /does not answer\. The figures below are \d+ s old/);
  assert.match(await lookUp("00"), /the gateway does not answer/);
  await veil("cluster up --dir cluster");
  await shows("#freshness", "Live");
  await shows("#trades", "Accepting");
});

test("a look-up follows a receipt past its deadline, and nothing claims that all is well", async () => {
  const wallet = (/** @type {string} */ line) => veil(`wallet ${line} --wallet alice`);
  for (const line of ["new", "faucet 9 USDC 1 FEE", "deposit 9 USDC 1 FEE --wait"])
    await wallet(line);
  await page.evaluate(() => {
    const finding = /** @type {HTMLElement} */ (document.getElementById("finding"));
    const record = () => (document.body.dataset.seen += `|${finding.innerText}`);
    new MutationObserver(record).observe(finding, { childList: true });
  });
  // The operator counts on a paused prover for a few seconds more.
  /** @type {{ nodes: { name: string, pid: number }[] }} */
  const { nodes } = await veil("cluster status");
  const prover = nodes.find((node) => node.name === "prover-0")?.pid ?? assert.fail();
  /** @type {string | undefined} */
  let receipt;
  while (!receipt) {
    process.kill(prover, "SIGSTOP");
    const withdrawn = await wallet("withdraw 1 USDC").catch(() => null);
    receipt = withdrawn?.receipts.at(-1);
    process.kill(prover, receipt ? "SIGKILL" : "SIGCONT");
    if (!receipt) await page.waitForTimeout(2000);
  }
  assert.match(await lookUp(`“${receipt}”`), /^On its way/);
  await page.route("**/api/receipt", (route) => route.fulfill({ status: 503, body: "it is busy" }));
  await shows("#finding", /^On its way.*That may be out of date: it is busy/);
  await page.unroute("**/api/receipt");
  await page.getByText("That may be out of date").waitFor({ state: "detached" });
  await shows("#alerts", "No unsettled receipt has passed its deadline");

  // The keyboard alone shows a batch's details, and a redraw does not take the focus away.
  await page.locator("#batches .sealed button").first().waitFor();
  await page.locator("#skip").focus();
  await page.keyboard.press("Tab");
  await shows("#batch", /is waiting for a prover\. It has \d actions?, and its deadline is block/);
  await page
    .locator("#batches .stage")
    .last()
    .evaluate((stage) => stage.remove());
  await page.locator("#batches .stage.final").waitFor();
  assert.match(String(await page.evaluate(() => document.activeElement?.ariaLabel)), /^Batch \d/);

  await shows("#finding", /^Overdue/);
  await shows("#alerts", "1 batch is past the deadline");
  assert.doesNotMatch(await page.locator("#alerts").innerText(), /No unsettled receipt has/);
  if (process.env.SCREENSHOT)
    await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
  await veil("cluster start prover-0");
  await shows("#finding", /^Final, but late/);
  await shows("#alerts", /1 batch settled after the deadline.* The latest: batch \d/);
  const seen = await page.evaluate(() => document.body.dataset.seen ?? "");
  assert.match(seen, /Overdue\. Batch \d+ is on the ledger/);
  assert.doesNotMatch(seen, /Overdue.*On its way/);
});

test("it fits a phone, loads nothing from elsewhere and throws no error", async () => {
  await page.setViewportSize({ width: 380, height: 800 });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= 380));
  await page.setViewportSize({ width: 380, height: 400 });
  const chip = page.locator("#batches button").last();
  await chip.evaluate((button) => button.scrollIntoView({ block: "end" }));
  await chip.click();
  const details = (await page.locator("#batch").boundingBox()) ?? assert.fail();
  assert.ok(details.y >= 0 && details.y + details.height <= 401);
  assert.deepEqual(
    requests.filter((url) => !url.startsWith(address)),
    [],
  );
  assert.deepEqual(errors, []);
});

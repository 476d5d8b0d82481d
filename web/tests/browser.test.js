// The wallet inside a browser, over wss, against one real cluster. The tests run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdirSync, readFileSync, readdirSync, renameSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { brotliCompressSync } from "node:zlib";

import { removeCluster, root, veil } from "./cluster.js";
import {
  BUNDLE,
  DOWNLOADS,
  PASSPHRASE,
  callIn,
  host,
  isFirefox,
  openProfile,
  restore,
  unlock,
} from "./site.js";

/** @import { Page } from "playwright-core" */

const inChromium = { skip: isFirefox && "only Chromium lets a test do this" };

/** @type {Awaited<ReturnType<typeof host>>} */
let site;
/** @type {Awaited<ReturnType<typeof openProfile>>} */
let browser;
/** @type {Page} */
let page;
/** @type {string[]} */
const errors = [];
let phrase = "";
/** The purchases of 0.01 ETH that the page has confirmed. */
let bought = 0;

async function newTab(url = site.url) {
  const tab = await browser.context.newPage();
  // Firefox counts each WebSocket that fails or is cut as an error.
  tab.on("pageerror", ({ message }) => /connection to/.test(message) || errors.push(message));
  tab.on("console", (line) => /panicked/.test(line.text()) && errors.push(line.text()));
  await tab.goto(url);
  return tab;
}

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
async function shows(selector, text, tab = page) {
  try {
    await tab.locator(`${selector}:visible`, { hasText: text }).first().waitFor();
  } catch {
    const all = (await tab.locator("body").innerText()).replace(/\s+/g, " ");
    assert.fail(`${selector} does not show ${text}. The page has: ${all} ${errors}`);
  }
}

/** @param {string} name */
const button = (name, within = "body", tab = page) =>
  tab.locator(within).getByRole("button", { name, exact: true });

/** @param {string} name */
const choose = (name, tab = page) => tab.getByRole("radio", { name }).check();

/** @param {string} target @param {object} [call] */
async function api(target, call) {
  const body = call && JSON.stringify({ request_id: randomUUID(), ...call });
  return JSON.parse((await callIn(page, target, { body })).text);
}

/** @param {() => Promise<unknown>} holds */
async function until(holds) {
  for (const deadline = Date.now() + 120_000; !(await holds()); await sleep(200))
    assert.ok(Date.now() < deadline, `never came true: ${holds}`);
}

/** The operator refuses trades while proofs are far behind, as on a busy machine. */
const settle = () =>
  until(async () => {
    const { trading, batches } = await veil("cluster status");
    return trading && batches.final === batches.sealed;
  });

/** @param {string} opener @param {string} amount */
async function fillInDialog(opener, amount) {
  await button(opener, "main").click();
  await page.getByRole("dialog").getByLabel("Amount").fill(amount);
  await page.getByRole("dialog").locator("[name=asset]").selectOption("USDC");
}

/** @param {string} price */
async function bid(price, tab = page) {
  await tab.locator("#place[aria-disabled=false]", { hasText: "ETH" }).waitFor();
  await button("Dismiss", "body", tab).evaluateAll((all) =>
    all.forEach((one) => /** @type {HTMLElement} */ (one).click()),
  );
  await tab.locator("#outcomes .good").first().waitFor({ state: "detached" });
  await choose("Limit", tab);
  await tab.locator("#order-amount").fill("0.01");
  await tab.getByLabel("Limit price").fill(price);
  await tab.locator("#place").click();
}

async function buy(tab = page) {
  await bid("2000", tab);
  await shows("#outcomes", "Bought 0.01 ETH at 2,000.", tab);
  bought++;
}

/** Every confirmed purchase is there once, and so is the order that rests. */
async function assertWhole() {
  await shows("#balances tr", new RegExp(`^ETH${bought / 100}${bought / 100}$`));
  assert.equal((await api("/fills")).fills.length, bought);
  await choose("Open orders");
  await shows("#list tr", "1,000");
}

/** @param {{ balances: { amount: string, asset: string }[] }} report */
const held = ({ balances }) => balances.map(({ amount, asset }) => `${amount} ${asset}`);

/** @param {string} folder */
async function saveFolder(folder) {
  mkdirSync(DOWNLOADS, { recursive: true });
  await button("Save folder").click();
  const saved = () => readdirSync(DOWNLOADS).filter((name) => !/\.(part|crdownload)$/.test(name));
  await until(async () => saved().some((name) => statSync(join(DOWNLOADS, name)).size));
  mkdirSync(folder, { recursive: true });
  renameSync(join(DOWNLOADS, String(saved()[0])), join(folder, "veil-wallet.tar"));
}

async function assertFits() {
  for (const part of await page.locator("html, #gate:visible, dialog[open]").all())
    assert.ok(await part.evaluate((box) => box.scrollWidth <= box.clientWidth));
}

before(async () => {
  await veil(
    "cluster up --dir cluster --block-time 1s --proof-cost 0s --provers 1 --prover-slots 2",
  );
  await veil("wallet --wallet friend new");
  await veil("wallet --wallet friend fund 10 ETH 100 USDC");
  await veil("wallet --wallet friend sell 5 ETH/USDC --price 2000");
  site = await host();
  browser = await openProfile("profile");
  page = await newTab();
});

after(async () => {
  await browser?.context.close();
  await removeCluster();
});

test("a newcomer on a phone confirms a phrase before anything is stored", async () => {
  await page.setViewportSize({ width: 340, height: 700 });
  await button("Create a wallet").click();
  await page.locator("#new-words li").first().waitFor();
  await page.reload();
  await button("Create a wallet").click();
  await page.locator("#new-words li").first().waitFor();
  const words = await page.locator("#new-words li").allTextContents();
  assert.equal(words.length, 24);
  await assertFits();
  await button("I have written them down").click();
  const asked = await page.locator("#checked-words label").all();
  for (const label of asked) await label.locator("input").fill("wrong");
  await page.locator("#create [name=passphrase]").fill(PASSPHRASE);
  await page.locator("#create [name=again]").fill("another");
  await button("Create").click();
  await shows("#gate-error", "That is not word");
  for (const label of asked) {
    const place = Number((await label.innerText()).replace(/\D/g, ""));
    await label.locator("input").fill(` ${words[place - 1]?.toUpperCase()}`);
  }
  await button("Create").click();
  await shows("#gate-error", "passphrases differ");
  await assertFits();
  await page.locator("#create [name=again]").fill(PASSPHRASE);
  await button("Create").click();
  await shows("#balances", "The wallet is empty");
  assert.equal(await page.locator(".words li").count(), 0);
  phrase = words.join(" ");
});

test("it deposits and trades there", async () => {
  await fillInDialog("Deposit", "5000");
  await button("Deposit", "dialog").click();
  await shows("#balances tr", /USDC5,0005,000/);
  await buy();
  await bid("1000");
  await shows("#outcomes", "The order is open");
  await assertFits();
  await page.setViewportSize({ width: 1280, height: 720 });
  await assertWhole();
});

test("it pays, is paid, withdraws, and has all that in its history", async () => {
  await settle();
  await veil("wallet --wallet friend invoice 25 USDC --out invoice.json");
  await button("Pay", "main").click();
  await page.locator("#pay textarea").fill(readFileSync(join(root, "invoice.json"), "utf8"));
  await shows("#pay-terms", "25 USDC");
  await button("Pay", "dialog").click();
  await shows("#outcomes", "Paid 25 USDC.");

  await fillInDialog("Request", "40");
  await button("Make invoice").click();
  writeFileSync(join(root, "asked.json"), await page.locator("#outcomes pre").innerText());
  await veil("wallet --wallet friend pay asked.json");
  await shows("#outcomes", "This invoice has been paid.");

  await fillInDialog("Withdraw", "15");
  await button("Withdraw", "dialog").click();
  await shows("#outcomes", "15 USDC will reach veil1");
  await choose("History");
  await shows("#list tr", /Withdrawal15 USDC.*Final/);
  await shows("#balances tr", /USDC4,980/);
});

test("a reload locks it, and loses nothing", async () => {
  await page.reload();
  await unlock(page, "wrong");
  await shows("#gate-error", "passphrase");
  await unlock(page);
  await assertWhole();
});

test("a second tab trades through the first, and takes over when that closes", async () => {
  await settle();
  const second = await newTab();
  await buy(second);
  await page.bringToFront();
  await assertWhole();
  await page.close();
  page = second;
  await shows("#gate-news", "The tab that ran the wallet has been closed");
  await unlock(page);
  await buy();
  await assertWhole();
});

test("a browser that is killed among purchases keeps those that it confirmed, and repeats none", async () => {
  await settle();
  const order = { market: "ETH/USDC", side: "buy", amount: "0.01", price: "2000" };
  const calls = Array.from({ length: 10 }, () => ({ ...order, request_id: randomUUID() }));
  for (const call of calls.slice(0, 5)) assert.equal((await api("/orders", call)).status, "filled");
  const unanswered = Promise.allSettled(calls.slice(5).map((call) => api("/orders", call)));
  await sleep(30);
  browser.signal("SIGKILL");
  await unanswered;
  browser = await openProfile("profile");
  page = await newTab();
  await unlock(page);
  await shows("#freshness", "Live");
  assert.ok((await api("/fills")).fills.length >= bought + 5);
  // One that the kill cut off may also have ended for good without a trade.
  for (const [nth, call] of calls.entries()) {
    const { status, error, repeated } = await api("/orders", call);
    assert.ok(status === "filled" ? repeated || nth >= 5 : nth >= 5 && error.outcome !== "unknown");
    if (status === "filled") bought++;
  }
  await assertWhole();
});

test("it trades as soon as a frozen browser wakes", async () => {
  await settle();
  browser.signal("SIGSTOP");
  await sleep(12_000);
  browser.signal("SIGCONT");
  await buy();
  await assertWhole();
});

test("it trades after the death of every leader, and of a gateway", async () => {
  /** @type {{ nodes: { name: string, pid: number, leader: boolean }[] }} */
  const { nodes } = await veil("cluster status");
  const doomed = nodes.filter(({ name, leader }) => leader || name === "gateway-0");
  assert.equal(doomed.length, 4);
  for (const { pid } of doomed) process.kill(pid, "SIGKILL");
  await settle();
  await until(async () => (await api("/orders")).orders?.[0]?.status === "open");
  await buy();
  await page.reload();
  await unlock(page);
  await buy();
  await assertWhole();
  await veil("cluster up");
});

test(
  "with full storage it confirms nothing that it cannot keep, and still cancels",
  inChromium,
  async () => {
    await settle();
    await bid("1111");
    await shows("#list tr", "1,111");
    const tools = await browser.context.newCDPSession(page);
    const { origin } = new URL(site.url);
    await tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
    // An open file has some room in hand, which this takes away.
    const [worker] = page.workers();
    await worker?.evaluate(() => {
      const { prototype } = Reflect.get(self, "FileSystemSyncAccessHandle");
      const { write } = prototype;
      Reflect.set(self, "makeRoom", () => void (prototype.write = write));
      prototype.write = function (/** @type {Uint8Array} */ bytes, /** @type {object} */ place) {
        write.call(this, bytes.subarray(0, bytes.length / 2), place);
        throw new DOMException("", "QuotaExceededError");
      };
    });
    const order = { market: "ETH/USDC", side: "buy", amount: "0.01", price: "2000" };
    const doubtful = { ...order, request_id: randomUUID() };
    assert.equal((await api("/orders", doubtful)).outcome, "unknown");
    await shows("#outcomes", "storage is full");
    await page.locator("#list tr", { hasText: "1,111" }).getByRole("button").click();
    await shows("#outcomes", "It was cancelled");
    await tools.send("Storage.overrideQuotaForOrigin", { origin });
    await worker?.evaluate(() => Reflect.get(self, "makeRoom")());
    await until(async () => (await api("/balance")).up_to_date);
    if ((await api("/orders", doubtful)).status === "filled") bought++;
    await buy();

    await page.reload();
    await tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
    await unlock(page);
    await shows("#gate-error", /^The browser's storage is full.$/);
    await tools.send("Storage.overrideQuotaForOrigin", { origin });
    await unlock(page);
    await assertWhole();
    assert.equal((await api("/orders")).orders.length, 1);
  },
);

test("the program agrees with it, from the phrase that it shows and from its folder", async () => {
  await settle();
  const balances = held(await api("/balance"));
  await button("Wallet").click();
  await page.locator("#keys input").fill("wrong");
  await button("Show phrase").click();
  await shows("#secret .bad", "passphrase");
  await page.locator("#keys input").fill(PASSPHRASE);
  await button("Show phrase").click();
  await page.locator("#secret li").first().waitFor();
  assert.equal((await page.locator("#secret li").allTextContents()).join(" "), phrase);
  assert.deepEqual(held(await veil("wallet --wallet copy restore", phrase)), balances);

  await saveFolder(join(root, "saved"));
  execFileSync("tar", ["-xf", "veil-wallet.tar"], { cwd: join(root, "saved") });
  assert.deepEqual(held(await veil("wallet --wallet saved/wallet balance")), balances);
  await button("Close").click();
  await page.locator("#secret li").first().waitFor({ state: "detached" });
});

test("an open wallet whose storage is erased still gives its phrase", inChromium, async () => {
  const tools = await browser.context.newCDPSession(page);
  const { origin } = new URL(site.url);
  await tools.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
  await shows("#outcomes", "has erased the wallet's storage");
  await button("Wallet").click();
  await page.locator("#keys input").fill(PASSPHRASE);
  await button("Show phrase").click();
  await page.locator("#secret li").first().waitFor();
  assert.equal((await page.locator("#secret li").allTextContents()).join(" "), phrase);
  await page.reload();
  await restore(page, phrase);
  await shows("#freshness", "Live");
  assert.doesNotMatch(await page.locator("#outcomes").innerText(), /has erased/);
});

/** @param {"erase" | "damage"} harm */
async function harmStorage(harm) {
  await page.goto(`${site.url}nodes.txt`);
  const attempt = () =>
    page.evaluate(async (harm) => {
      const folder = await navigator.storage.getDirectory();
      for (const name of ["wallet-0", "wallet-1"]) {
        const file = await folder.getFileHandle(name, { create: true });
        if (harm === "erase") await folder.removeEntry(name);
        else if ((await file.getFile()).size) {
          const writer = await file.createWritable({ keepExistingData: true });
          await writer.write({ type: "write", position: 40, data: "damage" });
          await writer.close();
        }
      }
      return true;
    }, harm);
  await until(() => attempt().catch(() => false));
  await page.goto(site.url);
}

test("storage that is erased or damaged points to the phrase, which brings all back", async () => {
  await harmStorage("erase");
  await shows("#welcome", "your recovery phrase brings them back");
  await restore(page, phrase.replace(/ \w+$/, ""));
  await shows("#gate-error", "this one has 23");
  await button("Back", "#restore").click();
  await restore(page, phrase);
  await assertWhole();

  await harmStorage("damage");
  await shows("#damaged", "your recovery phrase brings them back");
  await restore(page, phrase);
  await assertWhole();
});

test("nodes of another authority are refused, and the wallet is not replaced meanwhile", async () => {
  const { nodes } = site;
  site.nodes = nodes.map((url) => url.replace(/[0-9a-f]{64}$/, `58${"66".repeat(31)}`));
  await page.reload();
  await restore(page, (await veil("wallet --wallet other new")).phrase);
  await shows("#gate-error", /certificate/);
  site.nodes = nodes;
  await button("Back", "#restore").click();
  await unlock(page);
  await assertWhole();
});

test("a local cluster serves it, and a view key watches there", async () => {
  await button("Wallet").click();
  await page.locator("#keys input").fill(PASSPHRASE);
  await button("Show view key").click();
  const viewKey = await page.locator("#secret pre").innerText();
  const { wallet_url } = await veil("cluster status");
  assert.equal((await fetch(`${wallet_url}..%2Fveil`)).status, 404);
  const proxied = await fetch(wallet_url, { headers: { "X-Forwarded-For": "192.0.2.1" } });
  assert.equal(proxied.status, 404);
  const watcher = await newTab(wallet_url);
  await restore(watcher, viewKey);
  await shows("#alerts", "watch only", watcher);
  await shows("#balances tr", `ETH${bought / 100}`, watcher);
  await watcher.close();
});

test("the commands that it shows take the funds out without the operator", async () => {
  await page.getByText("If the operator does not serve you").click();
  await shows("#exit-commands", "--ledger veil://");
  const [unpack = "", exit = ""] = (await page.locator("#exit-commands").innerText()).split("\n");
  await saveFolder(root);
  await button("Lock").click();
  await shows("#unlock", "Unlock");
  execFileSync("tar", unpack.split(" ").slice(1), { cwd: root });
  await veil(`${exit.replace("veil ", "")} --wait`, "", { VEIL_CLUSTER: undefined });
  const { ledger_balances } = await veil("wallet balance");
  assert.ok(held({ balances: ledger_balances }).includes(`${bought / 100} ETH`));
});

test("the page has had no error", () => assert.deepEqual(errors, []));

test("the bundle is what its sums say, and at most 2.5 MB compressed", inChromium, () => {
  execFileSync("sha256sum", ["--check", "--quiet", "SHA256SUMS"], { cwd: BUNDLE });
  const paths = readdirSync(BUNDLE, { recursive: true }).map((name) => join(BUNDLE, String(name)));
  const files = paths.filter((path) => statSync(path).isFile()).map((path) => readFileSync(path));
  assert.ok(files.every((bytes) => !bytes.includes(join(import.meta.dirname, "../.."))));
  const size = files.reduce((sum, bytes) => sum + brotliCompressSync(bytes).length, 0);
  assert.ok(size <= 2_500_000, `${size} bytes`);
});

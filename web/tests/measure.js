// Times the wallet in a browser against its targets, beside the program's daemon. It is no test.
//
// Usage: VEIL=target/release/veil-unproven node web/tests/measure.js [FILLS]

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { removeCluster, start, veil } from "./cluster.js";
import { callIn, host, openProfile, restore, unlock } from "./site.js";

const FILLS = Number(process.argv[2] ?? 5000);
const ROUNDS = 3;
const PURCHASES = 50;
const ORDER = { market: "ETH/USDC", side: "buy", amount: "0.01", price: "2000" };

/** @param {() => Promise<unknown>} work */
async function timed(work) {
  const began = performance.now();
  await work();
  return Math.round(performance.now() - began);
}

/** @param {number[]} times */
const median = (times) => times.toSorted((one, other) => one - other)[times.length >> 1];

async function settle() {
  for (; ; await sleep(500)) {
    const { batches } = await veil("cluster status");
    if (batches.final === batches.sealed) return;
  }
}

await veil("cluster up --dir cluster --block-time 1s --proof-cost 0s --provers 1 --prover-slots 2");
try {
  const [{ phrase }] = await Promise.all([veil("wallet new"), veil("wallet --wallet maker new")]);
  await veil("wallet --wallet maker fund 10000 ETH 1000 FEE");
  await veil("wallet fund 10000000 USDC 1000 FEE");
  for (let offered = 0; offered < FILLS + 1000; offered += 500)
    await veil("wallet --wallet maker sell 5 ETH/USDC --price 2000");
  const daemon = await start("wallet serve --listen 127.0.0.1:0");
  /** @param {string} target @param {object} [call] */
  async function natively(target, call) {
    const headers = { Authorization: `Bearer ${daemon.printed.token}` };
    const body = call && JSON.stringify({ ...call, request_id: randomUUID() });
    const options = { method: body ? "POST" : "GET", headers, body };
    return (await fetch(daemon.printed.url + target, options)).json();
  }
  let fills = 0;
  while (fills < FILLS) {
    const order = await natively("/orders", { ...ORDER, ioc: true });
    if (order.status === "filled") fills++;
    else await sleep(200, console.error(order.error?.message ?? order.reason));
  }
  await sleep(3000);
  await settle();
  const nativeTimes = [];
  for (let round = 0; round < ROUNDS; round++)
    nativeTimes.push(await timed(() => veil(`wallet --wallet copy-${round} restore`, phrase)));
  console.log(`The program restores ${fills} fills in`, nativeTimes, "ms");

  const site = await host();
  const { context } = await openProfile("profile");
  const page = await context.newPage();
  const ready = page.locator("#place[aria-disabled=false]:visible", { hasText: "ETH" });
  /** Until the page has the balance and the prices, and would send an order. */
  const opened = () =>
    ready.waitFor().then(() => page.locator("#balances tr", { hasText: "USDC" }).waitFor());
  for (let round = 0; round < ROUNDS; round++) {
    await page.goto(site.url);
    await page.locator("#welcome:visible, #unlock:visible").waitFor();
    const restoring = await timed(() => restore(page, phrase).then(opened));
    assert.equal(JSON.parse((await callIn(page, "/fills?limit=0")).text).last, fills);
    await page.reload();
    await page.locator("#unlock").waitFor();
    const unlocking = await timed(() => unlock(page).then(opened));
    console.log(`The browser restores in ${restoring} ms, and unlocks in ${unlocking} ms`);
  }

  for (let round = 0; round < ROUNDS; round++) {
    const native = [];
    for (let count = 0; count < PURCHASES; count++)
      native.push(
        await timed(async () => assert.equal((await natively("/orders", ORDER)).status, "filled")),
      );
    await sleep(2000);
    const inBrowser = await page.evaluate(
      async ({ order, purchases }) => {
        const { Line } = await import(new URL("browser/line.js", location.href).href);
        const [line, times] = [new Line("other"), /** @type {number[]} */ ([])];
        while (times.length < purchases) {
          const body = JSON.stringify({ ...order, request_id: crypto.randomUUID() });
          const began = performance.now();
          const { text } = await line.request("/orders", { body, headers: {} });
          if (JSON.parse(text).status !== "filled") throw new Error(text);
          times.push(Math.round(performance.now() - began));
        }
        return times;
      },
      { order: ORDER, purchases: PURCHASES },
    );
    console.log(
      `The median purchase takes ${median(native)} ms natively, and ${median(inBrowser)} ms in the browser`,
    );
    await sleep(2000);
  }
  daemon.child.kill();
  await context.close();
} finally {
  await removeCluster();
}

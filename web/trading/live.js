// Keeps the state up to date. The feed says when something has changed, and a call then reads it.

import { Problem, causeOf, get, inTurn, isNews, openFeed } from "./api.js";
import { sentence } from "./format.js";
import { tell } from "./outcomes.js";
import { sample } from "./samples.js";
import { changed, hasPrices, state } from "./state.js";

/** @import { Feed, Message, Prices } from "./types.js" */

export const ROWS_MAX = 200;
/** Anyone can make thousands of markets, and the feed's address names each one that is listed. */
const MARKETS_MAX = 30;
const PULSE_MS = 1000;
const STALE_AFTER_MS = 5000;
/** Some changes are not in the feed, such as a payment made on the command line. */
const READ_ALL_EVERY_MS = 10_000;
/** However busy the wallet is, a part is read no more often than this. */
const REST_MS = 400;
export const FUNDS = "balances and history";
/** The part that the feed keeps up to date. */
const FEED = "prices and fills";

/** @type {Feed | undefined} */
let feed;
let feedMarkets = "";
let readAllAt = 0;

/** @param {number} ms */
export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/**
 * Makes a function that asks for a fresh reading. Readings of one part never overlap.
 * @param {string} part
 * @param {() => Promise<boolean>} read Returns whether the wallet is sure of what it said.
 */
function reader(part, read) {
  let isWanted = false;
  let isRunning = false;
  return async () => {
    isWanted = true;
    if (isRunning) return;
    isRunning = true;
    while (isWanted) {
      isWanted = false;
      const late = setTimeout(
        () => state.doubts.set(part, "the wallet is still reading them"),
        2 * STALE_AFTER_MS,
      );
      try {
        if (await inTurn(part, read)) state.doubts.delete(part);
        else state.doubts.set(part, "the wallet could not confirm them with the network");
      } catch (error) {
        state.doubts.set(part, causeOf(error));
      }
      clearTimeout(late);
      changed();
      await sleep(REST_MS);
    }
    isRunning = false;
  };
}

const readOrders = reader("orders", async () => {
  if (state.wallet?.watch_only) return true;
  const report = await get("/orders");
  state.orders = report.orders;
  return report.up_to_date;
});

const readFunds = reader(FUNDS, async () => {
  const askedAt = Date.now();
  const balance = await get("/balance");
  state.balance = balance;
  state.balanceAskedAt = askedAt;
  changed();
  const latest = await get("/history", { last: ROWS_MAX });
  state.history = latest.history;
  return balance.current && latest.up_to_date;
});

const readRules = reader("market's rules", async () => {
  if (state.market) state.book = await get("/book", { market: state.market });
  return true;
});

export function readAll() {
  readAllAt = Date.now();
  for (const read of [readOrders, readFunds, readRules]) void read();
}

/** @param {Prices} prices */
export function chooseMarket(prices) {
  state.market = prices.market;
  state.prices.set(prices.market, prices);
  sessionStorage.setItem("market", prices.market);
  void readRules();
  changed();
}

/** @param {Message} message */
function hear(message) {
  switch (message.type) {
    case "status":
      state.reach = message;
      state.hasFeed = true;
      state.doubts.delete(FEED);
      readAll();
      break;
    case "prices":
      state.prices.set(message.market, message);
      break;
    case "fill":
      state.fills = [...(state.fills ?? []), message].slice(-ROWS_MAX);
      void readFunds();
      break;
    case "order":
      void readOrders();
      void readFunds();
      break;
    case "final":
      state.finalBatches = message.batches;
      void readFunds();
      break;
    case "notice":
      if (!isNews(message.message)) break;
      tell(message.message, {
        tone: "warn",
        title: "From your wallet",
        lines: [sentence(message.message)],
      });
  }
  changed();
}

/** @param {string} markets */
async function listen(markets) {
  const { last } = await get("/fills", { limit: 0 });
  const after = Math.max(last - ROWS_MAX, 0);
  const { fills } = await get("/fills", { after, limit: ROWS_MAX });
  feed?.close();
  state.fills = fills;
  const opened = openFeed({ markets, quiet: true, after: after + fills.length }, hear, () => {
    if (feed !== opened) return;
    state.hasFeed = false;
    state.doubts.set(FEED, "the wallet's feed has closed");
    changed();
  });
  feed = opened;
  feedMarkets = markets;
}

/**
 * Lists the markets of the chain's first tokens, and keeps the chosen one.
 * @param {Prices[]} markets
 */
function listMarkets(markets) {
  const numbers = new Map([...state.tokens.keys()].map((token, number) => [token, number]));
  /** @param {Prices} prices */
  const rank = ({ market }) =>
    Math.max(...market.split("/").map((token) => numbers.get(token) ?? 0));
  const listed = markets.toSorted((one, other) => rank(one) - rank(other)).slice(0, MARKETS_MAX);
  for (const prices of listed) {
    if (!state.prices.has(prices.market)) state.prices.set(prices.market, prices);
  }
  const kept = new Set([state.market, ...listed.map(({ market }) => market)]);
  for (const market of state.prices.keys()) {
    if (state.prices.size > MARKETS_MAX && !kept.has(market)) state.prices.delete(market);
  }
  state.hasMoreMarkets = markets.length > listed.length;
  return listed;
}

/** Finds new markets, and mends the feed. */
const readMarkets = reader("markets", async () => {
  const { tokens, markets } = await get("/markets");
  state.tokens = new Map(tokens.map(({ symbol, decimals }) => [symbol, decimals]));
  const listed = markets ? listMarkets(markets) : [];
  const first = listed.find(({ market }) => !market.startsWith("FEE/")) ?? listed[0];
  const last = sessionStorage.getItem("market") ?? "";
  const isOfThisChain = last.split("/").every((asset) => state.tokens.has(asset));
  const usual = isOfThisChain ? (state.prices.get(last) ?? { market: last }) : first;
  if (!state.market && usual) chooseMarket(usual);

  // A feed of prices cannot be opened while the exchange is out of reach.
  const wanted = markets ? [...state.prices.keys()].join(",") : "";
  if (!feed?.isOpen || (markets && wanted !== feedMarkets)) await listen(wanted);
  if (hasPrices()) sample(state.prices.values());
  return true;
});

/** Shows that the wallet still answers, by a call that no outage of the cluster holds up. */
async function pulse() {
  state.wallet = await get("/wallet");
  state.heardAt = Date.now();
  if (state.link !== "live" || Date.now() - readAllAt > READ_ALL_EVERY_MS) readAll();
  state.link = "live";
  void readMarkets();
}

export async function stayLive() {
  for (;;) {
    const silence = setTimeout(() => {
      state.link = "stale";
      changed();
    }, STALE_AFTER_MS);
    try {
      await pulse();
    } catch (error) {
      const status = error instanceof Problem && error.status;
      // Another wallet or chain is served here now, with the same token, so nothing on the page is its own.
      if (status === 421) location.reload();
      state.link = status === 401 ? "locked" : "stale";
    }
    clearTimeout(silence);
    changed();
    if (state.link === "locked") return;
    await sleep(PULSE_MS);
  }
}

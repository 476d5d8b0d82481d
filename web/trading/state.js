// What the page knows. Whoever changes it calls `changed`, and every part is then drawn from it.

/** @import { Balance, Book, Fill, HistoryRow, Order, Prices } from "./types.js" */

export const state = {
  /** @type {"connecting" | "live" | "stale" | "locked"} */
  link: "connecting",
  /** When the wallet last answered. */
  heardAt: Date.now(),
  reach: { exchange: true, ledger: true },
  /** Why a part could not be read, or may be out of date, by the part's name. @type {Map<string, string>} */
  doubts: new Map(),
  /** @type {string[]} */
  tokens: [],
  /** The chosen market, or nothing while there is none. */
  market: "",
  /** @type {Map<string, Prices>} */
  prices: new Map(),
  hasMoreMarkets: false,
  /** @type {Book | undefined} */
  book: undefined,
  /** @type {Balance | undefined} */
  balance: undefined,
  /** @type {Order[] | undefined} */
  orders: undefined,
  /** The latest come last. @type {Fill[] | undefined} */
  fills: undefined,
  /** @type {HistoryRow[] | undefined} */
  history: undefined,
  /** No batch from this number on is final. */
  finalBatches: Infinity,
};

/** @type {(() => void)[]} */
const painters = [];
let isDue = false;

/** @param {() => void} paint */
export const onChange = (paint) => void painters.push(paint);

export function changed() {
  if (isDue) return;
  isDue = true;
  requestAnimationFrame(() => {
    isDue = false;
    for (const paint of painters) paint();
  });
}

/** Whether the prices are those of this moment. */
export const hasPrices = () => state.link === "live" && state.reach.exchange;

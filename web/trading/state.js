// What the page knows. Whoever changes it calls `changed`, and every part is then drawn from it.

/** @import { Balance, Book, Fill, HistoryRow, Order, Prices, Wallet } from "./types.js" */

export const state = {
  /** @type {"connecting" | "live" | "stale" | "locked"} */
  link: "connecting",
  /** When the wallet last answered. */
  heardAt: Date.now(),
  /** @type {Wallet | undefined} */
  wallet: undefined,
  /** Whether the feed is open, and has begun to speak. */
  hasFeed: false,
  reach: { exchange: true, ledger: true, delayed_exchanges: /** @type {string[]} */ ([]) },
  /** Why a part could not be read, or may be out of date, by the part's name. @type {Map<string, string>} */
  doubts: new Map(),
  /** Each token's decimal places, in the chain's order. @type {Map<string, number>} */
  tokens: new Map(),
  /** The chosen market, or nothing while there is none. */
  market: "",
  /** @type {Map<string, Prices>} */
  prices: new Map(),
  hasMoreMarkets: false,
  /** @type {Book | undefined} */
  book: undefined,
  /** @type {Balance | undefined} */
  balance: undefined,
  /** When that was asked for. */
  balanceAskedAt: 0,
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

/**
 * A wallet that is cut off lists nothing as available, which does not mean none.
 * @param {string} asset
 */
export function availableOf(asset) {
  const listed = state.balance?.available.find((funds) => funds.asset === asset);
  return listed?.amount ?? (state.balance?.current ? "0" : undefined);
}

/**
 * The withdrawal with this request id, while the wallet says that it waits for privacy.
 * @param {string} id
 */
export const waitingWithdrawal = (id) =>
  state.link === "live"
    ? state.balance?.waiting_withdrawals.find(({ request_id }) => request_id === id)
    : undefined;

/** Whether the prices are those of this moment. */
export const hasPrices = () => state.link === "live" && state.hasFeed && state.reach.exchange;

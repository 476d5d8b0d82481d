// The candles that the exchange keeps of the chosen market.

import { get } from "./api.js";
import { changed, state } from "./state.js";

/** @typedef {{ time: number, open: number, high: number, low: number, close: number }} Candle */

const READ_EVERY_MS = 10_000;

/** @type {{ key: string, askedAt: number, candles: Candle[] }} */
let kept = { key: "", askedAt: 0, candles: [] };

/**
 * How long each candle is in a chart of this span. Both are in minutes.
 * @param {number} span
 */
export const lengthOf = (span) => (span <= 60 ? 1 : span <= 1440 ? 15 : 1440);

/**
 * Those that are known now. It reads them again if they are old, and then has the page drawn anew.
 * @param {string} market
 * @param {number} span
 */
export function candlesOf(market, span) {
  const key = `${span} ${market}`;
  if (kept.key !== key) kept = { key, askedAt: 0, candles: [] };
  if (market && state.link === "live" && Date.now() > kept.askedAt + READ_EVERY_MS) {
    kept.askedAt = Date.now();
    // The page's alerts already say when the exchange is out of reach.
    read(market, span, kept).catch(() => {});
  }
  return kept.candles;
}

/**
 * @param {string} market
 * @param {number} span
 * @param {typeof kept} into
 */
async function read(market, span, into) {
  const every = lengthOf(span) < 1440 ? `${lengthOf(span)}m` : "1d";
  const since = new Date(Date.now() - span * 60_000).toISOString();
  const { candles } = await get("/candles", { market, every, since });
  into.candles = candles.map(({ time, open, high, low, close }) => ({
    time: Date.parse(time),
    open: Number(open),
    high: Number(high),
    low: Number(low),
    close: Number(close),
  }));
  changed();
}

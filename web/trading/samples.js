// The best prices that this browser has seen. The exchange keeps only their midpoint.

import { storageName } from "./sealed.js";

/** @import { Prices } from "./types.js" */
/** @typedef {[time: number, bid: number | null, ask: number | null]} Sample */

/** The chart's spans, in minutes. Each has its own series. */
const SPANS = [5, 60, 1440];
const SAMPLES_IN_SPAN = 300;
/** This keeps them well within the browser's storage. */
const SERIES_SAVED_MAX = 90;

/** @type {Map<string, Sample[]>} */
const series = new Map();

/** @param {number} span */
export const stepOf = (span) => (span * 60_000) / SAMPLES_IN_SPAN;

/**
 * @param {string} market
 * @param {number} span
 */
export const samplesOf = (market, span) =>
  (series.get(`${span} ${market}`) ?? []).filter(([time]) => time > Date.now() - span * 60_000);

/** @param {Iterable<Prices>} markets */
export function sample(markets) {
  const now = Date.now();
  for (const { market, bid, ask } of markets) {
    for (const span of SPANS) {
      const key = `${span} ${market}`;
      const earlier = samplesOf(market, span).filter(([time]) => time < now - (now % stepOf(span)));
      series.delete(key);
      series.set(key, [...earlier, [now, bid ? Number(bid) : null, ask ? Number(ask) : null]]);
    }
  }
}

void storageName.then((name) => {
  // Another wallet's may be of another chain.
  if ((localStorage.getItem("sampler") ?? name) === name) {
    for (const [key, saved] of JSON.parse(localStorage.getItem("samples") ?? "[]"))
      series.set(key, saved);
  }
  document.addEventListener("visibilitychange", () => {
    localStorage.setItem("samples", JSON.stringify([...series].slice(-SERIES_SAVED_MAX)));
    localStorage.setItem("sampler", name);
  });
});

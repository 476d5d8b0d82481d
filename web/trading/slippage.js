// Works out a market order's worst price, exactly, from the best price that the page shows.

/** No price that the wallet writes has more decimal places. */
const PLACES = 40;
const ONE = 10n ** BigInt(PLACES);
const DIGITS_MAX = 6;
/** The wallet refuses a total of fewer base units than this, unless it is whole. */
const ROUNDED_FROM = 10_000n;

/** @param {string} text */
function scaled(text) {
  const [whole = "", fraction = ""] = text.split(".");
  return BigInt(whole + fraction.padEnd(PLACES, "0").slice(0, PLACES));
}

/** @param {bigint} value */
const written = (value) =>
  `${value / ONE}.${String(value % ONE).padStart(PLACES, "0")}`.replace(/\.?0*$/, "");

/**
 * @param {string} amount
 * @param {string} lot
 */
export const inLots = (amount, lot) => written(scaled(amount) - (scaled(amount) % scaled(lot)));

/**
 * Rounds towards the best price, as far as it takes to give the amount a total that can be signed.
 * @param {{ side: "buy" | "sell", best: string, percent: string, amount: string }} order
 * @param {number} decimals Those of the quote asset.
 */
export function worstPrice({ side, best, percent, amount }, decimals) {
  const [start, sign] = [scaled(best), side === "buy" ? 1n : -1n];
  const bound = start + (sign * start * scaled(percent)) / (100n * ONE);
  const units = scaled(amount) * 10n ** BigInt(decimals);
  const finest = 10n ** BigInt(Math.max(String(bound).length - DIGITS_MAX, 0));
  for (let step = finest; step <= bound; step *= 10n) {
    const price = ((side === "buy" ? bound : bound + step - 1n) / step) * step;
    if (sign * price < sign * start) break;
    const total = units * price;
    if (total >= ROUNDED_FROM * ONE * ONE || total % (ONE * ONE) === 0n) return written(price);
  }
  return best;
}

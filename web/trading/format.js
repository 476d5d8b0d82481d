// Amounts stay the wallet's exact decimals. Only estimates go through floating point.

/** @import { Funds } from "./types.js" */

/** @param {string | null | undefined} text */
export const decimal = (text) =>
  text?.replace(/^\d+/, (whole) => BigInt(whole).toLocaleString("en-US")) ?? "–";

/** @param {Pick<Funds, "amount" | "asset">} funds */
export const funds = ({ amount, asset }) => `${decimal(amount)} ${asset}`;

/** @param {number} value */
export function estimate(value) {
  const digits = value >= 100 ? { maximumFractionDigits: 2 } : { maximumSignificantDigits: 5 };
  return value.toLocaleString("en-US", digits);
}

/**
 * @param {Funds[] | undefined} list
 * @param {string} asset
 */
export const amountOf = (list, asset) =>
  list && (list.find((funds) => funds.asset === asset)?.amount ?? "0");

/** @param {string} market */
export function assetsOf(market) {
  const [base = "", quote = ""] = market.split("/");
  return { base, quote };
}

/** @param {string | number} time */
export function clock(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  return date.toLocaleString("en-GB", {
    dateStyle: isToday ? undefined : "medium",
    timeStyle: "medium",
  });
}

/** @param {string} text */
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @param {string} text */
export const sentence = (text) => capital(text).replace(/\.?$/, ".");

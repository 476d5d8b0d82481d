// Amounts stay the wallet's exact decimals. Only estimates go through floating point.

/** @import { Funds } from "./types.js" */

/** Each mark sets thousands apart in some countries, and decimals in others. */
const TWO_READINGS = /^\+?([1-9]\d{0,2})[.,](\d{3})$/;

/**
 * Reads a typed number into plain digits, which are then both shown and sent. Thousands may be set
 * apart as in the wallet, but not where that has another reading, as in 1,500, 1.500 or 0 010.
 * @param {string} text
 */
export function readNumber(text) {
  if (TWO_READINGS.test(text)) return undefined;
  // Some phones' keyboards have only a decimal comma.
  if (/^(0?,\d+|\d+,(\d{1,2}|\d{4,}))$/.test(text)) return text.replace(",", ".");
  const isRegular = /^\+?(\d*|[1-9]\d{0,2}([,_' \u00a0\u202f]\d{3})+)(\.[\d_]*)?$/.test(text);
  const isClear = /\d/.test(text) && !/^[^,.]*,[^,.]*$/.test(text);
  return isRegular && isClear ? text.replace(/[^\d.]/g, "") : undefined;
}

/** Why `readNumber` has refused it. @param {string} text */
export function numberFlaw(text) {
  const [, whole, rest] = TWO_READINGS.exec(text) ?? [];
  return whole
    ? `has two readings; type ${whole}${rest} for the large number, or ${whole}.${rest}0 for the small one`
    : "must be a number such as 1250 or 0.75, with a point for decimals";
}

/** @param {string} text */
export const readAmount = (text) => (text.toLowerCase() === "all" ? "all" : readNumber(text));

/** @param {string | null | undefined} text */
export const decimal = (text) =>
  text?.replace(/^\d+/, (whole) => BigInt(whole).toLocaleString("en-US")) ?? "–";

/**
 * A price that the wallet has worked out from two amounts can have many digits.
 * @param {string | null | undefined} text
 */
export const shortPrice = (text) =>
  text && text.replace(/^[0.]*|\./g, "").length > 12
    ? `≈${Number(text).toLocaleString("en-US", { maximumSignificantDigits: 8 })}`
    : decimal(text);

/** @param {Pick<Funds, "amount" | "asset">} funds */
export const funds = ({ amount, asset }) => `${decimal(amount)} ${asset}`;

/** @param {number} value */
export function estimate(value) {
  const digits = value >= 100 ? { maximumFractionDigits: 2 } : { maximumSignificantDigits: 5 };
  return value.toLocaleString("en-US", digits);
}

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

// What has become of the owner's calls. The tab remembers it, so that a reload hides no outcome.

import { account, changed } from "./state.js";

/**
 * @typedef {object} Outcome
 * @property {"good" | "warn" | "bad"} tone
 * @property {string} title
 * @property {string[]} lines
 * @property {string} [text] Something to copy, such as an invoice.
 * @property {{ id: string, madeAt: number }} [invoice] Which invoice that is.
 */

const KEPT_MAX = 4;
const GOOD_NEWS_MS = 12_000;

/** @type {Map<string, Outcome>} */
export const outcomes = new Map();
let storageKey = "";

function save() {
  if (storageKey) sessionStorage.setItem(storageKey, JSON.stringify([...outcomes]));
  changed();
}

/**
 * @param {string} key
 * @param {Outcome} outcome
 */
export function tell(key, outcome) {
  outcomes.set(key, outcome);
  // The page has an invoice nowhere else, so only its owner dismisses it.
  const passing = [...outcomes].filter(([, { text }]) => !text);
  for (const [old] of passing.slice(0, -KEPT_MAX)) outcomes.delete(old);
  if (outcome.tone === "good" && !outcome.text) setTimeout(() => dismiss(key), GOOD_NEWS_MS);
  save();
}

/** @param {string} key */
export function dismiss(key) {
  outcomes.delete(key);
  save();
}

void account.then((account) => {
  storageKey = `outcomes ${account}`;
  for (const [key, outcome] of JSON.parse(sessionStorage.getItem(storageKey) ?? "[]"))
    tell(key, outcome);
});

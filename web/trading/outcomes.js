// What has become of the owner's calls. The tab remembers it, so that a reload hides no outcome.

import { seal, storageName, unseal } from "./sealed.js";
import { changed, state } from "./state.js";

/**
 * @typedef {object} Outcome
 * @property {"good" | "warn" | "bad"} tone
 * @property {string} title
 * @property {string[]} lines
 * @property {boolean} [isLasting] Later ones do not push it out.
 * @property {string} [text] Something to copy, such as an invoice.
 * @property {{ id: string, madeAt: number }} [invoice] Which invoice that is.
 */

const KEPT_MAX = 4;
const GOOD_NEWS_MS = 12_000;

/** @type {Map<string, Outcome>} */
export const outcomes = new Map();
let storageKey = "";

let saves = 0;

function save() {
  const nth = ++saves;
  if (storageKey) {
    void seal([...outcomes]).then(
      (sealed) => nth === saves && sessionStorage.setItem(storageKey, sealed),
    );
  }
  changed();
}

/**
 * @param {string} key
 * @param {Outcome} outcome
 */
export function tell(key, outcome) {
  outcomes.set(key, outcome);
  // The page has an invoice nowhere else, so only its owner dismisses it.
  const passing = [...outcomes].filter(([, { text, isLasting }]) => !text && !isLasting);
  for (const [old] of passing.slice(0, -KEPT_MAX)) outcomes.delete(old);
  if (outcome.tone === "good" && !outcome.text) setTimeout(() => dismiss(key), GOOD_NEWS_MS);
  save();
}

/** @param {string} key */
export function dismiss(key) {
  outcomes.delete(key);
  save();
}

/** Resolves once those from before a reload are back. */
export const remembered = storageName.then(async (name) => {
  const sealed = sessionStorage.getItem(`outcomes ${name}`);
  // Release 0.7.0 kept them in the clear.
  const earlier = `outcomes ${state.wallet?.account}`;
  const kept = sealed ? await unseal(sealed) : JSON.parse(sessionStorage.getItem(earlier) ?? "[]");
  sessionStorage.removeItem(earlier);
  for (const [key, outcome] of new Map([...kept, ...outcomes])) tell(key, outcome);
  storageKey = `outcomes ${name}`;
  save();
});

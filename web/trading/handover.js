// Brings a call's outcome to the tab that sent it, as any tab may finish the call.

import { tell } from "./outcomes.js";

/** @import { Outcome } from "./outcomes.js" */
/** @import { Saved } from "./types.js" */

/** In this tab's storage, with the call. */
const SENT = "sent ";
/** In the storage of all tabs. */
const LEFT = "outcome ";
/** A tab that is reloading is back long before this. One that was closed never is. */
const LEFT_FOR_MS = 600_000;

/**
 * @param {string} key The one under which the call is saved.
 * @param {Saved} open
 */
export const markSent = (key, open) => sessionStorage.setItem(SENT + key, JSON.stringify(open));

/** @param {string} key */
export const unmarkSent = (key) => sessionStorage.removeItem(SENT + key);

/**
 * Call it before the call is forgotten.
 * @param {string} key
 * @param {Outcome} outcome
 */
export function leaveForSender(key, outcome) {
  if (sessionStorage.getItem(SENT + key)) return;
  localStorage.setItem(LEFT + key, JSON.stringify({ outcome, until: Date.now() + LEFT_FOR_MS }));
}

/**
 * A call that simply vanished would look like one that was not made.
 * @param {string} key
 * @param {Saved} ended
 */
export function tellEnd(key, { id, title }) {
  const line = "Another tab has dealt with this. Look there, or at your orders and history.";
  const left = JSON.parse(localStorage.getItem(LEFT + key) ?? "null");
  tell(id, left?.outcome ?? { tone: "warn", title, lines: [line] });
}

/**
 * Tells of this tab's calls that other tabs have finished.
 * @param {string} prefix How the keys of this wallet's calls start.
 */
export function collect(prefix) {
  for (const mark of Object.keys(sessionStorage).filter((it) => it.startsWith(SENT + prefix))) {
    const key = mark.slice(SENT.length);
    if (localStorage.getItem(key)) continue;
    tellEnd(key, JSON.parse(sessionStorage.getItem(mark) ?? "{}"));
    unmarkSent(key);
    localStorage.removeItem(LEFT + key);
  }
  for (const key of Object.keys(localStorage).filter((it) => it.startsWith(LEFT))) {
    const { until = 0 } = JSON.parse(localStorage.getItem(key) ?? "{}");
    if (until < Date.now()) localStorage.removeItem(key);
  }
}

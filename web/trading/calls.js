// Sends each call that moves money so that it takes effect once.
//
// A call is saved with its request id before it is sent, and stays saved until its outcome is known.
// Every repeat has that id, also after a reload or from another tab.

import { Problem, causeOf, post } from "./api.js";
import { sentence } from "./format.js";
import { readAll, sleep } from "./live.js";
import { tell } from "./outcomes.js";
import { describe } from "./results.js";
import { changed, onChange, state } from "./state.js";

/** @import { Answer, Call, Saved } from "./types.js" */
/** @typedef {Saved & { key: string, doubt?: string, isRunning?: boolean }} Open */

/** A repeat sends a call that had never arrived. Later than this, its owner may no longer want that. */
const REPEAT_FOR_MS = 30_000;
const REPEAT_EVERY_MS = 1000;

/** The calls whose outcome is not known. @type {Set<Open>} */
export const openCalls = new Set();

/** Another wallet may be served at this address later, and must not be sent this one's calls. */
const prefix = () => `call ${state.balance?.account} `;

/** @param {string} source */
export const maySend = (source) =>
  state.link === "live" &&
  resumed === prefix() &&
  ![...openCalls].some((open) => open.source === source);

/**
 * Returns whether it is on its way.
 * @param {string} source
 * @param {string} title
 * @param {Call} call
 */
export function send(source, title, call) {
  if (!maySend(source)) return false;
  const id = `page-${crypto.randomUUID()}`;
  const saved = { id, source, title, call, repeatUntil: Date.now() + REPEAT_FOR_MS };
  const key = prefix() + id;
  try {
    localStorage.setItem(key, JSON.stringify(saved));
  } catch {
    tell(id, {
      tone: "bad",
      title,
      lines: ["It was not sent, as the browser could not save it first."],
    });
    return false;
  }
  void pursue({ ...saved, key });
  return true;
}

/** @param {Open} open */
export async function pursue(open) {
  if (open.isRunning) return;
  open.isRunning = true;
  openCalls.add(open);
  changed();
  do {
    await attempt(open);
    changed();
    await sleep(REPEAT_EVERY_MS);
  } while (openCalls.has(open) && Date.now() < open.repeatUntil);
  open.isRunning = false;
  changed();
}

/** @param {Open} open */
async function attempt(open) {
  const { id, title, call } = open;
  try {
    const done = await post(call.path, { ...call.body, request_id: id });
    tell(id, { title, ...describe(/** @type {Answer} */ ({ path: call.path, done })) });
  } catch (error) {
    // Most failures speak of this attempt alone, so they cannot lift an earlier doubt.
    const isCertain =
      error instanceof Problem &&
      (open.doubt ? [400, 409].includes(error.status) : error.status !== 504);
    if (!isCertain) {
      open.doubt = causeOf(error);
      return;
    }
    tell(id, {
      tone: "bad",
      title,
      lines: [`Not done: ${error.message}`, ...error.warnings].map(sentence),
    });
  }
  forget(open);
  readAll();
}

/** @param {Open} open */
export function forget(open) {
  localStorage.removeItem(open.key);
  openCalls.delete(open);
  changed();
}

let resumed = "";
onChange(() => {
  if (!state.balance || resumed === prefix()) return;
  resumed = prefix();
  openCalls.clear();
  for (const [key, text] of Object.entries(localStorage)) {
    if (!key.startsWith(resumed)) continue;
    /** @type {Open} */
    const open = {
      ...JSON.parse(text),
      key,
      doubt: "the page was closed before the wallet answered",
    };
    openCalls.add(open);
    if (Date.now() < open.repeatUntil) void pursue(open);
  }
});

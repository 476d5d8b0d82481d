// Sends each call that moves money so that it takes effect once.
//
// A call is saved with its request id before it is sent, and stays saved until its outcome is known.
// Every repeat has that id. All tabs follow the saved calls, and a lock lets one at a time send each.

import { Problem, causeOf, get, isNews, logTime, post } from "./api.js";
import {
  discard,
  end,
  followRecords,
  hasRead,
  isUnreadable,
  isUnstored,
  needsSync,
  openCalls,
  save,
  sync,
} from "./durable.js";
import { sentence } from "./format.js";
import { awaitEnd, collect, endedElsewhere, ignoreEnd } from "./handover.js";
import { readAll, sleep } from "./live.js";
import { dismiss, tell } from "./outcomes.js";
import { adviceOn, describe } from "./results.js";
import { changed, state, waitingWithdrawal } from "./state.js";

/** @import { Answer, Call, Saved } from "./types.js" */

/** A repeat sends a call that had never arrived. Later than this, its owner may no longer want that. */
const REPEAT_FOR_MS = 30_000;
const REPEAT_EVERY_MS = 1000;
const ASK_EVERY_MS = 3000;

/** The ids of the calls that this tab is sending, or waits for another tab to send. @type {Set<string>} */
export const running = new Set();
/** The sources whose new call waits for its lock, and so is not saved yet. @type {Set<string>} */
const starting = new Set();

/** @param {string} id */
const openCall = (id) => openCalls().find((open) => open.id === id);

/**
 * Another tab may have ended the call since this one last read it.
 * @param {string} id
 */
async function stillOpen(id) {
  const isRead = await sync();
  const open = openCall(id);
  return isRead || isUnstored(id) || open?.call.path === "/cancel" ? open : undefined;
}

/**
 * Of all calls, only a cancel is safe while the saved ones are not known.
 * @param {string} source
 */
export const maySend = (source) =>
  state.link === "live" &&
  (hasRead() || (isUnreadable() && source.startsWith("cancel "))) &&
  !starting.has(source) &&
  !openCalls().some((open) => open.source === source);

/**
 * @param {string} title
 * @param {string} cause
 */
export const refuse = (title, cause) =>
  tell("unsent", { tone: "bad", title, lines: [sentence(`not sent: ${cause}`)] });

/** A UUID of version 7. It has its date, so the wallet never takes a forgotten id for a new one. */
function newRequestId() {
  const time = logTime().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

/**
 * Returns whether it is on its way.
 * @param {string} source
 * @param {string} title
 * @param {Call} call
 */
export function send(source, title, call) {
  if (state.link !== "live") refuse(title, "the page is not connected to the wallet");
  if (!maySend(source)) return false;
  const id = newRequestId();
  // A later break may have lost a cancel, so only the owner may ask for a resume again.
  const repeatUntil = Date.now() + (call.path === "/orders/resume" ? 0 : REPEAT_FOR_MS);
  const open = { id, source, title, call, repeatUntil };
  dismiss("unsent");
  starting.add(source);
  // It is saved under the lock, or another tab could make the first attempt.
  void withLock(id, async () => {
    const saving = save(open);
    starting.delete(source);
    // A cancel must go out even if the browser's storage is full.
    if (!(await saving) && call.path !== "/cancel") {
      discard(id);
      return refuse(title, "the browser could not save it first");
    }
    awaitEnd(id);
    await attempt(open, true);
    await sleep(REPEAT_EVERY_MS);
    await persist(id);
  });
  return true;
}

/** @param {string} id */
export const repeat = (id) =>
  withLock(id, async () => {
    const open = await stillOpen(id);
    if (open) await attempt(open, false);
  });

/**
 * @param {string} id
 * @param {() => Promise<void>} work
 */
async function withLock(id, work) {
  if (running.has(id)) return;
  running.add(id);
  changed();
  try {
    await navigator.locks.request(id, work);
  } finally {
    running.delete(id);
    changed();
  }
}

/** @param {string} id */
async function persist(id) {
  // A tab that has the new token may be waiting.
  for (let open; state.link !== "locked" && (open = await stillOpen(id));) {
    if (Date.now() >= open.repeatUntil) {
      const doubt = "the page was closed before the wallet answered";
      return void (open.doubt ?? (await save({ ...open, doubt })));
    }
    await attempt(open, false);
    await sleep(REPEAT_EVERY_MS);
  }
}

/** @param {Saved} open */
const update = async (open) => void ((await stillOpen(open.id)) && (await save(open)));

/**
 * The end is stored before it is shown. An owner who has read "Not done" may enter the action again,
 * and a killed browser must not bring the first one back.
 * @param {string} id
 * @param {import("./outcomes.js").Outcome} outcome
 */
async function finish(id, outcome) {
  awaitEnd(id);
  await end(id, outcome);
  tell(id, outcome);
  ignoreEnd(id);
  readAll();
  // The other tabs still have it as open, so they must not get its lock.
  while (isUnstored(id)) await sleep(REPEAT_EVERY_MS);
}

/**
 * @param {Saved} open
 * @param {boolean} isFirst
 */
async function attempt(open, isFirst) {
  const { id, title, call } = open;
  /** @type {Omit<import("./outcomes.js").Outcome, "title">} */
  let outcome;
  try {
    const done = await post(call.path, { ...call.body, request_id: id }, isFirst);
    const answer = /** @type {Answer} */ ({ path: call.path, done });
    // A repeat gets the first answer, and the order may have traded since.
    if (answer.path === "/orders" && answer.done.repeated) {
      const latest = await get("/orders", { request_id: id }).catch(() => undefined);
      Object.assign(answer.done, latest?.orders[0]);
    }
    outcome = describe(answer);
  } catch (error) {
    // Most failures speak of this attempt alone, so they cannot lift an earlier doubt.
    const isCertain =
      error instanceof Problem &&
      (isFirst
        ? error.status !== 504
        : [400, 409].includes(error.status) && error.code !== "watch_only");
    if (error instanceof DOMException && error.name === "TimeoutError" && waitingWithdrawal(id)) {
      // The wallet has the call, so there is no doubt, and a repeat only waits for its outcome.
      return update({ ...open, repeatUntil: Date.now() + REPEAT_FOR_MS, doubt: undefined });
    }
    if (!isCertain) {
      // What follows the cause is advice to try again, which is safe only with Repeat.
      return update({ ...open, doubt: causeOf(error).split(/[;\n]/)[0] });
    }
    const advice = adviceOn(error.code, call);
    const lines = [`Not done: ${error.message}`, ...error.warnings.filter(isNews)].map(sentence);
    outcome = { tone: "bad", lines: advice ? lines.toSpliced(1, 0, advice) : lines };
  }
  await finish(id, { title, ...outcome });
}

/**
 * Whether a repeat would start nothing, as the wallet has the call's outcome.
 * @param {Saved} open
 */
async function hasOutcome({ id, call }) {
  if (call.path === "/orders") {
    const { orders, up_to_date } = await get("/orders", { request_id: id });
    return up_to_date && orders.length > 0;
  }
  if (call.path === "/orders/resume") return false;
  if (call.path !== "/cancel") return (await get("/outcome", { request_id: id })).known;
  const { orders, up_to_date } = await get("/orders", { quotes: true });
  // A late cancel of all could end orders that have been placed since.
  return up_to_date && !!call.body.id && orders.every((order) => order.id !== call.body.id);
}

/** Ends the doubt about each call that is too old to be repeated blindly. */
async function awaitOutcomes() {
  for (;;) {
    await sleep(ASK_EVERY_MS);
    for (const open of openCalls()) {
      if (state.link !== "live" || !open.doubt || running.has(open.id)) continue;
      if (await hasOutcome(open).catch(() => false)) await repeat(open.id);
    }
  }
}

/** @param {string} id */
export async function forget(id) {
  const open = openCall(id);
  ignoreEnd(id);
  if (open) await end(id, endedElsewhere(open.title));
}

function resume() {
  for (const { id, doubt, repeatUntil } of openCalls()) {
    // If no doubt is saved, its first attempt may still be under way in another tab.
    if (!doubt || Date.now() < repeatUntil) void withLock(id, () => persist(id));
  }
  if (hasRead()) collect();
  changed();
}

void followRecords(resume).then(() => {
  // A sync may have failed, or a tab may have died before it told the others.
  setInterval(() => needsSync() && sync(), ASK_EVERY_MS);
  return awaitOutcomes();
});

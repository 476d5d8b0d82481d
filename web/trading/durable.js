// The one record of each call, which all tabs share. It is on the disk before the call is sent.
//
// A call's end has a key of its own, so no late write of another tab can open the call again.

import { seal, storageName, unseal } from "./sealed.js";
import { state } from "./state.js";

/** @import { Ended, Saved } from "./types.js" */

const STORE = "calls";
const END = " end";
/** A tab that is reloading is back long before this. One that was closed never is. */
const END_KEPT_FOR_MS = 600_000;

/** The records as they were last read, by their keys. @type {Map<string, Saved | Ended>} */
let stored = new Map();
/** What this tab has yet to store. `null` deletes. @type {Map<string, Saved | Ended | null>} */
const unstored = new Map();
let prefix = "";
/** @type {IDBDatabase | undefined} */
let database;
let onSynced = () => {};
let wasRead = false;
let hasFailed = false;
const tabs = new BroadcastChannel("veil-calls");

/** @returns {Promise<IDBDatabase>} */
const openDatabase = () =>
  new Promise((resolve, reject) => {
    const opening = indexedDB.open("veil");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  });

/**
 * Makes all the changes or none, and returns the entries whose keys begin with `start`.
 * @param {[string, string | null][]} changes
 * @param {string} start
 * @returns {Promise<[string, any][]>}
 */
async function transact(changes, start) {
  database ??= await openDatabase();
  // A browser closes it after a failed write, and when it erases the site's storage.
  database.onclose = () => void (database = undefined);
  const mode = changes.length ? "readwrite" : "readonly";
  const transaction = database.transaction(STORE, mode, { durability: "strict" });
  const store = transaction.objectStore(STORE);
  for (const [key, value] of changes) void (value ? store.put(value, key) : store.delete(key));
  const range = IDBKeyRange.bound(start, `${start}\uffff`);
  const [keys, values] = [store.getAllKeys(range), store.getAll(range)];
  // It then ends without this tab, which would hold up all others if it froze.
  transaction.commit();
  await new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error);
  });
  return keys.result.map((key, nth) => [String(key), values.result[nth]]);
}

async function writeAndRead() {
  if (!wasRead) await adoptEarlier();
  const changes = [...unstored];
  /** @type {[string, string | null][]} */
  const sealed = [];
  for (const [key, record] of changes) sealed.push([key, record && (await seal(record))]);
  const entries = await transact(sealed, prefix);
  if (changes.length) tabs.postMessage(null);
  const read = new Map();
  for (const [key, text] of entries)
    read.set(key, (key.endsWith(END) && stored.get(key)) || (await unseal(text)));
  stored = read;
  wasRead = true;
  for (const [key, record] of changes) if (unstored.get(key) === record) unstored.delete(key);
  for (const [key, record] of stored) {
    if ("outcome" in record && record.at + END_KEPT_FOR_MS < Date.now())
      unstored.set(key, null).set(prefix + record.id, null);
  }
  return true;
}

let lastSync = Promise.resolve(true);

/** Stores this tab's changes and reads those of the others. Returns whether it could. */
export const sync = () =>
  (lastSync = lastSync
    .then(writeAndRead)
    .catch(() => false)
    .then((isDone) => {
      hasFailed = !isDone;
      return isDone;
    })
    .finally(onSynced));

/** @param {string} id */
export const endOf = (id) =>
  /** @type {Ended | undefined} */ (
    unstored.get(prefix + id + END) ?? stored.get(prefix + id + END)
  );

/**
 * The calls whose outcome is not known.
 * @returns {Saved[]}
 */
export const openCalls = () =>
  [...new Map([...stored, ...unstored]).values()]
    .flatMap((record) => (record && "call" in record && !endOf(record.id) ? [record] : []))
    .sort((one, other) => one.repeatUntil - other.repeatUntil);

/** @param {string} id */
export const isUnstored = (id) => unstored.has(prefix + id) || unstored.has(prefix + id + END);

/** Whether a later sync may have anything to do. */
export const needsSync = () => hasFailed || stored.size + unstored.size > 0;

/** Until then, a call that seems to have no record may still be open. */
export const hasRead = () => wasRead;

/** A browser that starts with a full disk cannot even open its database. */
export const isUnreadable = () => hasFailed && !wasRead;

/** @param {Saved} open */
export function save(open) {
  unstored.set(prefix + open.id, open);
  return sync();
}

/** For a call that was never sent. @param {string} id */
export const discard = (id) => void unstored.set(prefix + id, null);

/**
 * @param {string} id
 * @param {Ended["outcome"]} outcome
 */
export function end(id, outcome) {
  unstored.set(prefix + id, null).set(prefix + id + END, { id, outcome, at: Date.now() });
  return sync();
}

/** Release 0.7.0 saved its calls in the clear, twice, and with no chain. Their owner decides. */
async function adoptEarlier() {
  const start = `call ${state.wallet?.account} `;
  const doubt = "an earlier release of this page saved it, perhaps for another cluster";
  for (const [key, open] of await transact([], start))
    unstored.set(key, null).set(prefix + open.id, { ...open, repeatUntil: 0, doubt });
  for (const key of Object.keys(localStorage))
    if (key.includes(start)) localStorage.removeItem(key);
}

/**
 * Reads the records once the wallet is known.
 * @param {() => void} listener It is called after each sync.
 */
export async function followRecords(listener) {
  prefix = `${await storageName} `;
  onSynced = listener;
  tabs.onmessage = sync;
  await sync();
}

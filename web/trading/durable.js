// A copy of each open call that is on the disk before the call is sent.
//
// Tabs share their calls through `localStorage`, which a browser writes out only seconds later.

/** @import { Saved } from "./types.js" */

const STORE = "calls";

/** @type {Promise<IDBDatabase>} */
const database = new Promise((resolve, reject) => {
  const opening = indexedDB.open("veil");
  opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
  opening.onsuccess = () => resolve(opening.result);
  opening.onerror = () => reject(opening.error);
});

/**
 * A browser closes the database when it erases the site's storage.
 * @param {() => void} act
 */
export const onErased = (act) => database.then((open) => open.addEventListener("close", act));

/**
 * @template T
 * @param {(store: IDBObjectStore) => IDBRequest<T>} work
 * @returns {Promise<T>}
 */
async function transact(work) {
  const transaction = (await database).transaction(STORE, "readwrite", { durability: "strict" });
  const request = work(transaction.objectStore(STORE));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  });
}

/**
 * @param {string} key
 * @param {Saved} open
 */
export const keep = (key, open) => transact((store) => store.put(open, key));

/**
 * A copy that stays behind only brings a reminder back.
 * @param {string} key
 */
export const release = (key) => transact((store) => store.delete(key)).catch(() => {});

/**
 * @param {string} prefix
 * @returns {Promise<Saved[]>}
 */
export const kept = (prefix) =>
  transact((store) => store.getAll(IDBKeyRange.bound(prefix, `${prefix}\uffff`)));

// Gives one worker at a time the two files that hold the wallet's folder.

import { host } from "./host.js";
import { WALLET } from "./names.js";

/** @import { Store } from "./types.js" */

/** A worker that has ended may lose its lock a little before its files. */
const RELEASE_PATIENCE_MS = 5000;

const NAMES = ["wallet-0", "wallet-1"];

/** Whether the browser has removed them, which an open wallet does not notice. */
export async function areErased() {
  try {
    const folder = await navigator.storage.getDirectory();
    for (const name of NAMES) await folder.getFileHandle(name);
    return false;
  } catch (error) {
    return error instanceof DOMException && error.name === "NotFoundError";
  }
}

/** @param {string} name */
async function open(name) {
  const folder = await navigator.storage.getDirectory();
  const file = /** @type {FileSystemFileHandle & { createSyncAccessHandle(): Promise<Store> }} */ (
    await folder.getFileHandle(name, { create: true })
  );
  for (const deadline = performance.now() + RELEASE_PATIENCE_MS; ;) {
    try {
      return await file.createSyncAccessHandle();
    } catch (error) {
      if (performance.now() > deadline) throw error;
      await new Promise((wake) => setTimeout(wake, 20));
    }
  }
}

/**
 * Returns the function that gives them back, or nothing if another worker keeps them for that long.
 * @param {number} patienceMs
 */
export async function takeStores(patienceMs) {
  /** @type {(() => void) | undefined} */
  const unlock = await new Promise((resolve) =>
    navigator.locks
      .request(
        WALLET,
        { signal: AbortSignal.timeout(patienceMs) },
        () => new Promise((end) => resolve(() => end(undefined))),
      )
      .catch(() => resolve(undefined)),
  );
  if (!unlock) return undefined;
  host.stores = await Promise.all(NAMES.map(open));
  return () => {
    for (const store of host.stores.splice(0)) store.close();
    unlock();
  };
}

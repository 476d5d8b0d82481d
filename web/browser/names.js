// What the tabs of one site find each other by.

/** The lock of the worker that has the wallet's files, and the channel on which it takes calls. */
export const WALLET = "veil-wallet";

/** @param {string} tab */
export const repliesTo = (tab) => `${WALLET} ${tab}`;

/**
 * A worker whose wallet is open holds a lock whose name starts like this. Each has its own, because a
 * frozen tab that had waited for its end would keep that lock from the next worker.
 */
export const LIFE = `${WALLET} life `;

/** The name of that lock, while a wallet is open. */
export async function runningWallet() {
  const { held = [] } = await navigator.locks.query();
  return held.find(({ name, mode }) => name?.startsWith(LIFE) && mode === "exclusive")?.name;
}

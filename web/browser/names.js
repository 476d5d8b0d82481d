// What the tabs of one site find each other by.

/** The lock of the worker that has the wallet's files, and the channel on which it takes calls. */
export const WALLET = "veil-wallet";

/** @param {string} tab */
export const repliesTo = (tab) => `${WALLET} ${tab}`;

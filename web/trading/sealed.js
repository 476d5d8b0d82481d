// Encrypts what the page stores, so that a browser's profile shows no amount, payee or invoice.
//
// The key comes from the wallet, and belongs to one owner on one chain.

import { onChange, state } from "./state.js";

/** @import { Wallet } from "./types.js" */

const NONCE_BYTES = 12;

/** @param {ArrayBuffer | Uint8Array} bytes */
const toHex = (bytes) =>
  Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @param {string} hex */
const fromHex = (hex) => Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));

/** @type {Promise<Wallet>} */
const wallet = new Promise((resolve) => onChange(() => state.wallet && resolve(state.wallet)));
const secret = wallet.then(({ storage_key }) => fromHex(storage_key));
const key = secret.then((bytes) =>
  crypto.subtle.importKey("raw", bytes, "AES-GCM", false, ["encrypt", "decrypt"]),
);

/** Another wallet or chain may be served at this address later, so all that is stored has this name. */
export const storageName = secret
  .then((bytes) => crypto.subtle.digest("SHA-256", bytes))
  .then(toHex);

/** @param {unknown} value */
export async function seal(value) {
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const plain = new TextEncoder().encode(JSON.stringify(value));
  return toHex(iv) + toHex(await crypto.subtle.encrypt({ name: "AES-GCM", iv }, await key, plain));
}

/** @param {string} sealed */
export async function unseal(sealed) {
  const bytes = fromHex(sealed);
  const how = { name: "AES-GCM", iv: bytes.subarray(0, NONCE_BYTES) };
  const plain = await crypto.subtle.decrypt(how, await key, bytes.subarray(NONCE_BYTES));
  return JSON.parse(new TextDecoder().decode(plain));
}

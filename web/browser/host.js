// What the module imports. `crates/browser/src/host.rs` explains each function.

/** @import { Reply, Store } from "./types.js" */

const UNSENT_BYTES_MAX = 128 << 10;

/** The worker fills this in. */
export const host = {
  /** @type {Store[]} */
  stores: [],
  /** @type {(socket: number, bytes?: Uint8Array) => void} */
  deliver() {},
  /** @type {(reply: Reply) => void} */
  reply() {},
};

/** @param {string} text */
export const log = (text) => console.error(text);
export const unixMs = () => Date.now();

/** The two clocks tick apart by less than this, even in a browser that blurs them. */
const SLEEP_MIN_MS = 250;
let timeOfDayLead = Date.now() - performance.now();
let sleptMs = 0;

/**
 * `performance.now()` stands still while most machines sleep, and the time of day does not. A step of
 * that only makes the calls that wait lapse early.
 */
export function steadyMs() {
  const [timeOfDay, steady] = [Date.now(), performance.now()];
  const gain = timeOfDay - steady - timeOfDayLead;
  if (Math.abs(gain) > SLEEP_MIN_MS) {
    timeOfDayLead += gain;
    sleptMs += Math.max(gain, 0);
  }
  return steady + sleptMs;
}

/**
 * The names of the wallet's files mean nothing to someone who cannot see them.
 * @param {string} text
 */
const withoutPaths = (text) => text.replace(/\/[\w.-]+: (?=the browser's storage)/g, "");

/** @type {(id: number, status: number, text: string, time?: string) => void} */
export const answer = (id, status, text, time) =>
  host.reply({ id, status, text: withoutPaths(text), time });
/** @type {(id: number, text: string) => void} */
export const tell = (id, text) => host.reply({ id, text: withoutPaths(text) });

/** @type {Map<number, WebSocket>} */
export const sockets = new Map();

/** @type {(number: number, address: string) => void} */
export function openSocket(number, address) {
  try {
    const socket = new WebSocket(`${location.protocol === "https:" ? "wss" : "ws"}://${address}/`);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => host.deliver(number, new Uint8Array());
    socket.onmessage = ({ data }) => host.deliver(number, new Uint8Array(data));
    socket.onclose = () => host.deliver(number);
    sockets.set(number, socket);
  } catch {
    setTimeout(() => host.deliver(number));
  }
}

/** @type {(number: number, bytes: Uint8Array) => boolean} */
export function send(number, bytes) {
  const socket = sockets.get(number);
  if (socket && socket.bufferedAmount > UNSENT_BYTES_MAX) return false;
  if (socket?.readyState === WebSocket.OPEN) socket.send(bytes);
  return true;
}

/** @param {number} number */
export function closeSocket(number) {
  const socket = sockets.get(number);
  if (!socket) return;
  socket.onopen = socket.onmessage = socket.onclose = null;
  socket.close();
  sockets.delete(number);
}

/**
 * The module takes a failure as text.
 * @template T
 * @param {number} number
 * @param {(store: Store) => T} work
 */
function onStore(number, work) {
  try {
    return work(/** @type {Store} */ (host.stores[number]));
  } catch (error) {
    const isFull = error instanceof DOMException && error.name === "QuotaExceededError";
    throw isFull ? "the browser's storage is full" : `the browser's storage fails: ${error}`;
  }
}

/** @type {(number: number) => Uint8Array} */
export const readStore = (number) =>
  onStore(number, (store) => {
    const bytes = new Uint8Array(store.getSize());
    if (store.read(bytes, { at: 0 }) !== bytes.length) throw "a read was cut short";
    return bytes;
  });

/** @type {(number: number, bytes: Uint8Array, at: number) => void} */
export const writeStore = (number, bytes, at) =>
  onStore(number, (store) => {
    // Firefox says in this way that it is full.
    if (store.write(bytes, { at }) !== bytes.length)
      throw new DOMException("", "QuotaExceededError");
  });

/** @type {(number: number, size: number) => void} */
export const truncateStore = (number, size) => onStore(number, (store) => store.truncate(size));

/** @type {(number: number) => void} */
export const flushStore = (number) => onStore(number, (store) => store.flush());

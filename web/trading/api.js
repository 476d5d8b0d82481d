// The wallet's API.

import { state } from "./state.js";

/** @import { Body, Carrier, Done, Failure, GetPath, Message, PostPath, Query, Report } from "./types.js" */

/** The wallet ends an order's call sooner. A call that moves funds is simply repeated. */
const PATIENCE_MS = 30_000;

/** @type {Carrier} */
let carrier;

/** @param {Carrier} chosen */
export const useCarrier = (chosen) => void (carrier = chosen);

/** @type {Carrier["inTurn"]} */
export const inTurn = (part, read) => carrier.inTurn(part, read);

/** The wallet has answered, and not with a result. */
export class Problem extends Error {
  /**
   * @param {number} status
   * @param {Failure} failure
   */
  constructor(status, failure) {
    // The page already shows what such a command would.
    super(
      failure.error.message
        .replace(/; see `veil wallet (balance|orders)[^`]*`$/, "")
        .replace("`veil wallet book` shows", "the order form shows"),
    );
    this.status = status;
    this.code = failure.error.code;
    this.warnings = failure.error.warnings;
  }
}

/** @param {unknown} error */
export function causeOf(error) {
  if (error instanceof DOMException && error.name === "TimeoutError" && state.link === "live")
    return "the wallet has not finished yet, and may be waiting for the network";
  if (!(error instanceof Problem)) return "no answer came from the wallet";
  return error.status === 401 ? "the wallet has started anew, with another address" : error.message;
}

/**
 * The alerts say these for just as long as they are true. The wallet's advice for an interrupted
 * command is to run it again, which on this page would do it twice.
 */
const ALERTED = /is out of reach$|^the operator did not answer|^an earlier `.*` was interrupted/;

/** @param {string} notice A notice or a warning of the wallet. */
export const isNews = (notice) => !ALERTED.test(notice);

/** @param {Record<string, unknown> | undefined} query */
function search(query = {}) {
  const pairs = Object.entries(query).map(([name, value]) => [name, String(value)]);
  return pairs.length ? `?${new URLSearchParams(pairs)}` : "";
}

let logAheadMs = 0;

/** The Unix time by the sequencers' clock, as the wallet's answers have shown it. */
export const logTime = () => Date.now() + logAheadMs;

/**
 * @param {string} target
 * @param {string} [body]
 * @param {Record<string, string>} [headers]
 */
async function request(target, body, headers = {}) {
  if (state.wallet) {
    headers["Veil-Account"] = state.wallet.account;
    headers["Veil-Chain"] = state.wallet.chain;
  }
  const options = { headers, body, signal: AbortSignal.timeout(PATIENCE_MS) };
  const { status, text, time } = await carrier.request(target, options);
  if (time) logAheadMs = Number(time) - Date.now();
  const answer = JSON.parse(text);
  if (status !== 200) throw new Problem(status, answer);
  return answer;
}

/**
 * @template {GetPath} Path
 * @param {Path} path
 * @param {Query<Path>} [query]
 * @returns {Promise<Report<Path>>}
 */
export const get = (path, query) => request(path + search(query));

/**
 * @template {PostPath} Path
 * @param {Path} path
 * @param {Body<Path>} body
 * @param {boolean} [isFirst] Whether its request id has never been sent.
 * @returns {Promise<Done<Path>>}
 */
export const post = (path, body, isFirst = false) =>
  request(path, JSON.stringify(body), { "Veil-First-Attempt": String(isFirst) });

/**
 * @param {Query<"/feed">} query
 * @param {(message: Message) => void} hear
 * @param {() => void} onEnd
 */
export const openFeed = (query, hear, onEnd) =>
  carrier.openFeed(`/feed${search(query)}`, (text) => hear(JSON.parse(text)), onEnd);

// The wallet's API, and the token that opens it.

import { state } from "./state.js";

/** @import { Body, Done, Failure, GetPath, PostPath, Query, Report } from "./types.js" */

/** The wallet ends an order's call sooner. A call that moves funds is simply repeated. */
const PATIENCE_MS = 30_000;

// A cookie would go to every port of this machine, and with other sites' requests. The token comes
// in the address's fragment, which no request carries, and stays with this tab.
function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!given) return false;
  sessionStorage.setItem("token", given);
  history.replaceState(null, "", location.pathname);
  return true;
}
takeToken();
addEventListener("hashchange", () => takeToken() && location.reload());
const token = sessionStorage.getItem("token") ?? "none";
const hexToken = token.replace(/./g, (character) => character.charCodeAt(0).toString(16));

/** The wallet has answered, and not with a result. */
export class Problem extends Error {
  /**
   * @param {number} status
   * @param {Failure} failure
   */
  constructor(status, failure) {
    // The page already shows what such a command would.
    super(failure.error.message.replace(/; see `veil wallet (balance|orders)[^`]*`$/, ""));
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
 * @param {RequestInit} options
 */
async function request(target, options) {
  // The browser keeps its connections, and the end of a bot's feed would otherwise shut them out.
  const headers = new Headers({ Authorization: `Bearer ${token}`, "Veil-Session": "none" });
  if (state.wallet) headers.set("Veil-Account", state.wallet.account);
  new Headers(options.headers).forEach((value, name) => headers.set(name, value));
  const response = await fetch(target, {
    signal: AbortSignal.timeout(PATIENCE_MS),
    ...options,
    headers,
  });
  const told = response.headers.get("Veil-Time");
  if (told) logAheadMs = Number(told) - Date.now();
  const answer = await response.json();
  if (!response.ok) throw new Problem(response.status, answer);
  return answer;
}

/**
 * @template {GetPath} Path
 * @param {Path} path
 * @param {Query<Path>} [query]
 * @returns {Promise<Report<Path>>}
 */
export const get = (path, query) => request(path + search(query), {});

/**
 * @template {PostPath} Path
 * @param {Path} path
 * @param {Body<Path>} body
 * @param {boolean} [isFirst] Whether its request id has never been sent.
 * @returns {Promise<Done<Path>>}
 */
export const post = (path, body, isFirst = false) =>
  request(path, {
    method: "POST",
    body: JSON.stringify(body),
    headers: { "Veil-First-Attempt": String(isFirst) },
  });

/**
 * A browser can add no header to a WebSocket but its list of protocols, which cannot have every character.
 * @param {Query<"/feed">} query
 */
export const openFeed = (query) =>
  new WebSocket(`ws://${location.host}/feed${search(query)}`, ["bearer-hex", hexToken]);

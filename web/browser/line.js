// A tab's line to the worker that runs the wallet, which is its own or another tab's.

import { WALLET, repliesTo } from "./names.js";

/** @import { Carrier, Feed } from "../trading/types.js" */
/** @import { Opening, Reply, Trading } from "./types.js" */

/** @implements {Carrier} */
export class Line {
  #tab = crypto.randomUUID();
  #lastId = 0;
  /** @type {Map<number, (reply: Reply) => void>} */
  #listeners = new Map();
  #out;
  #in;
  /** It gives the cause, if this tab's worker stops by itself. @type {Promise<string>} */
  stopped;

  /** @param {"own" | "other"} whose */
  constructor(whose) {
    const url = new URL("worker.js", import.meta.url);
    const worker = whose === "own" ? new Worker(url, { type: "module" }) : undefined;
    this.#out = worker ?? new BroadcastChannel(WALLET);
    this.#in = worker ?? new BroadcastChannel(repliesTo(this.#tab));
    this.#in.onmessage = (/** @type {MessageEvent<Reply>} */ { data }) =>
      this.#listeners.get(data.id)?.(data);
    this.stopped = new Promise((resolve) =>
      worker?.addEventListener("error", ({ message }) => {
        this.close();
        resolve(message ?? "a file of this page could not be loaded");
      }),
    );
  }

  get isOwn() {
    return this.#out instanceof Worker;
  }

  /** To the wallet, the end of its worker is a kill. */
  close() {
    for (const end of [this.#out, this.#in]) {
      if (end instanceof Worker) end.terminate();
      else end.close();
    }
  }

  /**
   * @param {Opening | Trading} question
   * @param {{ hear?: (text: string) => void, signal?: AbortSignal }} options
   * @returns {Promise<Reply>}
   */
  #ask(question, { hear, signal }) {
    const id = ++this.#lastId;
    this.#out.postMessage({ ...question, tab: this.#tab, id });
    return new Promise((resolve, reject) => {
      signal?.addEventListener("abort", () => reject(signal.reason));
      this.#listeners.set(id, (reply) => (reply.status ? resolve(reply) : hear?.(reply.text)));
    }).finally(() => this.#listeners.delete(id));
  }

  /**
   * Asks this tab's own worker, and throws its refusal.
   * @param {Opening} question
   * @param {(notice: string) => void} [hear]
   */
  async ask(question, hear) {
    const stopped = this.stopped.then((cause) => Promise.reject(new Error(cause)));
    const reply = await Promise.race([this.#ask(question, { hear }), stopped]);
    const answer = JSON.parse(reply.text);
    if (reply.status !== 200) throw new Error(answer.error.message);
    return reply.file ?? answer;
  }

  /** @type {Carrier["request"]} */
  async request(target, { headers, body, signal }) {
    const call = { sentAt: Date.now(), target, headers: Object.entries(headers).flat(), body };
    const { status = 0, text, time } = await this.#ask({ verb: "call", ...call }, { signal });
    return { status, text, time };
  }

  /** A line has no limit of connections, and a frozen tab would keep its turn. @type {Carrier["inTurn"]} */
  inTurn(_, read) {
    return read();
  }

  /** @type {Carrier["openFeed"]} */
  openFeed(target, hear, onEnd) {
    /** @type {Feed} */
    const feed = {
      isOpen: true,
      close: () => {
        feed.isOpen = false;
        void this.#ask({ verb: "closeFeed", feed: id }, {});
      },
    };
    const options = { hear: (/** @type {string} */ text) => feed.isOpen && hear(text) };
    void this.#ask({ verb: "openFeed", target }, options).then(() => {
      feed.isOpen = false;
      onEnd();
    });
    const id = this.#lastId;
    return feed;
  }
}

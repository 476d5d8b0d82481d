// Runs the wallet's module. Once the wallet is open, it also takes the calls of the site's other tabs.

import { closeSocket, host, sockets } from "./host.js";
import { LIFE, WALLET, repliesTo } from "./names.js";
import { takeStores } from "./stores.js";
import { tar } from "./tar.js";
import load, * as wallet from "./veil_browser.js";

/** @import { Finding, Question, Reply } from "./types.js" */

/** The module asks for a turn each second, so after a longer gap the browser was frozen. */
const FROZEN_AFTER_MS = 2000;
/** Another tab's look at the files is over by then. */
const LOOK_PATIENCE_MS = 300;
const OPENING_PATIENCE_MS = 5000;
/** A tab that has asked nothing for this many messages is frozen or gone, and loses its feed. */
const UNREAD_MESSAGES_MAX = 2000;

/** The questions that are not answered yet, by the module's ids. @type {Map<number, Question>} */
const asked = new Map();
/** How much each tab with a feed has been told since its last question. @type {Map<string, number>} */
const unread = new Map();
const others = new BroadcastChannel(WALLET);
let ownTab = "";
let lastId = 0;
let lastTurn = Date.now();
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
/** @type {unknown} */
let trap;

/**
 * Gives the module an event, and lets its tasks run until all of them wait.
 * @param {() => void} [event]
 */
function enter(event) {
  if (trap) return;
  clearTimeout(timer);
  try {
    // What a frozen browser has buffered would pass for news, and set the wallet's clocks wrong.
    for (const socket of Date.now() - lastTurn > FROZEN_AFTER_MS ? [...sockets.keys()] : []) {
      closeSocket(socket);
      wallet.deliver(socket);
    }
    event?.();
    timer = setTimeout(enter, Math.ceil(wallet.turn()));
    lastTurn = Date.now();
  } catch (error) {
    // A panic does not unwind, so nothing in the module can be trusted. The tab ends this worker.
    trap = error;
    reportError(error);
  }
}

host.deliver = (socket, bytes) => enter(() => wallet.deliver(socket, bytes));

host.reply = (reply) => {
  const question = asked.get(reply.id);
  if (!question) return;
  if (reply.status) asked.delete(reply.id);
  if (reply.status === 200 && ["unlock", "create"].includes(question.verb)) {
    others.onmessage = ({ data }) => void take(data);
    void navigator.locks.request(LIFE + crypto.randomUUID(), () => new Promise(() => {}));
  }
  if (question.verb === "openFeed" && !reply.status) {
    const count = (unread.get(question.tab) ?? 0) + 1;
    unread.set(question.tab, count);
    if (count > UNREAD_MESSAGES_MAX) return closeFeed(reply.id);
  }
  post(question.tab, { ...reply, id: question.id });
};

/**
 * @param {string} tab
 * @param {Reply} reply
 */
function post(tab, reply) {
  if (tab === ownTab) return postMessage(reply);
  const channel = new BroadcastChannel(repliesTo(tab));
  channel.postMessage(reply);
  channel.close();
}

/** @param {number} id */
function closeFeed(id) {
  succeed(id, null);
  // The module may be in its turn.
  setTimeout(() => enter(() => wallet.closeFeed(id)));
}

/** @type {(id: number, value: unknown, file?: Blob) => void} */
const succeed = (id, value, file) =>
  host.reply({ id, status: 200, text: JSON.stringify(value), file });

/** @returns {Promise<Finding>} */
async function look() {
  const giveBack = await takeStores(LOOK_PATIENCE_MS);
  if (!giveBack) return { has: "elsewhere" };
  try {
    return { has: wallet.hasWallet() ? "locked" : "none" };
  } catch (error) {
    return { has: "damaged", cause: error instanceof Error ? error.message : String(error) };
  } finally {
    giveBack();
  }
}

/**
 * @param {number} id
 * @param {Question} question
 */
async function perform(id, question) {
  if (question.verb === "unlock" || question.verb === "create") {
    if (!(await takeStores(OPENING_PATIENCE_MS)))
      throw new Error("another tab has opened a wallet first");
  }
  switch (question.verb) {
    case "look":
      return succeed(id, await look());
    case "newPhrase":
      return succeed(id, wallet.newPhrase());
    case "unlock":
      return enter(() => wallet.unlock(id, question.nodes, question.passphrase));
    case "create": {
      const { nodes, passphrase, secret, replaces } = question;
      return enter(() => wallet.create(id, nodes, passphrase, secret, replaces));
    }
    case "awaitFailure":
      return enter(() => wallet.awaitFailure(id));
    case "showPhrase":
    case "showViewKey":
      return enter(() => wallet[question.verb](id, question.passphrase));
    case "export": {
      const names = wallet.fileNames();
      const files = tar(
        "wallet",
        names.map((name) => [name, wallet.readFile(name)]),
      );
      return succeed(id, null, files);
    }
    case "call": {
      const { sentAt, headers, target, body } = question;
      return enter(() => wallet.call(id, Date.now() - sentAt, headers, target, body));
    }
    case "openFeed":
      return enter(() => wallet.openFeed(id, question.target));
    case "closeFeed":
      for (const [feed, { tab, id }] of asked) {
        if (tab === question.tab && id === question.feed) closeFeed(feed);
      }
      return succeed(id, null);
  }
}

const loaded = load();

/** @param {Question} question */
async function take(question) {
  const id = ++lastId;
  asked.set(id, question);
  unread.delete(question.tab);
  try {
    await loaded;
    await perform(id, question);
  } catch (error) {
    const message = error instanceof Error ? error.message : String(error);
    host.reply({ id, status: 503, text: JSON.stringify({ error: { message, warnings: [] } }) });
  }
}

onmessage = ({ data }) => {
  ownTab = data.tab;
  void take(data);
};

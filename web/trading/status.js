// Says how far the page can be believed, and what has become of each call.

import { byId, el, show } from "../shared/dom.js";
import { post } from "./api.js";
import { forget, maySend, repeat, running } from "./calls.js";
import { all, button, keyed, onPress } from "./controls.js";
import { isUnreadable, openCalls } from "./durable.js";
import { clock, sentence } from "./format.js";
import { dismiss, outcomes, tell } from "./outcomes.js";
import { changed, state, waitingWithdrawal } from "./state.js";

/** @import { Outcome } from "./outcomes.js" */
/** @import { Saved } from "./types.js" */

const LINKS = { connecting: "Connecting…", live: "Live", stale: "Stale", locked: "Locked" };

/** Why some buttons are missing, if they are. */
function limits() {
  const { wallet } = state;
  if (!wallet || wallet.may_move_funds) return [];
  if (wallet.watch_only)
    return ["This wallet is watch only. It cannot spend, and sees no open orders."];
  return [
    wallet.may_trade
      ? "This page may trade, but cannot move funds in or out."
      : "This page may only read.",
  ];
}

/** The wallet's interrupted commands, but for those that have a Repeat here. */
function interrupted() {
  const ids = openCalls().map(({ id }) => id);
  return (state.balance?.unfinished ?? [])
    .filter(({ request_id: id }) => !id || !(ids.includes(id) || outcomes.has(id)))
    .map(
      ({ command }) =>
        `An earlier ${command} was interrupted, and may have taken effect. Entering it on this page would make a new one.`,
    );
}

/** Their rows say so too, but the owner may be looking at another list. */
function suspended() {
  const count = state.orders?.filter(({ status }) => status === "suspended").length;
  if (!count) return [];
  const subject = count === 1 ? "One of your orders is" : `${count} of your orders are`;
  const text = `${subject} suspended. A suspended order or stop cannot trade until you resume it, under Open orders.`;
  return [el("p.alert.bad", text)];
}

function unreadable() {
  const text =
    "The browser cannot read this page's saved actions, perhaps as its disk is full. An earlier action may have taken effect. Until it can, the page only cancels.";
  return isUnreadable() ? [el("p.alert.bad", text)] : [];
}

function alerts() {
  if (state.link === "locked") {
    return [
      el(
        "p.alert.bad",
        "Open the whole address that veil wallet app printed. It is new at each start.",
      ),
    ];
  }
  if (state.link === "stale") {
    const since = new Date(state.heardAt).toLocaleTimeString("en-GB");
    return [
      el(
        "p.alert.bad",
        `The wallet has not answered since ${since}, so all of this may be out of date. Your open orders may still trade.`,
      ),
    ];
  }
  const texts = [...state.doubts].map(([part, cause]) =>
    sentence(`the ${part} may be out of date: ${cause}`),
  );
  if (state.reach.delayed_exchanges.length)
    texts.unshift("An exchange is crowded, so prices may be seconds old.");
  if (!state.reach.ledger) texts.unshift("The ledger is out of reach, so nothing becomes final.");
  if (!state.reach.exchange)
    texts.unshift(
      "An exchange or the sequencers behind it are out of reach, so prices may be out of date.",
    );
  const mode = limits().map((text) => el("p.alert.calm", text));
  const warnings = [...texts, ...interrupted()].map((text) => el("p.alert.warn", text));
  return [...unreadable(), ...suspended(), ...mode, ...warnings];
}

/** @param {Saved} open */
function openCall({ id, title, doubt }) {
  const waiting = waitingWithdrawal(id);
  if (waiting) {
    const text = `The wallet waits for privacy, until about ${clock(waiting.expected_at)}.`;
    const advice = "Keep the wallet open until then.";
    return el("div.alert.calm", el("b", title), el("p", `${text} ${advice}`));
  }
  if (running.has(id) && !doubt) return el("div.alert.calm", el("b", title), el("p", "Sending…"));
  const next = running.has(id)
    ? [el("p", "Asking again…")]
    : [
        el("p", "Repeating it finishes it or reports it, and never does it twice."),
        el("div.actions", button("repeat", id, "Repeat"), button("forget", id, "Forget it")),
      ];
  return el(
    "div.alert.warn",
    el("b", title),
    el(
      "p",
      sentence(
        `the outcome is unknown: ${doubt ?? "the page was closed before the wallet answered"}`,
      ),
    ),
    ...next,
  );
}

/** When the balance was read after which each invoice was last asked about. @type {Map<string, number>} */
const invoicesAsked = new Map();
/** @type {Set<string>} */
const closedInvoices = new Set();

/**
 * The balance lists only those of this folder, so one from before a restore may still be open.
 * @param {string} id
 * @param {string | undefined} file
 */
async function askIfClosed(id, file) {
  if (!file || closedInvoices.has(id) || invoicesAsked.get(id) === state.balanceAskedAt) return;
  invoicesAsked.set(id, state.balanceAskedAt);
  const terms = await post("/invoice/read", { file }).catch(() => undefined);
  if (terms?.payable === false) closedInvoices.add(id);
  changed();
}

/**
 * An invoice is not offered for sending once it has ended.
 * @param {Outcome} told
 * @returns {Outcome}
 */
function current(told) {
  const { invoice } = told;
  if (!invoice) return told;
  const isPaid = state.history?.some(
    (row) => row.invoice === invoice.id && row.status !== "broken",
  );
  const isUnlisted =
    state.balance?.current &&
    state.balanceAskedAt > invoice.madeAt &&
    !state.balance.invoices.some(({ id }) => id === invoice.id);
  if (isUnlisted && !isPaid) void askIfClosed(invoice.id, told.text);
  if (!isPaid && !closedInvoices.has(invoice.id)) return told;
  const line = isPaid ? "This invoice has been paid." : "This invoice is no longer open.";
  return { ...told, lines: [line], text: undefined };
}

/** @param {[string, Outcome]} entry */
function outcome([key, told]) {
  const { tone, title, lines, text } = current(told);
  const close = button("dismiss", key, "×");
  close.ariaLabel = "Dismiss";
  const attached = text ? [el("pre", text), button("copy", key, "Copy")] : [];
  return el(
    `div.alert.${tone}`,
    close,
    el("b", title),
    ...lines.map((line) => el("p", line)),
    ...attached,
  );
}

export function paintStatus() {
  document.body.className = state.link;
  show("freshness", [new Text(LINKS[state.link])]);
  show("alerts", alerts());
  // The latest come first, as a long list scrolls.
  show(
    "outcomes",
    [...openCalls().map(openCall), ...[...outcomes].reverse().map(outcome)].map(keyed),
  );
  byId("desk").hidden = state.link === "locked";
  byId("order-card").hidden = byId("skip").hidden = state.wallet?.may_trade === false;
  for (const opener of all("[data-opens]")) opener.hidden = state.wallet?.may_move_funds === false;
  // A button that is really disabled would lose the keyboard's focus.
  for (const sender of all("[data-sends]"))
    sender.ariaDisabled = String(!maySend(sender.dataset.sends ?? ""));
}

onPress("repeat", repeat);
onPress("forget", forget);
onPress("dismiss", dismiss);
onPress("copy", async (key) => {
  const shown = outcomes.get(key);
  if (!shown?.text) return;
  await navigator.clipboard.writeText(shown.text);
  tell(key, { ...shown, lines: ["Copied."] });
});

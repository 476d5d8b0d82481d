// Open orders, fills and history.

import { el, note, show } from "../shared/dom.js";
import { maySend, send } from "./calls.js";
import { button, choiceOf, onPress, table } from "./controls.js";
import { capital, clock, decimal, funds, sentence, shortPrice } from "./format.js";
import { ROWS_MAX } from "./live.js";
import { state } from "./state.js";

/** @import { Fill, HistoryRow, Order } from "./types.js" */

/** The tone and the meaning of a status. @type {Record<string, [string, string]>} */
const STAGES = {
  queued: ["warn", "It waits for a batch."],
  receipted: ["calm", "The operator has signed a promise to settle it."],
  final: ["good", "It has settled on the ledger."],
  late: ["good", "It has settled, after its deadline."],
  overdue: ["bad", "Its deadline has passed. Run veil wallet challenge."],
  broken: ["bad", "Its receipt was false, so it does not count."],
  dropped: ["bad", "A reorg undid it, and the funds stayed in the account."],
  void: ["bad", "The operator has given it up, so it does not count."],
};

/** @param {string} status */
function stage(status) {
  const [tone, meaning] = STAGES[status] ?? ["muted", ""];
  return Object.assign(el(`span.pill.${tone}`, capital(status)), { title: meaning });
}

/** @param {Pick<Order, "side" | "market">} trade */
const direction = ({ side, market }) => el("span", el(`b.${side}`, capital(side)), ` ${market}`);

/**
 * @param {"cancel" | "resume"} action
 * @param {string} subject An order's id, or "all".
 * @param {string} text
 */
function orderButton(action, subject, text) {
  const made = button(action, subject, text);
  made.ariaDisabled = String(!maySend(`${action} ${subject}`));
  made.hidden = !state.wallet?.may_trade;
  return made;
}

/** @param {Order} order */
const resuming = ({ id }) => [
  note("A cancel may have been lost. Do not resume an order that you cancelled on any device."),
  orderButton("resume", id, "Resume"),
];

/** @param {Order[]} orders */
function orderList(orders) {
  if (!orders.length) {
    const none = "You have no open orders, but a bot may have quotes.";
    return [note(state.doubts.has("orders") ? "None is known." : none)];
  }
  const rows = orders
    .slice(-ROWS_MAX)
    .map((order) => [
      direction(order),
      decimal(order.amount) + (order.show ? `, showing ${decimal(order.show)}` : ""),
      decimal(order.price ?? order.limit ?? "") +
        (order.stop ? `, stop ${decimal(order.stop)}` : ""),
      decimal(order.filled),
      el(
        "div",
        el(`span.pill.${order.status === "open" ? "calm" : "warn"}`, capital(order.status)),
        ...(order.reason ? [note(sentence(order.reason))] : []),
        ...(order.status === "suspended" ? resuming(order) : []),
      ),
      orderButton("cancel", order.id, "Cancel"),
    ]);
  const more = orders.length > ROWS_MAX ? [note("veil wallet orders lists the rest.")] : [];
  return [table(["Order", "Amount", "Price", "Filled", "Status", "Action"], rows), ...more];
}

/** @param {Fill[]} fills */
function fillList(fills) {
  if (!fills.length) return [note("Your trades will appear here.")];
  const voided = new Set(fills.map((fill) => fill.voids));
  const statuses = new Map(state.history?.map((row) => [row.receipt, row.status]));
  /** @param {Fill} fill */
  function statusOf({ sequence, receipt, batch }) {
    if (voided.has(sequence)) return "void";
    // Only the history knows whether a final batch has kept the receipt's promise.
    const isAhead = typeof batch === "number" && batch >= state.finalBatches;
    return (receipt && statuses.get(receipt)) ?? (isAhead ? "receipted" : "see history");
  }
  const trades = fills.filter((fill) => !fill.voids).reverse();
  const rows = trades.map((fill) => [
    direction(fill),
    decimal(fill.base.amount),
    shortPrice(fill.price),
    funds(fill.quote),
    clock(fill.time) + (fill.approximate_time ? " or later" : ""),
    stage(statusOf(fill)),
  ]);
  const more = fills[0]?.sequence === 1 ? [] : [note("veil wallet history lists the rest.")];
  return [table(["Trade", "Amount", "Price", "Total", "Time", "Status"], rows), ...more];
}

/** @param {HistoryRow[]} history */
function historyList(history) {
  if (!history.length) return [note("Nothing has happened yet.")];
  /**
   * @param {string | null | undefined} amount
   * @param {string | null | undefined} asset
   */
  const moved = (amount, asset) =>
    amount && asset && amount !== "0" ? funds({ amount, asset }) : "–";
  const rows = history
    .toReversed()
    .map((row) => [
      capital(row.kind) + (row.place === "ledger" ? " (ledger)" : ""),
      moved(row.gave_amount, row.gave_asset),
      moved(row.got_amount, row.got_asset),
      moved(row.fee, "FEE"),
      row.time ? clock(row.time) + (row.approximate_time ? " or later" : "") : "–",
      stage(row.status),
    ]);
  const more = history.length < ROWS_MAX ? [] : [note("veil wallet history lists the rest.")];
  return [table(["What", "Gave", "Got", "Fee", "Time", "Status"], rows), ...more];
}

function chosenList() {
  const { orders, fills, history } = state;
  switch (choiceOf("list-choice")) {
    case "orders":
      if (state.wallet?.watch_only) return [note("A view key does not show open orders.")];
      // It also ends what the list does not show, so it is there even if that is empty or unread.
      return [
        ...(orders ? orderList(orders) : [note("Reading…")]),
        el("div.actions", orderButton("cancel", "all", "Cancel all")),
      ];
    case "fills":
      return fills && fillList(fills);
    default:
      return history && historyList(history);
  }
}

export function paintLists() {
  show(
    "order-count",
    state.orders?.length ? [el("span.pill.muted", String(state.orders.length))] : [],
  );
  show("list", chosenList() ?? [note("Reading…")]);
}

/**
 * @param {string} verb
 * @param {string} subject
 */
function titleOf(verb, subject) {
  const order = state.orders?.find(({ id }) => id === subject);
  return order
    ? `${verb} the order to ${order.side} ${order.amount} ${order.market} at ${order.price ?? order.limit}`
    : `${verb} ${subject}`;
}

onPress("cancel", (subject) => {
  send(`cancel ${subject}`, titleOf("Cancel", subject), {
    path: "/cancel",
    body: subject === "all" ? { all: true } : { id: subject },
  });
});

onPress("resume", (id) => {
  send(`resume ${id}`, titleOf("Resume", id), { path: "/orders/resume", body: { ids: [id] } });
});

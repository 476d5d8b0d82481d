// The form that buys and sells. The wallet reads the amounts, and says what is wrong with them.

import { byId, show } from "../shared/dom.js";
import { send } from "./calls.js";
import { all, field, formById, onSubmit, term, valueOf } from "./controls.js";
import { amountOf, assetsOf, capital, decimal, estimate } from "./format.js";
import { state } from "./state.js";

const form = formById("order");
let shownMarket = "";

function read() {
  /** @type {"buy" | "sell"} */
  const side = valueOf(form, "side") === "buy" ? "buy" : "sell";
  const best = state.prices.get(state.market)?.[side === "buy" ? "ask" : "bid"];
  return { side, best, type: valueOf(form, "type"), amount: valueOf(form, "amount") };
}

function meaning() {
  const { side, type } = read();
  if (state.book?.market === state.market && state.book.rules.halted)
    return "The operator has halted this market.";
  if (type === "market")
    return "Trades now, no further from the best price than the slippage. What cannot trade is cancelled.";
  if (type === "limit") return "Trades at the limit price or better.";
  const trigger = side === "buy" ? "ask has risen" : "bid has fallen";
  return `Waits for up to a day until the best ${trigger} to the stop price, and then trades at the limit price or better. You may be offline.`;
}

export function paintOrderForm() {
  if (shownMarket !== state.market) {
    // One market's price would be a costly mistake in another.
    for (const name of ["amount", "price", "stop"]) field(form, name).value = "";
    shownMarket = state.market;
  }
  const { side, best, type, amount } = read();
  const { base, quote } = assetsOf(state.market);
  for (const label of all("[data-types]", form)) {
    label.hidden = !label.dataset.types?.includes(type);
    label.querySelector("[name]")?.toggleAttribute("disabled", label.hidden);
  }
  for (const unit of all("[data-unit]", form))
    unit.textContent = unit.dataset.unit === "base" ? base : quote;
  field(form, "price").placeholder = best ?? "";

  const given = side === "buy" ? quote : base;
  const total = Number(amount) * Number(type === "market" ? best : valueOf(form, "price"));
  show("order-sums", [
    term("Available", `${decimal(amountOf(state.balance?.available, given))} ${given}`),
    term("Total", total > 0 ? `about ${estimate(total)} ${quote}` : "–"),
  ]);
  show("place", [new Text(`${capital(side)} ${base}`)]);
  byId("place").className = `toned ${side}`;
  show("order-meaning", [new Text(meaning())]);
}

/** @param {string} type */
function limits(type) {
  if (type === "market") return { slippage: valueOf(form, "slippage") };
  const price = valueOf(form, "price");
  if (type === "stop") return { price, stop: valueOf(form, "stop") };
  const force = valueOf(form, "force");
  return { price, post_only: force === "post_only", ioc: force === "ioc", fok: force === "fok" };
}

onSubmit(form, () => {
  const { side, type, amount } = read();
  const body = { market: shownMarket, side, amount, ...limits(type) };
  const title = `${capital(side)} ${amount} ${shownMarket} at ${body.price ?? "the market"}`;
  // With no amount left, a second press has nothing to send, however soon the first is done.
  if (send("order", title, { path: "/orders", body })) field(form, "amount").value = "";
});

// The form that buys and sells.

import { byId, show } from "../shared/dom.js";
import { refuse, send } from "./calls.js";
import { all, field, formById, onSubmit, term, valueOf } from "./controls.js";
import {
  NUMBER_RULE,
  assetsOf,
  capital,
  decimal,
  estimate,
  readAmount,
  readNumber,
} from "./format.js";
import { inLots, worstPrice } from "./slippage.js";
import { availableOf, hasPrices, state } from "./state.js";

const form = formById("order");
// An order is made from what is on the screen, which the state may be ahead of.
let shownMarket = "";
/** @type {import("./types.js").Prices | undefined} */
let shownPrices;

function read() {
  /** @type {"buy" | "sell"} */
  const side = valueOf(form, "side") === "buy" ? "buy" : "sell";
  const best = shownPrices?.[side === "buy" ? "ask" : "bid"];
  const slippage = readNumber(valueOf(form, "slippage").replace(/\s*%$/, ""));
  return {
    side,
    best,
    type: valueOf(form, "type"),
    amount: readAmount(valueOf(form, "amount")),
    stop: readNumber(valueOf(form, "stop")),
    percent: Number(slippage) < 100 ? slippage : undefined,
  };
}

/** What the wallet will make of the amount `all`. */
function allToSell() {
  const all = availableOf(assetsOf(shownMarket).base);
  if (!all || read().amount !== "all") return "0";
  const rules = state.book?.rules;
  return rules?.market === shownMarket ? inLots(all, rules.lot) : all;
}

/** A market order has one too. The wallet would count a slippage from the price when it arrives. */
function limitPrice() {
  const { side, best, type, percent } = read();
  if (type !== "market") return readNumber(valueOf(form, "price"));
  if (!best || !percent) return undefined;
  const amount = readNumber(valueOf(form, "amount")) ?? allToSell();
  const decimals = state.tokens.get(assetsOf(shownMarket).quote) ?? 0;
  return worstPrice({ side, best, percent, amount }, decimals);
}

/** Why the order cannot be sent, if so. The wallet judges the rest. */
function flaw() {
  const { side, best, type, amount, stop, percent } = read();
  if (!amount) return `the amount ${NUMBER_RULE}`;
  if (type === "market") {
    if (!percent) return "the slippage must be below 100, with a point for decimals, as in 0.5";
    if (best) return undefined;
    return hasPrices() ? "no order rests on the other side" : "the best price is not known";
  }
  if (!limitPrice()) return `the limit price ${NUMBER_RULE}`;
  if (type === "limit") return undefined;
  if (!stop) return `the stop price ${NUMBER_RULE}`;
  if (!best && !hasPrices()) return "the best price is not known";
  // A price that may be old still counts, as a stop that is reached would trade at once.
  const gap = Number(stop) - Number(best);
  const isReached = best && (side === "buy" ? gap <= 0 : gap >= 0);
  return isReached ? "the stop is already reached; to trade now, use a limit order" : undefined;
}

function meaning() {
  const { side, type } = read();
  if (state.book?.market === state.market && state.book.rules.halted)
    return "The operator has halted this market.";
  if (!hasPrices()) return "The prices on this page may be out of date.";
  if (type === "market")
    return "Trades now, at the worst price or better. What cannot trade is cancelled.";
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
  shownPrices = state.prices.get(shownMarket);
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
  const price = limitPrice();
  const total = Number(amount) * Number(type === "market" ? best : price);
  show("order-sums", [
    term("Available", `${decimal(availableOf(given))} ${given}`),
    ...(type === "market" ? [term("Worst price", `${decimal(price)} ${quote}`)] : []),
    term("Total", total > 0 ? `about ${estimate(total)} ${quote}` : "–"),
  ]);
  show("place", [new Text(`${capital(side)} ${base}`)]);
  byId("place").className = `toned ${side}`;
  show("order-meaning", [new Text(meaning())]);
}

function conditions() {
  const { type, stop } = read();
  if (type === "market") return { ioc: true };
  if (type === "stop") return { stop };
  const force = valueOf(form, "force");
  return { post_only: force === "post_only", ioc: force === "ioc", fok: force === "fok" };
}

function title() {
  const { side, type } = read();
  const order = `${capital(side)} ${valueOf(form, "amount")} ${shownMarket}`;
  if (type === "market") return `${order} at ${limitPrice() ?? "the market"} or better`;
  const stop = type === "stop" ? `, stop ${valueOf(form, "stop")}` : "";
  return `${order} at ${valueOf(form, "price")}${stop}`;
}

onSubmit(form, () => {
  const cause = flaw();
  if (cause) return refuse(title(), cause);
  const { side, amount = "" } = read();
  const body = { market: shownMarket, side, amount, price: limitPrice(), ...conditions() };
  // With no amount left, a second press has nothing to send, however soon the first is done.
  if (send("order", title(), { path: "/orders", body })) field(form, "amount").value = "";
});

// A price that would wait on one side trades at once on the other.
for (const side of all("[name=side]", form)) {
  side.onchange = () => {
    for (const name of ["price", "stop"]) field(form, name).value = "";
  };
}

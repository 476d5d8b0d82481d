// The form that buys and sells.

import { byId, show } from "../shared/dom.js";
import { refuse, send } from "./calls.js";
import { all, field, formById, onSubmit, term, valueOf } from "./controls.js";
import {
  assetsOf,
  capital,
  decimal,
  estimate,
  numberFlaw,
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
/** What is available of the base asset, in whole lots. @type {string | undefined} */
let shownAll;

const typedSlippage = () => valueOf(form, "slippage").replace(/\s*%$/, "");

function read() {
  /** @type {"buy" | "sell"} */
  const side = valueOf(form, "side") === "buy" ? "buy" : "sell";
  const best = shownPrices?.[side === "buy" ? "ask" : "bid"];
  const slippage = readNumber(typedSlippage());
  const amount = readAmount(valueOf(form, "amount"));
  return {
    side,
    best,
    isAll: amount === "all",
    type: valueOf(form, "type"),
    // The wallet would sell all that is free when the call arrives, which may be more.
    amount: amount === "all" ? shownAll : amount,
    stop: readNumber(valueOf(form, "stop")),
    shown: valueOf(form, "show"),
    percent: Number(slippage) < 100 ? slippage : undefined,
  };
}

function allToSell() {
  const all = availableOf(assetsOf(shownMarket).base);
  const rules = state.book?.rules;
  return all && rules?.market === shownMarket ? inLots(all, rules.lot) : all;
}

/** A market order has one too. The wallet would count a slippage from the price when it arrives. */
function limitPrice() {
  const { side, best, type, percent, amount = "0" } = read();
  if (type !== "market") return readNumber(valueOf(form, "price"));
  if (!best || !percent) return undefined;
  const decimals = state.tokens.get(assetsOf(shownMarket).quote) ?? 0;
  return worstPrice({ side, best, percent, amount }, decimals);
}

/** @param {string} name */
const flawIn = (name) => numberFlaw(valueOf(form, name));

/** Why the order cannot be sent, if so. The wallet judges the rest. */
function flaw() {
  const { side, best, type, isAll, amount, stop, shown, percent } = read();
  const { base } = assetsOf(shownMarket);
  if (isAll && side === "buy") return "only a sale can be for all; type an amount";
  if (isAll && base === "FEE") return "some FEE must stay for the fees; type an amount";
  if (isAll && !Number(amount)) return `the page knows of no ${base} that it can sell`;
  if (!amount) return `the amount ${flawIn("amount")}`;
  if (type === "market") {
    if (!readNumber(typedSlippage())) return `the slippage ${numberFlaw(typedSlippage())}`;
    if (!percent) return "the slippage must be below 100, with a point for decimals, as in 0.5";
    if (best) return undefined;
    return hasPrices() ? "no order rests on the other side" : "the best price is not known";
  }
  if (!limitPrice()) return `the limit price ${flawIn("price")}`;
  if (type === "limit")
    return shown && !readNumber(shown) ? `the shown size ${flawIn("show")}` : undefined;
  if (!stop) return `the stop price ${flawIn("stop")}`;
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

function rules() {
  const rules = state.book?.market === state.market ? state.book.rules : undefined;
  if (!rules) return "";
  const { base, quote } = assetsOf(rules.market);
  const steps = rules.tick
    ? `Prices go in steps of ${decimal(rules.tick)} ${quote}.`
    : "A resting price may have two decimals, or five digits.";
  const least = rules.least_amount ? ` or ${decimal(rules.least_amount)} ${base}` : "";
  const way = rules.market === state.market ? "" : `These rules count as in ${rules.market}. `;
  return `${way}${steps} Amounts go in lots of ${decimal(rules.lot)} ${base}. The least order is ${decimal(rules.least)} ${quote}${least}.`;
}

export function paintOrderForm() {
  if (shownMarket !== state.market) {
    // One market's price would be a costly mistake in another.
    for (const name of ["amount", "price", "stop", "show"]) field(form, name).value = "";
    shownMarket = state.market;
  }
  shownPrices = state.prices.get(shownMarket);
  shownAll = allToSell();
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
  show("order-rules", [new Text(rules())]);
}

function conditions() {
  const { type, stop, shown } = read();
  if (type === "market") return { ioc: true };
  if (type === "stop") return { stop };
  const force = valueOf(form, "force");
  return {
    post_only: force === "post_only",
    ioc: force === "ioc",
    fok: force === "fok",
    show: readNumber(shown),
  };
}

function title() {
  const { side, type, isAll, amount } = read();
  const size = isAll && side === "sell" && amount ? amount : valueOf(form, "amount");
  const order = `${capital(side)} ${size} ${shownMarket}`;
  if (type === "market") return `${order} at ${limitPrice() ?? "the market"} or better`;
  const stop = type === "stop" ? `, stop ${valueOf(form, "stop")}` : "";
  return `${order} at ${valueOf(form, "price")}${stop}`;
}

onSubmit(form, () => {
  const cause = flaw();
  if (cause) return refuse(title(), cause);
  const { side, amount = "" } = read();
  const body = { market: shownMarket, side, amount, price: limitPrice(), ...conditions() };
  if (!send("order", title(), { path: "/orders", body })) return;
  // With no amount left, a second press has nothing to send, however soon the first is done. And
  // each order is private unless its owner says otherwise.
  for (const name of ["amount", "show"]) field(form, name).value = "";
});

// A price that would wait on one side trades at once on the other.
for (const side of all("[name=side]", form)) {
  side.onchange = () => {
    for (const name of ["price", "stop"]) field(form, name).value = "";
  };
}

// What the wallet holds.

import { byId, el, note, show } from "../shared/dom.js";
import { table } from "./controls.js";
import { assetsOf, decimal, estimate, funds } from "./format.js";
import { FUNDS } from "./live.js";
import { availableOf, hasPrices, state } from "./state.js";

/** @import { Funds } from "./types.js" */

/**
 * What the funds would fetch at the best bids, in the chosen market's quote asset.
 * @param {Funds[]} held
 */
function worth(held) {
  const { quote } = assetsOf(state.market);
  /** @param {string} asset */
  const bid = (asset) =>
    asset === quote ? 1 : Number(state.prices.get(`${asset}/${quote}`)?.bid ?? 0);
  const total = held.reduce((sum, { asset, amount }) => sum + Number(amount) * bid(asset), 0);
  if (!total || !hasPrices()) return [];
  const unpriced = held.map(({ asset }) => asset).filter((asset) => !bid(asset));
  const without = unpriced.length ? `, without ${unpriced.join(", ")}` : "";
  return [el("p.figure", `${estimate(total)} ${quote}`), note(`At the best bids${without}`)];
}

export function paintBalances() {
  const isInDoubt = state.doubts.has(FUNDS) || !state.reach.ledger;
  byId("balances").classList.toggle("dimmed", state.link === "live" && isInDoubt);
  if (!state.balance) return show("balances", [note("Reading…")]);
  const { balances, arriving, withdrawing, paying_out, ledger_balances } = state.balance;
  const rows = balances.map(({ asset, amount }) => [
    el("b", asset),
    decimal(amount),
    decimal(availableOf(asset)),
  ]);
  const parts = rows.length
    ? [...worth(balances), table(["Token", "Total", "Available"], rows)]
    : [];
  const moving = {
    Arriving: arriving,
    "Being withdrawn": withdrawing,
    "Withdrawn, and not final yet": paying_out,
  };
  for (const [name, list] of Object.entries(moving)) {
    if (list.length) parts.push(el("p.alert.calm", `${name}: ${list.map(funds).join(", ")}`));
  }
  // A faucet's spare FEE would otherwise always be listed.
  const outside = ledger_balances.filter(({ asset }) => asset !== "FEE");
  if (outside.length)
    parts.push(note(`On the ledger, outside the rollup: ${outside.map(funds).join(", ")}`));
  show(
    "balances",
    parts.length ? parts : [note("The wallet is empty. Make a deposit, or request a payment.")],
  );
}

// Says what a call has done.

import { isNews } from "./api.js";
import { assetsOf, decimal, funds, sentence } from "./format.js";
import { state } from "./state.js";

/** @import { Outcome } from "./outcomes.js" */
/** @import { Answer, Call, Failure, Order } from "./types.js" */

/**
 * What to change after each refusal. The wallet's own advice names commands, so its API leaves that out.
 * @type {Partial<Record<Failure["error"]["code"], string>>}
 */
const ADVICE = {
  insufficient_funds: "Lower the amount, or deposit more.",
  insufficient_fee: "Deposit some FEE.",
  insufficient_ledger_funds: "Lower the amount, or pay more into the ledger account.",
  funds_locked: "Lower the amount, or cancel an open order.",
  fee_locked: "Deposit more FEE, or cancel an open order.",
  deposit_pending: "Wait until the deposit is available.",
  would_take: "Move the price away from the other side of the book.",
  too_old: "No order is open or has traded for it. Check this device's clock, and enter it again.",
  clock_ahead: "Set this device's clock right, and enter it again.",
  self_trade: "Cancel your order on the other side, or change the price.",
};

/**
 * @param {Failure["error"]["code"]} code
 * @param {Call} call
 */
export function adviceOn(code, { path }) {
  if (code === "self_trade" && path === "/pay") return "You cannot pay your own invoice.";
  if (code === "insufficient_funds" && state.balance?.arriving.length)
    return "A deposit is still arriving. Wait for that, or lower the amount.";
  return ADVICE[code];
}

/** @param {Order} order */
function ofOrder(order) {
  const { base } = assetsOf(order.market);
  const verb = order.side === "buy" ? "Bought" : "Sold";
  const traded = order.average_price
    ? `${verb} ${decimal(order.filled)} ${base} at ${decimal(order.average_price)}.`
    : "Nothing has traded.";
  if (order.status === "filled") return traded;
  return `${traded} ${sentence(order.reason ?? "the order is open")}`;
}

/** @param {Answer} answer */
function effect({ path, done }) {
  switch (path) {
    case "/orders":
      // The exchange may reach a stop just after it has answered.
      return done.stop && done.status === "open"
        ? "The stop order is placed. Its trades will appear under Fills."
        : ofOrder(done);
    case "/cancel":
      return "orders" in done ? "Cancelled." : ofOrder(done);
    case "/orders/resume":
      return done.orders.map(ofOrder).join(" ");
    case "/fund":
    case "/deposit":
      return `${done.funds.map(funds).join(" and ")} will arrive once the ledger has made the deposit final.`;
    case "/withdraw":
      return `${done.funds.map(funds).join(" and ")} will reach ${done.payee} once the withdrawal is final.`;
    case "/pay":
      return done.repeated
        ? "This invoice is paid, and was not paid a second time."
        : `Paid ${funds(done.funds)}.`;
    case "/invoice":
      return "Send this invoice to the payer.";
    default:
      return "Done.";
  }
}

/**
 * @param {Answer} answer
 * @returns {Omit<Outcome, "title">}
 */
export function describe(answer) {
  const warnings = "warnings" in answer.done ? answer.done.warnings.filter(isNews) : [];
  const isCutShort = answer.path === "/orders" && !["open", "filled"].includes(answer.done.status);
  return {
    tone: warnings.length || isCutShort ? "warn" : "good",
    lines: [effect(answer), ...warnings.map(sentence)],
    ...(answer.path === "/invoice" && {
      text: JSON.stringify(answer.done.file, null, 2),
      invoice: { id: answer.done.id, madeAt: Date.now() },
    }),
  };
}

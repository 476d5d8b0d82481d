// Says what a call has done.

import { isNews } from "./api.js";
import { assetsOf, decimal, funds, sentence } from "./format.js";

/** @import { Outcome } from "./outcomes.js" */
/** @import { Answer, Order } from "./types.js" */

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

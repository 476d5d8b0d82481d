// The list of markets, and the chosen one's best prices.

import { byId, el, note, show } from "../shared/dom.js";
import { causeOf, get } from "./api.js";
import { button, formById, onPress, onSubmit, table, term, valueOf } from "./controls.js";
import { decimal, sentence } from "./format.js";
import { chooseMarket } from "./live.js";
import { hasPrices, state } from "./state.js";

/** @import { Prices } from "./types.js" */

/** @param {Prices} prices */
function row({ market, bid, ask }) {
  const name = button("market", market, market);
  name.ariaCurrent = String(market === state.market);
  return [name, el("span.good", decimal(bid)), el("span.bad", decimal(ask))];
}

/** @param {string | null | undefined} size */
const shown = (size) => (size ? [el("small", ` ${decimal(size)} shown`)] : []);

export function paintMarkets() {
  const rows = [...state.prices.values()].map(row);
  const none = hasPrices() ? "No order rests in any market. Any two tokens make one." : "";
  const more = state.hasMoreMarkets ? [note("There are more. Type one in to open it.")] : [];
  show("markets", [rows.length ? table(["Market", "Bid", "Ask"], rows) : note(none), ...more]);

  const { bid, ask, bid_size, ask_size } = state.prices.get(state.market) ?? {};
  const spread = bid && ask ? `${(100 * (1 - Number(bid) / Number(ask))).toFixed(2)}%` : "–";
  show("market-name", [new Text(state.market || "No market")]);
  show("best", [
    term("Best bid", el("span.good", decimal(bid), ...shown(bid_size))),
    term("Best ask", el("span.bad", decimal(ask), ...shown(ask_size))),
    term("Spread", spread),
  ]);
  for (const id of ["markets", "best"])
    byId(id).classList.toggle("dimmed", state.link === "live" && !hasPrices());
}

onPress("market", (market) => chooseMarket(state.prices.get(market) ?? { market }));

const other = formById("other-market");
onSubmit(other, async () => {
  try {
    chooseMarket(await get("/book", { market: valueOf(other, "market") }));
    other.reset();
    show("other-market-error", []);
  } catch (error) {
    show("other-market-error", [new Text(sentence(causeOf(error)))]);
  }
});

// Starts the trading page. The API must have its carrier first.

import "./payments.js";

import { paintBalances } from "./balances.js";
import { paintChart } from "./chart.js";
import { paintLists } from "./lists.js";
import { stayLive } from "./live.js";
import { paintMarkets } from "./markets.js";
import { paintOrderForm } from "./order-form.js";
import { changed, onChange } from "./state.js";
import { paintStatus } from "./status.js";
import { paintDialogs } from "./transfers.js";

// The first half of a double click may have moved another button under the pointer, such as the
// one that cancels the next order.
document.addEventListener(
  "click",
  (event) => {
    if (event.detail < 2 || !(event.target instanceof HTMLButtonElement)) return;
    event.preventDefault();
    event.stopPropagation();
  },
  { capture: true },
);

// A press stays with its button if the button moves away, and not if the pointer does.
document.addEventListener("pointerdown", ({ target, pointerId }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  const { left, right, top, bottom } = target.getBoundingClientRect();
  target.setPointerCapture(pointerId);
  target.onpointermove = ({ x, y }) => {
    if (x < left || x > right || y < top || y > bottom) target.releasePointerCapture(pointerId);
  };
});

[
  paintStatus,
  paintMarkets,
  paintOrderForm,
  paintBalances,
  paintLists,
  paintChart,
  paintDialogs,
].forEach(onChange);
document.addEventListener("input", changed);
addEventListener("resize", changed);
changed();
void stayLive();

// Polls the gateway and redraws the page. When the gateway falls silent, it says how old the data is.

import { batchDetails } from "./batch.js";
import { byId, duration, el, show } from "../shared/dom.js";
import * as panels from "./panels.js";
import { follow, forget } from "./receipt.js";
import * as summary from "./summary.js";

const POLL_MS = 1000;
/** A gateway takes up to 1.5 s to give up on other nodes. */
const PATIENCE_MS = 4000;

/** @type {{ at: number, state: State } | null} The latest answer. */
let last = null;
/** @type {number | null} The batch whose details are shown. */
let chosen = null;

async function poll() {
  try {
    const response = await fetch("api/state", { signal: AbortSignal.timeout(PATIENCE_MS) });
    if (!response.ok) throw new Error(await response.text());
    /** @type {State} */
    const state = await response.json();
    last = { at: Date.now(), state };
    draw(state);
  } catch (error) {
    console.warn(error);
    markStale();
  }
  setTimeout(poll, POLL_MS);
}

/** @param {State} state */
function draw(state) {
  document.body.classList.remove("stale");
  byId("freshness").textContent = "Live";
  byId("chain").textContent = `chain ${state.chain.id.slice(0, 8)}`;
  show("alerts", summary.alerts(state));
  show("trades", summary.trades(state));
  show("oldest", summary.oldest(state));
  show("fee", summary.fee(state));
  show("settled", summary.settled(state));
  for (const [id, panel] of Object.entries(panels)) show(id, panel(state));
  show("batch", batchDetails(state, chosen));
}

function markStale() {
  const age = last
    ? `The figures below are ${duration(Date.now() - last.at)} old.`
    : "There is no data yet.";
  document.body.classList.add("stale");
  byId("freshness").textContent = "Stale";
  show("alerts", [
    el("p.alert.bad", `This gateway does not answer. ${age} Every gateway serves this page.`),
  ]);
}

byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  follow(/** @type {HTMLInputElement} */ (byId("receipt")).value);
});
byId("receipt").addEventListener("input", forget);

// The focus comes with a key, a touch or a press, and before a redraw can replace the button.
for (const kind of ["focusin", "click"]) {
  byId("live").addEventListener(kind, ({ target }) => {
    const key = target instanceof HTMLElement && target.dataset.key;
    if (!key || !last) return;
    chosen = Number(key);
    show("batch", batchDetails(last.state, chosen));
    if (kind === "click") byId("batch").scrollIntoView({ block: "nearest" });
  });
}

poll();

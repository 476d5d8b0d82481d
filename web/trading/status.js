// Says how far the page can be believed, and what has become of each call.

import { byId, el, show } from "../shared/dom.js";
import { forget, maySend, openCalls, pursue } from "./calls.js";
import { all, button, onPress } from "./controls.js";
import { sentence } from "./format.js";
import { dismiss, outcomes, tell } from "./outcomes.js";
import { state } from "./state.js";

/** @import { Open } from "./calls.js" */
/** @import { Outcome } from "./outcomes.js" */

const LINKS = { connecting: "Connecting…", live: "Live", stale: "Stale", locked: "Locked" };

function alerts() {
  if (state.link === "locked") {
    return [
      el(
        "p.alert.bad",
        "Open the whole address that veil wallet app printed. It is new at each start.",
      ),
    ];
  }
  if (state.link === "stale") {
    const since = new Date(state.heardAt).toLocaleTimeString("en-GB");
    return [
      el(
        "p.alert.bad",
        `The wallet has not answered since ${since}, so all of this may be out of date. Your open orders can still trade.`,
      ),
    ];
  }
  const texts = [...state.doubts].map(([part, cause]) =>
    sentence(`the ${part} may be out of date: ${cause}`),
  );
  if (!state.reach.ledger) texts.unshift("The ledger is out of reach, so nothing becomes final.");
  if (!state.reach.exchange)
    texts.unshift("An exchange is out of reach, so prices may be out of date.");
  return texts.map((text) => el("p.alert.warn", text));
}

/** @param {Open} open */
function openCall({ id, title, doubt, isRunning }) {
  if (!doubt) return el("div.alert.calm", el("b", title), el("p", "Sending…"));
  const next = isRunning
    ? [el("p", "Asking again…")]
    : [
        el("p", "Repeating it finishes it or reports it, and never does it twice."),
        el("div.actions", button("repeat", id, "Repeat"), button("forget", id, "Forget it")),
      ];
  return el(
    "div.alert.warn",
    el("b", title),
    el("p", sentence(`the outcome is unknown: ${doubt}`)),
    ...next,
  );
}

/** @param {[string, Outcome]} entry */
function outcome([key, { tone, title, lines, text }]) {
  const close = button("dismiss", key, "×");
  close.ariaLabel = "Dismiss";
  const attached = text ? [el("pre", text), button("copy", key, "Copy")] : [];
  return el(
    `div.alert.${tone}`,
    close,
    el("b", title),
    ...lines.map((line) => el("p", line)),
    ...attached,
  );
}

export function paintStatus() {
  document.body.className = state.link;
  show("freshness", [new Text(LINKS[state.link])]);
  show("alerts", alerts());
  show("outcomes", [...[...outcomes].map(outcome), ...[...openCalls].map(openCall)]);
  byId("desk").hidden = state.link === "locked";
  // A button that is really disabled would lose the keyboard's focus.
  for (const sender of all("[data-sends]"))
    sender.ariaDisabled = String(!maySend(sender.dataset.sends ?? ""));
}

/** @param {string} id */
const callsWith = (id) => [...openCalls].filter((open) => open.id === id);

onPress("repeat", (id) => callsWith(id).forEach(pursue));
onPress("forget", (id) => callsWith(id).forEach(forget));
onPress("dismiss", dismiss);
onPress("copy", async (key) => {
  const shown = outcomes.get(key);
  if (!shown?.text) return;
  await navigator.clipboard.writeText(shown.text);
  tell(key, { ...shown, lines: ["Copied."] });
});

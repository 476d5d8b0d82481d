// The trading page, with the wallet itself in the browser. docs/browser.md says what it promises.

import { byId, el, show } from "../shared/dom.js";
import { useCarrier } from "../trading/api.js";
import { areErased } from "./stores.js";

/** Why the page was last loaded anew, in this tab's storage. */
const ENDED = "wallet ended";
const LOOK_FOR_ERASURE_EVERY_MS = 2000;

/** @param {string} text */
const tell = (text) => show("gate-news", [el("p.alert.warn", text)]);

/** The open wallet is then only in memory, so this is the last chance to read its phrase. */
async function warnOfErasure() {
  const { sleep } = await import("../trading/live.js");
  const outcomes = await import("../trading/outcomes.js");
  // The tab remembers its notices, and this one was about the wallet before.
  await outcomes.remembered;
  outcomes.dismiss("erased");
  const title = "The browser has erased the wallet's storage";
  const lines = [
    "Only your recovery phrase brings the wallet back. If you lack it, press Wallet and Show phrase now. Then reload the page, and restore the wallet.",
  ];
  // No event tells of it. A browser also closes its databases when the disk is only full.
  while (!(await areErased())) await sleep(LOOK_FOR_ERASURE_EVERY_MS);
  outcomes.tell("erased", { tone: "bad", title, lines, isLasting: true });
}

async function start() {
  const { passGate } = await import("./gate.js");
  const { offerKeys } = await import("./keys.js");
  const { line, life } = await passGate();

  /** @param {string} cause */
  function startAnew(cause) {
    line.close();
    sessionStorage.setItem(ENDED, `${cause} Your open orders may still trade.`);
    location.reload();
  }
  /** @param {unknown} cause */
  const fail = (cause) => startAnew(`The wallet has stopped: ${cause}.`);
  if (!life) line.ask({ verb: "awaitFailure" }).catch((error) => fail(error.message));
  else {
    const closed = "The tab that ran the wallet has been closed, reloaded or locked.";
    void navigator.locks.request(life, { mode: "shared" }, () => startAnew(closed));
  }
  // A page that the browser keeps for its Back button would keep the wallet from other tabs.
  addEventListener("pagehide", () => line.close());
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

  offerKeys(line, () => startAnew("The wallet is locked."));
  useCarrier(line);
  await import("../trading/page.js");
  byId("gate").hidden = true;
  void warnOfErasure();
}

const ended = sessionStorage.getItem(ENDED);
sessionStorage.removeItem(ENDED);
if (ended) tell(ended);
// A host that sends no headers of its own does not keep other sites from framing the page.
if (top !== self) tell("This wallet does not open inside another page.");
else if (!isSecureContext) tell("This wallet opens only over HTTPS.");
else start().catch((error) => tell(`The page could not start, so reload it. ${error}`));

// The dialogs that request a payment and pay an invoice.

import { el, note, show } from "../shared/dom.js";
import { causeOf, post } from "./api.js";
import { formById, term, valueOf } from "./controls.js";
import { clock, funds, sentence } from "./format.js";
import { available, fundsIn, sendsCall } from "./transfers.js";

const ASK_AGAIN_MS = 10_000;

const form = formById("pay");

/** Only an invoice whose terms are on the screen can be paid. @type {{ file: string, title: string } | undefined} */
let shown;
let pasted = "";

function clear() {
  pasted = "";
  shown = undefined;
  show("pay-terms", []);
}

/** @param {string} file */
async function read(file) {
  const isCurrent = () => form.closest("dialog")?.open && file === valueOf(form, "invoice");
  if (!isCurrent()) return;
  try {
    const terms = await post("/invoice/read", { file });
    if (!isCurrent()) return;
    if (terms.payable === false) {
      shown = undefined;
      const text = `This invoice for ${funds(terms.funds)} can no longer be paid. It may have been paid or revoked, or have expired.`;
      return show("pay-terms", [el("p.alert.bad", text)]);
    }
    if (!terms.payable) setTimeout(() => read(file), ASK_AGAIN_MS);
    const doubt = "The wallet could not find out whether this invoice is still open.";
    shown = { file, title: `Pay ${funds(terms.funds)}` };
    show("pay-terms", [
      el(
        "dl.sums",
        term("You pay", el("b", funds(terms.funds))),
        term("And for the payee's fees", funds(terms.allowance)),
        term("And your own fee", `at least ${funds(terms.fee)}`),
        available(terms.funds.asset),
        term("Invoice", terms.id),
        term("Expires", terms.expires_at ? clock(terms.expires_at) : "–"),
      ),
      ...(terms.payable ? [] : [el("p.alert.warn", doubt)]),
    ]);
  } catch (error) {
    if (isCurrent()) show("pay-terms", [el("p.alert.bad", sentence(causeOf(error)))]);
  }
}

form.addEventListener("reset", clear);
form.addEventListener("input", () => {
  const file = valueOf(form, "invoice");
  // One paste can make many events, and each reading takes a turn at the wallet.
  if (file === pasted) return;
  clear();
  pasted = file;
  if (!file) return;
  show("pay-terms", [note("Reading…")]);
  void read(file);
});

sendsCall(
  "pay",
  () => shown && { title: shown.title, call: { path: "/pay", body: { file: shown.file } } },
);

sendsCall("invoice", (form) => ({
  title: `Request ${funds(fundsIn(form))}`,
  call: { path: "/invoice", body: fundsIn(form) },
}));

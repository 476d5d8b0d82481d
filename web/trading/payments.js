// The dialogs that request a payment and pay an invoice.

import { el, show } from "../shared/dom.js";
import { causeOf, post } from "./api.js";
import { formById, term, valueOf } from "./controls.js";
import { clock, funds, sentence } from "./format.js";
import { fundsIn, sendsCall } from "./transfers.js";

const form = formById("pay");

/** Only an invoice whose terms are on the screen can be paid. @type {{ file: string, title: string } | undefined} */
let shown;

function clear() {
  shown = undefined;
  show("pay-terms", []);
}

form.addEventListener("reset", clear);
form.addEventListener("input", async () => {
  clear();
  const file = valueOf(form, "invoice");
  const isCurrent = () => file === valueOf(form, "invoice");
  if (!file) return;
  try {
    const terms = await post("/invoice/read", { file });
    if (!isCurrent()) return;
    shown = { file, title: `Pay ${funds(terms.funds)}` };
    show("pay-terms", [
      el(
        "dl.sums",
        term("You pay", el("b", funds(terms.funds))),
        term("And for the payee's fees", funds(terms.allowance)),
        term("Invoice", terms.id),
        term("Expires", terms.expires_at ? clock(terms.expires_at) : "–"),
      ),
    ]);
  } catch (error) {
    if (isCurrent()) show("pay-terms", [el("p.alert.bad", sentence(causeOf(error)))]);
  }
});

sendsCall(
  "pay",
  () => shown && { title: shown.title, call: { path: "/pay", body: { file: shown.file } } },
);

sendsCall("invoice", (form) => ({
  title: `Request ${funds(fundsIn(form))}`,
  call: { path: "/invoice", body: fundsIn(form) },
}));

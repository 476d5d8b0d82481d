// The dialogs that move funds, and those among them that deposit and withdraw.

import { el, show } from "../shared/dom.js";
import { send } from "./calls.js";
import { all, field, formById, onSubmit, term, valueOf } from "./controls.js";
import { decimal, funds, numberFlaw, readAmount } from "./format.js";
import { availableOf, state } from "./state.js";

/** @import { Call } from "./types.js" */

const unsent = el("p.alert.bad", "Not sent: the page is not connected to the wallet.");
unsent.role = "alert";

/** @param {string} asset */
export const available = (asset) => term("Available", `${decimal(availableOf(asset))} ${asset}`);

/** A dialog may be opened before the tokens are known. Once it lists them, its choice stays. */
export function paintDialogs() {
  const held = state.balance?.balances.map(({ asset }) => asset) ?? [];
  for (const list of all("dialog[open] [data-lists]:empty")) {
    const assets = list.dataset.lists === "held" ? held : [...state.tokens.keys()];
    // Few want FEE, so it is not the first choice.
    const sorted = assets.toSorted((one, other) => Number(one === "FEE") - Number(other === "FEE"));
    list.append(...sorted.map((asset) => new Option(asset)));
  }
  show("withdraw-available", [available(valueOf(formById("withdraw"), "asset"))]);
}

/** @param {HTMLFormElement} form */
function open(form) {
  form.reset();
  unsent.remove();
  form.querySelector("[data-lists]")?.replaceChildren();
  if (form.id === "deposit" && state.balance) {
    const { account, ledger_balances } = state.balance;
    field(form, "source").value = ledger_balances.some(({ asset }) => asset !== "FEE")
      ? "ledger"
      : "faucet";
    show("ledger-account", [
      term("Ledger account", account),
      term("Your accounts hold", ledger_balances.map(funds).join(", ") || "nothing"),
    ]);
  }
  form.closest("dialog")?.showModal();
  paintDialogs();
}

/**
 * @param {string} id
 * @param {(form: HTMLFormElement) => { title: string, call: Call } | undefined} read
 */
export function sendsCall(id, read) {
  const form = formById(id);
  onSubmit(form, () => {
    const wanted = read(form);
    // The page's own notices are behind the dialog.
    if (state.link !== "live") return form.querySelector(".actions")?.before(unsent);
    unsent.remove();
    if (wanted && send(id, wanted.title, wanted.call)) form.closest("dialog")?.close();
  });
}

/** @param {HTMLFormElement} form */
export const fundsIn = (form) => ({
  amount: readAmount(valueOf(form, "amount")) ?? "",
  asset: valueOf(form, "asset"),
});

sendsCall("deposit", (form) => ({
  title: `Deposit ${funds(fundsIn(form))}`,
  call: {
    path: valueOf(form, "source") === "faucet" ? "/fund" : "/deposit",
    body: { funds: [fundsIn(form)] },
  },
}));

sendsCall("withdraw", (form) => ({
  title: `Withdraw ${funds(fundsIn(form))}`,
  call: { path: "/withdraw", body: { ...fundsIn(form), to: valueOf(form, "to") || undefined } },
}));

for (const form of ["deposit", "withdraw", "invoice"].map(formById)) {
  form.addEventListener("input", () =>
    field(form, "amount").setCustomValidity(
      fundsIn(form).amount ? "" : `This ${numberFlaw(valueOf(form, "amount"))}.`,
    ),
  );
}
for (const opener of all("[data-opens]"))
  opener.onclick = () => open(formById(opener.dataset.opens ?? ""));
for (const closer of all("[data-closes]")) closer.onclick = () => closer.closest("dialog")?.close();

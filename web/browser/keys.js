// The dialog that shows the wallet's secrets, saves its folder, and says how to leave the rollup.

import { byId, el, note, show } from "../shared/dom.js";
import { field, formById, onSubmit } from "../trading/controls.js";
import { sentence } from "../trading/format.js";
import { numbered, readNodes } from "./gate.js";

/** @import { Line } from "./line.js" */

/** @param {unknown} error */
const refusal = (error) =>
  el("p.alert.bad", sentence(error instanceof Error ? error.message : String(error)));

async function showCommands() {
  const urls = (await readNodes()).split(/\s+/);
  const ledger = urls.filter((url) => url.startsWith("veil://ledger@")).join(",");
  const lines = ["tar -xf veil-wallet.tar", `veil wallet exit --wallet wallet --ledger ${ledger}`];
  show("exit-commands", [new Text(lines.join("\n"))]);
}

/** @param {Line} line */
async function saveFolder(line) {
  const href = URL.createObjectURL(await line.ask({ verb: "export" }));
  Object.assign(document.createElement("a"), { href, download: "veil-wallet.tar" }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/**
 * @param {Line} line
 * @param {() => void} lock
 */
export function offerKeys(line, lock) {
  const form = formById("keys");
  const dialog = /** @type {HTMLDialogElement} */ (form.closest("dialog"));
  /** @param {unknown} error */
  const complain = (error) => show("secret", [refusal(error)]);
  // No passphrase passes between tabs.
  byId("own-keys").hidden = !line.isOwn;
  byId("others-keys").hidden = line.isOwn;
  byId("open-keys").hidden = false;
  byId("open-keys").onclick = async () => {
    dialog.showModal();
    showCommands().catch(complain);
    byId("unpersisted").hidden = await navigator.storage.persisted();
  };
  dialog.onclose = () => {
    form.reset();
    show("secret", []);
  };
  /** @param {"showPhrase" | "showViewKey"} verb */
  async function reveal(verb) {
    if (!form.reportValidity()) return;
    show("secret", [note("Reading…")]);
    const secret = await line.ask({ verb, passphrase: field(form, "passphrase").value });
    if (!dialog.open) return;
    const sees = "Whoever has this key sees all that the wallet does. It cannot spend.";
    const shown = {
      showPhrase: [el("ol.words", ...numbered(secret))],
      showViewKey: [note(sees), el("pre", secret)],
    };
    show("secret", shown[verb]);
  }
  onSubmit(form, () => reveal("showPhrase").catch(complain));
  byId("show-view-key").onclick = () => reveal("showViewKey").catch(complain);
  byId("save-folder").onclick = () => saveFolder(line).catch(complain);
  byId("lock").onclick = lock;
}

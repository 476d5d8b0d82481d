// The forms that create, restore and unlock the wallet. Nothing is stored before the last of them.

import { byId, el, show } from "../shared/dom.js";
import { all, field, formById, onSubmit, valueOf } from "../trading/controls.js";
import { sentence } from "../trading/format.js";
import { Line } from "./line.js";
import { runningWallet } from "./names.js";

/** @import { Finding, Opened, Opening } from "./types.js" */

/** How many words of a new phrase its owner must type back. */
const CHECKED_WORDS = 3;
const OTHER_TAB_PATIENCE_MS = 1500;
/** The module tells this once a new wallet is in the browser's files. */
const STORED = "stored";
const MADE = "Your wallet is stored in this browser, and opens with the new passphrase.";
const UNMADE = "No wallet here has been made from those words. To use them, restore a wallet.";

/** What the browser had when it was last looked at. @type {Finding["has"] | undefined} */
let found;
/** @type {Line | undefined} */
let own;
let phrase = "";
/** @type {(opened: Opened) => void} */
let onOpen;

/**
 * A worker that has failed may lack its files, or have started its only desk, so the next is new.
 * @param {Opening} question
 * @param {(notice: string) => void} [hear]
 */
async function ask(question, hear) {
  const line = (own ??= new Line("own"));
  try {
    return await line.ask(question, hear);
  } catch (error) {
    line.close();
    if (own === line) own = undefined;
    throw error;
  }
}

/** No secret stays in a step that the page has left. @param {string} id */
function turnTo(id) {
  for (const form of all("form", byId("gate"))) formById(form.id).reset();
  if (id !== "words" && id !== "create") {
    phrase = "";
    for (const list of ["new-words", "checked-words"]) show(list, []);
  }
  for (const step of all("[data-step]")) step.hidden = step.id !== id;
  show("gate-error", []);
  const step = byId(id);
  (all("input:not([type=checkbox]), textarea", step)[0] ?? all("h2", step)[0])?.focus();
}

/** @param {unknown} error */
export function complain(error) {
  const message = error instanceof Error ? error.message : String(error);
  show("gate-error", [el("p.alert.bad", sentence(message))]);
}

/** @param {string} words */
export const numbered = (words) => words.split(" ").map((word) => el("li", word));

/** The ledger's replicas and the gateways. Their URLs have the authority's key, so only the site may name them. */
export async function readNodes() {
  const response = await fetch("nodes.txt", { cache: "no-cache" });
  if (!response.ok) throw new Error("this site has no nodes.txt, so it names no cluster");
  return response.text();
}

/**
 * @param {string} step The form to come back to if it fails.
 * @param {string} title
 * @param {(nodes: string) => Opening} question
 */
async function open(step, title, question) {
  show("working-title", [new Text(title)]);
  show("working-notice", []);
  turnTo("working");
  let isStored = false;
  try {
    await ask(question(await readNodes()), (notice) => {
      if (notice === STORED) isStored = true;
      else show("working-notice", [new Text(sentence(notice))]);
    });
  } catch (error) {
    // Another tab's wallet is never joined from here, as it would pass for the one that was asked for.
    await look().catch(() => {});
    const again = step === "create" ? firstStep() : step;
    turnTo(found === "elsewhere" ? "taken" : isStored ? "unlock" : again);
    complain(error);
    if (isStored) byId("gate-error").append(el("p.alert.warn", MADE));
    else if (step === "create") byId("gate-error").append(el("p.alert.warn", UNMADE));
    return;
  }
  onOpen({ line: /** @type {Line} */ (own) });
}

async function look() {
  /** @type {Finding} */
  const finding = await ask({ verb: "look" });
  found = finding.has;
  byId("replaces").hidden = field(formById("restore"), "replaces").disabled = found === "none";
  if (finding.has === "damaged") show("damage", [new Text(sentence(finding.cause))]);
}

/** Joins the tab that has the wallet, or shows the step that fits. */
async function enter() {
  for (let isFirst = true; isFirst || found === "elsewhere"; isFirst = false) {
    await look();
    if (found === "elsewhere" && (await joinOtherTab())) return;
    if (isFirst || found !== "elsewhere") turnTo(firstStep());
  }
}

const firstStep = () =>
  ({ none: "welcome", locked: "unlock", damaged: "damaged", elsewhere: "elsewhere" })[
    found ?? "none"
  ];

async function joinOtherTab() {
  const life = await runningWallet();
  if (!life) return false;
  const line = new Line("other");
  const signal = AbortSignal.timeout(OTHER_TAB_PATIENCE_MS);
  const isOpen = await line.request("/wallet", { headers: {}, signal }).then(Boolean, () => false);
  (isOpen ? own : line)?.close();
  if (isOpen) onOpen({ line, life });
  return isOpen;
}

async function showNewPhrase() {
  phrase ||= await ask({ verb: "newPhrase" });
  show("new-words", numbered(phrase));
  turnTo("words");
}

function askForWords() {
  const places = phrase.split(" ").map((_, place) => ({ place, rank: Math.random() }));
  const chosen = places.sort((one, other) => one.rank - other.rank).slice(0, CHECKED_WORDS);
  const fields = chosen
    .sort((one, other) => one.place - other.place)
    .map(({ place }) => {
      const input = Object.assign(document.createElement("input"), {
        name: `word-${place}`,
        required: true,
        spellcheck: false,
        autocapitalize: "none",
        autocomplete: "off",
      });
      return el("label.field", `Word ${place + 1}`, input);
    });
  byId("checked-words").replaceChildren(...fields);
  turnTo("create");
}

/**
 * The new passphrase, if it was typed the same way twice.
 * @param {HTMLFormElement} form
 */
function newPassphrase(form) {
  const { value } = field(form, "passphrase");
  if (value === field(form, "again").value) return value;
  return complain("the two passphrases differ");
}

/** @param {string} step @param {string} title @param {string} secret @param {boolean} replaces */
function create(step, title, secret, replaces) {
  const passphrase = newPassphrase(formById(step));
  if (!passphrase) return;
  // Without this, a browser that is short of room may erase the wallet.
  navigator.storage.persist().catch(() => {});
  return open(step, title, (nodes) => ({ verb: "create", nodes, passphrase, secret, replaces }));
}

onSubmit(formById("create"), () => {
  const wrong = phrase.split(" ").findIndex((word, place) => {
    const input = formById("create").elements.namedItem(`word-${place}`);
    return input instanceof HTMLInputElement && input.value.trim().toLowerCase() !== word;
  });
  if (wrong >= 0) return complain(`that is not word ${wrong + 1}; go back, and check your copy`);
  return create("create", "Creating the wallet…", phrase, false);
});

onSubmit(formById("restore"), () => {
  const form = formById("restore");
  return create("restore", "Finding your funds…", valueOf(form, "secret"), found !== "none");
});

onSubmit(formById("unlock"), () => {
  const passphrase = field(formById("unlock"), "passphrase").value;
  return open("unlock", "Unlocking…", (nodes) => ({ verb: "unlock", nodes, passphrase }));
});

/** @type {Record<string, () => unknown>} */
const TURNS = {
  words: () => showNewPhrase().catch(complain),
  create: askForWords,
  restore: () => turnTo("restore"),
  back: () => turnTo(firstStep()),
  join: () => enter().catch(complain),
};
for (const button of all("[data-turns]"))
  button.onclick = () => TURNS[button.dataset.turns ?? ""]?.();

/**
 * Returns once a wallet is open, in this tab or in another.
 * @returns {Promise<Opened>}
 */
export const passGate = () =>
  new Promise((resolve) => {
    onOpen = resolve;
    enter().catch((error) => {
      turnTo("unfit");
      complain(error);
    });
  });

// Receipt look-up. The answer follows the receipt until it can no longer change.

import { STAGE_PHRASES } from "./batch.js";
import { byId, count, el, note, show } from "../shared/dom.js";

const PATIENCE_MS = 12_000;
const REPEAT_MS = 2000;

let following = new AbortController();

export function forget() {
  following.abort();
  show("finding", []);
}

/** @param {string} receipt */
export async function follow(receipt) {
  forget();
  const { signal } = (following = new AbortController());
  show("finding", [note("Looking…")]);
  /** @type {Node | undefined} */
  let known;
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    const { answer, lasts, cause } = await lookUp(receipt);
    if (!cause) known = answer;
    const shown = known && cause ? [known, note(`That may be out of date: ${cause}.`)] : [answer];
    if (signal.aborted) return;
    show("finding", shown);
    if (isFirst) byId("finding").scrollIntoView({ block: "nearest" });
    if (lasts) return;
    await new Promise((resolve) => setTimeout(resolve, REPEAT_MS));
  }
}

/**
 * The receipt goes in the body, which proxies do not log.
 * @param {string} receipt
 */
async function lookUp(receipt) {
  const none = (/** @type {string} */ cause, lasts = false) => ({
    answer: verdict("warn", "No result:", `${cause}.`),
    lasts,
    cause,
  });
  try {
    const response = await fetch("api/receipt", {
      method: "POST",
      body: receipt,
      signal: AbortSignal.timeout(PATIENCE_MS),
    });
    if (response.status === 413) return none("that is too long to be a receipt", true);
    if (!response.ok) return none(await response.text(), response.status === 422);
    /** @type {Finding} */
    const finding = await response.json();
    const lasts = !["pending", "overdue"].includes(finding.standing);
    return { answer: describe(finding), lasts, cause: "" };
  } catch {
    return none("the gateway does not answer");
  }
}

/** @param {Finding} finding */
function describe(finding) {
  const batch = `Batch ${count(finding.batch)}`;
  const due = `block ${count(finding.deadline)}`;
  const challenge = "Submit the receipt with “veil challenge”.";
  const unlisted = finding.held ? "is not on the ledger yet" : "is not final";
  const stage = finding.stage ? STAGE_PHRASES[finding.stage] : unlisted;
  switch (finding.standing) {
    case "pending":
      if (!finding.held)
        return verdict(
          "warn",
          "In doubt.",
          `No sequencer can show that it still has this receipt. If it is not on the ledger by ${due}, submit it with “veil challenge”.`,
        );
      return verdict("calm", "On its way.", `${batch} ${stage}. Its deadline is ${due}.`);
    case "overdue":
      return verdict(
        "bad",
        "Overdue.",
        `${batch} ${stage}, but was due by ${due}. ${finding.block === null ? challenge : ""}`,
      );
    case "final":
      return verdict(
        "good",
        "Final.",
        `${batch} holds it at index ${count(finding.index)}, and settled in block ${count(finding.block)}.`,
      );
    case "late":
      return verdict(
        "bad",
        "Final, but late.",
        `${batch} settled in block ${count(finding.block)}, after ${due}. The ledger charges the operator’s bond for that.`,
      );
    case "broken":
      return verdict(
        "bad",
        "Broken.",
        finding.block === null
          ? `${batch} can no longer settle as promised. ${challenge}`
          : `${batch} settled in block ${count(finding.block)} without it. ${challenge}`,
      );
  }
}

/**
 * @param {string} tone
 * @param {string} headline
 * @param {string} detail
 */
function verdict(tone, headline, detail) {
  return el(`p.alert.${tone}`, el("b", headline), ` ${detail}`);
}

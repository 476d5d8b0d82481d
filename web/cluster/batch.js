// One batch: its button, and the details that pressing it shows.

import { finalBlock } from "./deadlines.js";
import { count, counted, duration, el, fill, note } from "../shared/dom.js";

/** @type {Record<Stage, string>} */
export const STAGE_PHRASES = {
  sealed: "is waiting for a prover",
  proving: "is being proven",
  proven: "is proven and waiting to be posted",
  included: "is on the ledger and waiting for finality",
};

/**
 * @param {number} number
 * @param {Stage | "final"} stage
 * @param {Job} [job]
 */
export function batchChip(number, stage, job) {
  const chip = el(`button.chip.${stage}`, `${number}`);
  chip.dataset.key = `${number}`;
  chip.ariaLabel = `Batch ${number}`;
  return job ? fill(chip, job.ran_ms / job.expected_ms) : chip;
}

/**
 * @param {State} state
 * @param {number | null} number
 */
export function batchDetails(state, number) {
  if (number === null) return [note("Choose a batch to see its size and its deadline.")];
  const say = (/** @type {string} */ text) => [el("p", `Batch ${count(number)} ${text}`)];
  if (number < (finalBlock(state)?.batches ?? 0)) {
    if (state.late.includes(number)) return say("is final, and was late.");
    const isListed = state.late.length === state.ledger?.late_batches;
    if (isListed || number > Math.min(...state.late)) return say("is final.");
    return say("is final. To learn whether it was late, look up one of its receipts.");
  }
  const batch = state.sequencer?.batches?.find((listed) => listed.number === number);
  if (!batch) return say("is not listed by a sequencer now.");
  const job = batch.jobs.at(-1);
  return say(
    `${STAGE_PHRASES[batch.stage]}. It has ${counted(batch.actions, "action")}, ` +
      `and its deadline is block ${count(batch.deadline)}.` +
      (job ? ` ${work(batch.stage, job)}` : ""),
  );
}

/**
 * An estimate is given only while it can still come true.
 * @param {Stage} stage
 * @param {Job} job
 */
function work(stage, { ran_ms: ran, expected_ms: expected }) {
  const what = stage === "proving" ? "Its proof" : "The proof of its group";
  return expected > Math.max(ran, 1000)
    ? `${what} should take about ${duration(expected)}.`
    : `${what} is under way.`;
}

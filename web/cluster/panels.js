// The batches, the ledger, the provers, the refusals and the nodes.

import { batchChip } from "./batch.js";
import { finalBlock } from "./deadlines.js";
import { count, counted, duration, el, note, size } from "../shared/dom.js";
import { reason } from "./summary.js";

const CHIPS_MAX = 39;
const FINAL_CHIPS = 6;
const BLOCKS_SHOWN = 12;

/** @type {[Stage, string, string][]} */
const STAGES = [
  ["sealed", "Sealed", "waiting for a prover"],
  ["proving", "Proving", "in parallel"],
  ["proven", "Proven", "waiting to be posted in order"],
  ["included", "Included", "a reorg can still undo them"],
];

/** @param {State} state */
export function batches(state) {
  const { sequencer, blocks } = state;
  if (!sequencer) return [note("No sequencer answers.")];
  if (!sequencer.batches) return [note("No builder answers.")];
  const columns = STAGES.map(([stage, title, meaning]) => {
    const here = sequencer.batches.filter((batch) => batch.stage === stage);
    const chips = here
      .slice(0, CHIPS_MAX)
      .map((batch) => batchChip(batch.number, stage, batch.jobs.at(-1)));
    if (here.length > CHIPS_MAX) chips.push(el("span.chip.muted", `+${here.length - CHIPS_MAX}`));
    return column(stage, title, count(here.length), meaning, chips);
  });
  const final = finalBlock(state)?.batches ?? 0;
  const shown = Math.min(final, FINAL_CHIPS);
  const chips = Array.from({ length: shown }, (_, at) => batchChip(final - shown + at, "final"));
  return [
    el(
      "div.stages",
      ...columns,
      column("final", "Final", blocks ? count(final) : "Unknown", "settled for good", chips),
    ),
  ];
}

/**
 * @param {string} stage
 * @param {string} title
 * @param {string} total
 * @param {string} meaning
 * @param {Node[]} chips
 */
function column(stage, title, total, meaning, chips) {
  return el(
    `div.stage.${stage}`,
    el("h3", title, el("b", total)),
    note(meaning),
    el("div.chips", ...chips),
  );
}

/** @param {State} state */
export function ledger({ chain, blocks }) {
  const head = blocks?.at(-1);
  if (!blocks || !head)
    return [note(blocks ? "No blocks yet." : "The base ledger does not answer.")];
  const cards = blocks.map((block, at) => {
    const parent = blocks[at - 1] ?? { batches: 0, reorgs: 0 };
    const isFinal = block.height <= head.height - chain.finality_blocks;
    const posted = block.batches - parent.batches;
    return el(
      `div.block.${isFinal ? "final" : "included"}`,
      el("b", count(block.height)),
      posted ? el("span", counted(posted, "batch", "batches")) : el("span.muted", "no batch"),
      el("span.muted", size(block.bytes)),
      block.reorgs > parent.reorgs ? el("span.reorg", "reorg") : "",
    );
  });
  const summary =
    `A block every ${chain.block_time_ms / 1000} s. The last ${chain.finality_blocks} can still be replaced. ` +
    `${counted(head.reorgs, "reorg")} so far.`;
  return [el("div.blocks", ...cards.slice(-BLOCKS_SHOWN)), note(summary)];
}

/** @param {State} state */
export function provers({ sequencer }) {
  if (!sequencer) return [note("No sequencer answers.")];
  if (!sequencer.batches) return [note("No builder answers.")];
  if (!sequencer.provers.length) return [note("No prover has checked in.")];
  const jobs = sequencer.batches.flatMap((batch) => batch.jobs.map((job) => ({ batch, job })));
  const rows = sequencer.provers.map(({ name, slots, state, proofs }, position) => {
    const chips = jobs
      .filter(({ job }) => job.prover === position)
      .map(({ batch, job }) => batchChip(batch.number, batch.stage, job));
    const idle = {
      up: el("span.muted", "idle"),
      down: el("b.bad", "down"),
      barred: el("b.bad", "barred for a wrong proof"),
    };
    return [
      name,
      chips.length ? el("div.chips", ...chips) : idle[state],
      `${chips.length} of ${slots}`,
      count(proofs),
    ];
  });
  const pace =
    `Admission allows ${duration(sequencer.full_proof_ms)} to prove a full batch: an assumption, until large batches have been timed. ` +
    `${counted(sequencer.out_of_order, "proof")} arrived out of order. The counts are those of one builder, since it started.`;
  return [table(["Prover", "Batches", "Slots", "Proofs"], rows), note(pace)];
}

/** @param {State} state */
export function refusals({ gateway }) {
  if (!gateway.refusals.length)
    return [
      note(
        "None since it started. A wallet that sees trouble in the status may send nothing, and is not counted.",
      ),
    ];
  const rows = gateway.refusals
    .toSorted((one, other) => one.seconds_ago - other.seconds_ago)
    .map(({ kind, count: total, seconds_ago: ago }) => [
      reason(kind),
      count(total),
      ago < 2 ? el("b.bad", "now") : `${duration(ago * 1000)} ago`,
    ]);
  return [table(["Reason", "Actions", "Last"], rows)];
}

/** @param {State} state */
export function nodes(state) {
  const chips = state.nodes.map(({ name, condition }) =>
    el(`span.node.${condition}`, name, condition === "up" ? "" : el("b", ` ${condition}`)),
  );
  return [el("div.chips", ...chips)];
}

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 */
function table(headings, rows) {
  const head = el("tr", ...headings.map((heading) => el("th", heading)));
  return el("table", head, ...rows.map((row) => el("tr", ...row.map((cell) => el("td", cell)))));
}

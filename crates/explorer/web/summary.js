// The warnings and the four figures at the top of the page.

import { blocksUsed, finalBlock } from "./deadlines.js";
import { count, counted, duration, el, fill, note } from "./dom.js";

/** The ledger's price for a public swap. */
const SWAP_GAS = 120_000;

/** @type {Record<string, string>} */
const REASONS = {
  proving_backlog: "Too many batches are waiting for proofs",
  posting_backlog: "Too many batches are waiting to be posted",
  no_builder: "No builder is working",
  no_provers: "No prover is working",
  ledger_stalled: "The base ledger is stalled or out of reach",
  no_quorum: "The sequencer has no quorum",
  no_room: "The sequencer is short of disk or memory",
  no_funds_for_posts: "The operator cannot pay for posts",
  winding_down: "The bond is used up, or the rollup is frozen",
  fencing: "The sequencers first settle a batch that rules out any that they lost",
  behind_ledger: "The sequencers' data is older than the ledger or a receipt",
  ledger_rolled_back: "The base ledger has lost final blocks",
  ledger_full: "The base ledger is short of disk",
  unreachable: "No sequencer with a quorum can be reached",
  lapsed: "An order's time has run out",
  overloaded: "Too many actions are waiting",
  rate_limited: "A client is over its rate limit",
  malformed: "The action cannot be decoded",
  oversized: "The action is too large",
  invalid: "The action breaks a rule",
  expired: "An order has expired",
  spent: "A note is already spent",
  unknown_note: "A note does not exist yet",
  refused_before: "The action was refused before",
};

/** @param {string} kind */
export const reason = (kind) => REASONS[kind] ?? kind;

/** @param {State} state */
export const refusing = ({ sequencer }) => (sequencer ? sequencer.refusing : "no_quorum");

/** @param {State} state */
export function alerts(state) {
  const { chain, nodes, sequencer, blocks, ledger, stranded } = state;
  const down = [
    ...nodes.filter((node) => node.condition === "down"),
    ...(sequencer?.batches ? sequencer.provers : []).filter((prover) => prover.state === "down"),
  ];
  const missed = down.map((node) => node.name).filter((name) => stranded.includes(name));
  const refusal = refusing(state);
  const overdue = blocksUsed(state)?.filter((used) => used > chain.deadline_blocks).length;
  const late = ledger?.late_batches ?? 0;
  return [
    refusal &&
      el("p.alert.bad", `New trades are refused. ${reason(refusal)}. ${outlook(ledger, overdue)}`),
    stranded.length > 0 &&
      el(
        "p.alert.bad",
        `An exchange has no leader, so it takes no orders and no cancels. Its members: ${stranded.join(", ")}.` +
          (missed.length
            ? ` A member that has restarted waits for all the others, so start ${missed.join(", ")}.`
            : ""),
      ),
    !blocks && el("p.alert.bad", "The base ledger does not answer."),
    !!overdue &&
      el(
        "p.alert.bad",
        `${counted(overdue, "batch is", "batches are")} past the deadline, and not final yet.`,
      ),
    late > 0 &&
      el(
        "p.alert.warn",
        `${counted(late, "batch", "batches")} settled after the deadline so far, which burned bond.` +
          (state.late.length
            ? ` The latest: ${state.late.map((it) => `batch ${count(it)}`).join(", ")}.`
            : ""),
      ),
    sequencer?.leads === false &&
      el("p.alert.warn", "No sequencer leads, so batches and provers may be out of date."),
    down.length > 0 && el("p.alert.warn", `Down: ${down.map((node) => node.name).join(", ")}`),
  ].filter((alert) => alert instanceof Node);
}

/**
 * What refusals mean for the receipts that have been given.
 * @param {Ledger | null} ledger
 * @param {number | undefined} overdue
 */
function outlook(ledger, overdue) {
  if (ledger?.frozen) return "The rollup is frozen, so no more receipts will settle.";
  if (overdue === undefined)
    return "Whether receipts will settle in time is unknown; look one up below.";
  return overdue ? "" : "No unsettled receipt has passed its deadline.";
}

/** @param {State} state */
export function trades(state) {
  const verdict = refusing(state)
    ? el("p.figure.bad", "Refusing")
    : state.stranded.length
      ? el("p.figure.bad", "Exchange down")
      : el("p.figure.good", "Accepting");
  const head = state.blocks?.at(-1);
  return [verdict, note(head ? `${counted(head.actions, "action")} on the ledger` : "")];
}

/** @param {State} state */
export function oldest(state) {
  const { chain, sequencer, blocks } = state;
  const used = blocksUsed(state);
  if (!blocks) return unknown("The base ledger does not answer");
  if (!sequencer) return unknown("No sequencer answers");
  if (!sequencer.batches) return unknown("No builder answers");
  if (!used)
    return unknown(sequencer.leads ? reason(sequencer.refusing ?? "") : "No sequencer leads");
  const [most, allowed] = [Math.max(0, ...used), chain.deadline_blocks];
  const tone = most > allowed ? "bad" : most > allowed / 2 ? "warn" : "good";
  return [
    el("p.figure", used.length ? counted(most, "block") : "None sealed"),
    fill(el(`div.meter.${tone}`), most / allowed),
    note(
      `The deadline is ${duration(chain.block_time_ms * allowed)}, counted as ${allowed} blocks`,
    ),
  ];
}

/** @param {State} state */
export function fee({ chain, blocks }) {
  if (chain.fee_units === null) return unknown("The base ledger does not answer");
  const amount = (chain.fee_units / 10 ** chain.fee_decimals).toFixed(chain.fee_decimals);
  const gas = chain.fee_units * chain.gas_per_fee_unit;
  const lines = [
    el("p.figure", `${amount} ${chain.fee_symbol}`),
    note(`${count(gas)} gas, ${count((100 * gas) / SWAP_GAS)}% of a public swap`),
  ];
  const [first, last] = [blocks?.at(0), blocks?.at(-1)];
  if (first && last && last.actions > first.actions) {
    const each = (last.posting_gas - first.posting_gas) / (last.actions - first.actions);
    lines.push(note(`Posting now costs ${count(each)} gas each`));
  }
  return lines;
}

/** @param {State} state */
export function settled({ chain, blocks }) {
  const block = finalBlock({ chain, blocks });
  if (!blocks) return unknown("The base ledger does not answer");
  if (!block) return [el("p.figure", "0 actions"), note("No block is final yet")];
  return [
    el("p.figure", counted(block.actions, "action")),
    note(`in ${counted(block.batches, "final batch", "final batches")}`),
    note(counted(block.nullifiers, "nullifier")),
  ];
}

/** @param {string} why */
function unknown(why) {
  return [el("p.figure.muted", "Unknown"), note(why)];
}

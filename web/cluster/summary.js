// The warnings and the four figures at the top of the page.

import { blocksUsed, finalBlock } from "./deadlines.js";
import { count, counted, duration, el, fill, note } from "../shared/dom.js";

/** The ledger's price for a public swap. */
const SWAP_GAS = 120_000;

const FROZEN =
  "The rollup is frozen for good, so it takes no trades and no more receipts will settle. " +
  "Take your funds out with “veil wallet exit --wait”, which needs only your phrase and the ledger.";
const UNLISTED =
  "This gateway lacks the cluster’s list of nodes, so it shows only sequencers and the ledger. " +
  "Run “veil cluster upgrade”, and copy nodes.json into its folder.";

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
  needs_upgrade: "The chain waits for its operator to start the latest rules",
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

/**
 * Why trades are refused: in the page's own words if the leader gives the cause, and else in the verdict's.
 * @param {State} state
 */
function refusal({ sequencer, verdict }) {
  if (verdict.accepting) return null;
  if (sequencer?.leads && sequencer.refusing) return reason(sequencer.refusing);
  return (verdict.refusing ?? "").replace(/^./, (first) => first.toUpperCase());
}

/** @param {State} state */
export function alerts(state) {
  const { chain, nodes, removed, sequencer, blocks, ledger, verdict } = state;
  const named = (/** @type {string} */ condition) =>
    nodes.filter((node) => node.condition === condition).map((node) => node.name);
  const provers = (sequencer?.batches ? sequencer.provers : [])
    .filter((prover) => prover.state === "down" && !removed.includes(prover.name))
    .map((prover) => prover.name);
  const [down, silent] = [[...new Set([...named("down"), ...provers])], named("silent")];
  const cause = refusal(state);
  const overdue = blocksUsed(state)?.filter((used) => used > chain.deadline_blocks).length;
  const late = ledger?.late_batches ?? 0;
  return [
    ledger?.frozen
      ? el("p.alert.bad", FROZEN)
      : cause && el("p.alert.bad", `New trades are refused. ${cause}. ${outlook(overdue)}`),
    ...verdict.exchanges.map(({ trouble }) => trouble && el("p.alert.bad", `${trouble}.`)),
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
    down.length > 0 && el("p.alert.warn", `Down: ${down.join(", ")}`),
    silent.length > 0 && el("p.alert.warn", `Not answering: ${silent.join(", ")}`),
    ...verdict.warnings.map((warning) => el("p.alert.warn", warning)),
    !state.knows_every_node && el("p.alert.warn", UNLISTED),
  ].filter((alert) => alert instanceof Node);
}

/**
 * What refusals mean for the receipts that have been given.
 * @param {number | undefined} overdue
 */
function outlook(overdue) {
  if (overdue === undefined)
    return "Whether receipts will settle in time is unknown; look one up below.";
  return overdue ? "" : "No unsettled receipt has passed its deadline.";
}

/** @param {State} state */
export function trades(state) {
  const { trading, accepting } = state.verdict;
  const verdict =
    trading === false
      ? el("p.figure.bad", accepting ? "Exchange down" : "Refusing")
      : el("p.figure.good", trading ? "Accepting" : "Accepting swaps");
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
    // To show whether the open batch has a receipt would show when a trade was made.
    el("p.figure", used.length ? counted(most, "block") : "New, or none"),
    ...(used.length ? [] : [note("If any receipt is waiting, it is in the open batch")]),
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

// The JSON of /api/state and /api/receipt. The Rust side is in src/state.rs and src/receipt.rs.

type Stage = "sealed" | "proving" | "proven" | "included";

interface State {
  chain: Chain;
  nodes: { name: string; condition: "leader" | "up" | "waiting" | "silent" | "down" }[];
  removed: string[];
  knows_every_node: boolean;
  verdict: Verdict;
  late: number[];
  sequencer: Sequencer | null;
  blocks: Block[] | null;
  ledger: Ledger | null;
  gateway: { refusals: { kind: string; count: number; seconds_ago: number }[] };
}

/** The same as in `veil cluster status --json`. */
interface Verdict {
  /** Null if swaps are accepted, but the gateway cannot know of the exchanges. */
  trading: boolean | null;
  accepting: boolean;
  refusing: string | null;
  exchanges: { name: string; trading: boolean; trouble: string | null }[];
  warnings: string[];
}

interface Chain {
  id: string;
  block_time_ms: number;
  deadline_blocks: number;
  finality_blocks: number;
  fee_units: number | null;
  fee_symbol: string;
  fee_decimals: number;
  gas_per_fee_unit: number;
}

interface Ledger {
  late_batches: number;
  bond: number;
  frozen: boolean;
  stalled: boolean;
}

type Sequencer = {
  leads: boolean;
  knows_every_receipt: boolean;
  refusing: string | null;
  final_batches: number | null;
} & (Overview | { batches?: undefined });

/** It comes from a builder, if one answers. */
interface Overview {
  batches: Batch[];
  provers: { name: string; slots: number; state: "up" | "down" | "barred"; proofs: number }[];
  oldest_age_ms: number;
  full_proof_ms: number;
  out_of_order: number;
}

interface Batch {
  number: number;
  stage: Stage;
  actions: number;
  deadline: number;
  age_ms: number;
  jobs: Job[];
}

interface Job {
  prover: number;
  ran_ms: number;
  expected_ms: number;
}

interface Block {
  height: number;
  bytes: number;
  reorgs: number;
  batches: number;
  actions: number;
  nullifiers: number;
  posted_bytes: number;
  posting_gas: number;
}

type Finding = {
  batch: number;
  index: number;
  deadline: number;
  stage: Stage | null;
  held: boolean;
} & (
  | { standing: "pending" | "overdue" | "broken"; block: number | null }
  | { standing: "final" | "late"; block: number }
);

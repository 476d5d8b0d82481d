#!/usr/bin/env bash
# Sends one load through a new local cluster with real proofs, and prints its figures as a line of JSON.
# It uses only commands that every release has, so that two builds can take turns.
set -euo pipefail

if [[ $# -eq 0 ]]; then
  cat >&2 <<'END'
Usage: benches/compare.sh OPTIONS_OF_VEIL_LOAD...
Needs jq. VEIL names the program, and FLAGS go to `veil cluster up`.
KILL=ROLE@SECOND kills that role's leader in that second of the load, and leaves it down.
END
  exit 2
fi
veil=${VEIL:-target/release/veil}
work=$(mktemp -d)
cluster=$work/cluster
trap 'jobs -p | xargs -r kill || true; "$veil" cluster down --dir "$cluster" >/dev/null; rm -rf "$work"' EXIT

nodes() { "$veil" cluster status --dir "$cluster" --json | jq -r ".nodes[] | $1"; }

# Prints each running node's role, and the clock ticks that it has used, times SIGN.
ticks() {
  nodes 'select(.pid) | "\(.role) \(.pid)"' | while read -r role pid; do
    awk -v role="$role" -v sign="$1" '{ print role, sign * ($14 + $15) }' "/proc/$pid/stat"
  done
}

read -ra flags <<<"${FLAGS:---block-time 4s --proof-cost 0s}"
"$veil" cluster up --dir "$cluster" --detach "${flags[@]}" >/dev/null
# The load stands for many clients, and would meet the limits of one.
"$veil" cluster down --dir "$cluster" >/dev/null
find "$cluster" -maxdepth 2 -regex '.*/\(exchange\|gateway\)[^/]*/node.toml' -exec \
  sed -i -E 's/^(streams|connections) = .*/\1 = 60000/; s/^(actions_per_second) = .*/\1 = 2000000/' {} +
"$veil" cluster up --dir "$cluster" --detach >/dev/null

"$veil" load --cluster "$cluster" --out "$work/out" --patience 2m "$@" >"$work/log" 2>&1 &
load=$!
while [[ ! -e $work/out/started && -e /proc/$load ]]; do sleep 0.1; done
ticks -1 >"$work/ticks"
if [[ -n ${KILL:-} ]]; then
  sleep "${KILL#*@}"
  kill -9 "$(nodes "select(.role == \"${KILL%@*}\" and .leader).pid")"
fi
status=0
wait "$load" || { status=$? && tail -n 2 "$work/log" >&2; }
ticks 1 >>"$work/ticks"

# A killed node's time is lost with it, so such a run gives none.
[[ -z ${KILL:-} ]] || : >"$work/ticks"
jq -c --rawfile ticks "$work/ticks" --argjson hz "$(getconf CLK_TCK)" '
  .final as $trades
  | { offered, refused, unknown, final, late, broken, traders, recovered_exactly, extra_actions, settled_per_s,
      receipt_ms, longest_pause_ms, final_p99_s: .final_s.p99, posted_bytes_per_trade, gas_per_trade,
      refusal_reasons: (.refusal_reasons | with_entries(.key |= .[:40])),
      cpu_us: (reduce ($ticks | scan("(.+) (.+)")) as [$role, $used]
        ({}; .[$role] += ($used | tonumber) * 1e6 / $hz / ([$trades, 1] | max))) }
  | walk(if type == "number" then . * 10 | round / 10 else . end)' "$work/out/summary.json"
exit "$status"

#!/usr/bin/env bash
# Sends fills straight to a local group of sequencers, and prints what each of their threads pays for one.
# The nodes have a stand-in for proofs, so this says nothing of settlement.
set -euo pipefail

if [[ $# -lt 3 ]]; then
  cat >&2 <<'END'
Usage: benches/order-log.sh RESTING_ORDERS SECONDS RATE... [--moves SHARE] [--turn TIME]
Needs jq, ss and `cargo build --release --workspace --bin veil-unproven --example order_log`.
VEIL names the program to measure, and EXAMPLES the folder of the example.
FLAGS go to `veil cluster up`. DURING is run beside each run.
END
  exit 2
fi
veil=${VEIL:-target/release/veil-unproven}
examples=${EXAMPLES:-target/release/examples}
work=$(mktemp -d)
cluster=$work/cluster
trap 'jobs -p | xargs -r kill || true; "$veil" cluster down --dir "$cluster" >/dev/null; rm -rf "$work"' EXIT

# nodes FILTER
nodes() { "$veil" cluster status --dir "$cluster" --json | jq -r ".nodes[] | $1" || true; }

# Prints each thread's node, its name and the clock ticks that it has used.
ticks() {
  while read -r name pid; do
    sed -E "s/^[0-9]+ \((.*)\)/$name \1/" /proc/"$pid"/task/*/stat 2>/dev/null || true
  done <"$work/measured" | awk '{ sub(/-?[0-9]+$/, "", $2); print $1, $2, $14 + $15 }'
}

# Prints the bytes that the leader has sent on its open connections.
sent() {
  ss --tcp --info --numeric --processes --oneline | grep "pid=$(awk '$1 == "leader" { print $2 }' "$work/measured")," |
    grep -o 'bytes_sent:[0-9]*' | awk -F: '{ sum += $2 } END { printf "%.0f", sum }'
}

# costs FILLS
costs() {
  ticks | awk -v scale="$((1000000 / $(getconf CLK_TCK)))" -v fills="$1" '
    { used[$1 " " $2] += (FILENAME == "-" ? $3 : -$3) * scale / fills }
    END { for (thread in used) if (used[thread] >= 0.3) print thread, used[thread] }' "$work/before" - | sort |
    awk '{ all[$1] += $3; parts[$1] = parts[$1] sprintf(", %s %.1f", $2, $3) }
      END { for (node in all) printf "  %s: %.1f us a fill%s\n", node, all[node], parts[node] }' | sort
}

read -ra flags <<<"${FLAGS:-}"
"$veil" cluster up --dir "$cluster" --detach --builders 1 --gateways 1 --exchanges 4 --exchange-members 1 \
  --proof-cost 0s --block-time 3s --provers 1 --prover-slots 32 "${flags[@]}" >/dev/null
nodes 'select(.role | test("sequencer|builder")) | "\(if .leader and .role == "sequencer" then "leader" else .name end) \(.pid)"' >"$work/measured"
# The example takes the place of the exchanges.
for name in $(nodes 'select(.role == "exchange").name'); do "$veil" cluster stop --dir "$cluster" "$name" >/dev/null; done

"$examples/order_log" "$cluster" "$@" | while read -r line; do
  if [[ $line == start ]]; then
    ticks >"$work/before"
    sent_before=$(sent)
    "${DURING:-true}" "$work/measured" </dev/null &
  else
    echo "$line"
    costs "${line%% *}"
    echo "  the leader sent $((($(sent) - sent_before) / ${line%% *})) bytes a fill"
  fi
done

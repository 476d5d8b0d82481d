#!/usr/bin/env bash
# Sends `veil load` through a local cluster, and prints what each process pays for a receipt.
# One machine cannot prove such rates for long, so the provers get only idle CPU time, and the run ends with its trading.
set -euo pipefail

if [[ $# -eq 0 ]]; then
  cat >&2 <<'END'
Usage: benches/whole-path.sh OPTIONS_OF_VEIL_LOAD...
Needs jq. VEIL names the program, and FLAGS go to `veil cluster up`.
With UNTIL=recovered, it also waits for finality and checks every balance.
END
  exit 2
fi
veil=${VEIL:-target/release/veil}
work=$(mktemp -d)
cluster=$work/cluster
trap 'jobs -p | xargs -r kill || true; "$veil" cluster down --dir "$cluster" >/dev/null; rm -rf "$work"' EXIT

# nodes FILTER
nodes() { "$veil" cluster status --dir "$cluster" --json | jq -r ".nodes[] | $1"; }

# Prints each process's name, and the clock ticks that it has used.
ticks() {
  while read -r name pid; do
    awk -v name="$name" '{ print name, $14 + $15 }' "/proc/$pid/stat"
  done <"$work/processes"
}

read -ra flags <<<"${FLAGS:---block-time 8s --provers 2 --prover-slots 8}"
"$veil" cluster up --dir "$cluster" --detach --builders 1 --proof-cost 0s "${flags[@]}" >/dev/null
# The tool stands for many clients, and would meet the limits of one.
"$veil" cluster down --dir "$cluster" >/dev/null
sed -i -E 's/^(streams|connections) = .*/\1 = 60000/; s/^(actions_per_second) = .*/\1 = 2000000/' \
  "$cluster"/{exchange,gateway}*/node.toml
"$veil" cluster up --dir "$cluster" --detach --resume-orders >/dev/null
nodes '"\(.role)\(if .leader then "-leader" else "s" end) \(.pid)"' >"$work/processes"
awk '/^prover/ { print "/proc/" $2 "/task" }' "$work/processes" | xargs -n 1 ls | xargs renice 19 >/dev/null || true
sed -i -E '/^(ledger|prover)/d' "$work/processes"

mkfifo "$work/lines"
"$veil" load --cluster "$cluster" --out "$work/out" "$@" >"$work/lines" 2>&1 &
load=$!
echo "load $load" >>"$work/processes"
before=
while read -r line; do
  [[ $line == *funding* ]] || echo "$line"
  [[ $line != *"${UNTIL:-settling}"* ]] || break
  [[ $line =~ trading:.*\ ([0-9]+)\ receipted ]] || continue
  ticks >"$work/now"
  if [[ -n $before && ${BASH_REMATCH[1]} -gt $before ]]; then
    paste "$work/before" "$work/now" |
      awk -v scale="$((1000000 / $(getconf CLK_TCK)))" -v receipts=$((BASH_REMATCH[1] - before)) '
        { used[$1] += ($4 - $2) * scale / receipts }
        END { for (name in used) printf "%s %.0f\n", name, used[name] }' | sort | xargs echo -n "  us:"
    awk '/VmRSS/ { printf "; load %d MB\n", $2 / 1000 }' "/proc/$load/status"
  fi
  mv "$work/now" "$work/before"
  before=${BASH_REMATCH[1]}
done <"$work/lines"

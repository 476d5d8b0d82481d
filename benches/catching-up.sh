#!/usr/bin/env bash
# Measures what wallets download to catch up. docs/performance.md explains the figures.
set -euo pipefail

if [[ $# -ne 2 ]]; then
  cat >&2 <<'END'
Usage: benches/catching-up.sh CLUSTER PHRASES
  CLUSTER is the directory of a running cluster that has no traffic now, and PHRASES is the
  phrases.csv of an earlier `veil load` on it. The quietest trader there exits.
Needs jq and GNU time. VEIL names the program to measure. The bytes are all that DEVICE (lo)
receives meanwhile, so on one machine they include the nodes' own traffic.
END
  exit 2
fi
veil=${VEIL:-target/release/veil}
cluster=$1
phrases=$2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export VEIL_PASSPHRASE=benchmark
ledgers=$(grep -o 'veil://ledger@[^"]*' "$cluster/cluster.toml" | paste -sd,)
traders=$(($(wc -l <"$phrases") - 1))

received() {
  awk -F'[: ]+' -v device="${DEVICE:-lo}" '{ sub(/^ +/, "") } $1 == device { print $2 }' /proc/net/dev
}

# measure LABEL WALLET ARGUMENTS...
measure() {
  local before
  before=$(received)
  command time -o "$work/time" -f '%e %M' "$veil" wallet "${@:3}" --wallet "$work/$2" --json \
    >"$work/$2.json" 2>"$work/log" || { cat "$work/log" >&2 && exit 1; }
  awk -v label="$1" -v bytes="$(($(received) - before))" \
    '{ printf "%s: %.2f s, %.2f MB received, %d MB of memory\n", label, $1, bytes / 1e6, $2 * 1.024 / 1000 }' \
    "$work/time"
}

# restore TRADER WAY ARGUMENTS...
restore() {
  awk -F, -v trader="$1" '$1 == trader { print $2 }' "$phrases" |
    measure "restore trader $1, $2" "$1-$2" restore "${@:3}"
}

for trader in $((traders / 100)) $((traders / 10)) $((traders - 1)); do
  restore "$trader" operator --cluster "$cluster"
  restore "$trader" replicas --ledger "$ledgers"
  restore "$trader" replica --ledger "${ledgers%%,*}"
  for way in operator replicas; do
    diff <(jq .balances "$work/$trader-$way.json") <(jq .balances "$work/$trader-replica.json")
  done
done
measure balance "$trader-operator" balance --cluster "$cluster"
measure exit "$trader-operator" exit --ledger "$ledgers"

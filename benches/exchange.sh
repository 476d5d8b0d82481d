#!/usr/bin/env bash
# Starts a local cluster, and runs the example `exchange_stress` on it once for each argument, with those flags.
# VEIL and STRESS name the two programs. EXCHANGE_CORES confines the exchange. It needs jq.
set -Eeuo pipefail

veil=${VEIL:-target/release/veil}
stress=${STRESS:-target/release/examples/exchange_stress}
work=$(mktemp -d)
cluster=$work/cluster
trap '"$veil" cluster down --dir "$cluster" >/dev/null; rm -rf "$work"' EXIT

up() { "$veil" cluster up --dir "$cluster" --detach "$@" >/dev/null 2>&1; }
pids() {
  "$veil" cluster status --dir "$cluster" --json |
    jq -r --arg role "$1" '[.nodes[] | select(.role == $role).pid] | join(",")'
}

up --block-time 1s --proof-cost 0s --exchange-members 1 --builders 1 --gateways 1
# All of the traders have one address.
exchange=$(pids exchange)
sed -i -E 's/^streams = .*/streams = 65535/; s/^actions_per_second = .*/actions_per_second = 100000000/' \
  "$cluster"/exchange-0/node.toml
kill "$exchange"
while [[ -e /proc/$exchange/exe ]]; do sleep 0.1; done
up
exchange=$(pids exchange)
[[ -z ${EXCHANGE_CORES:-} ]] || taskset -apc "$EXCHANGE_CORES" "$exchange" >/dev/null

for flags; do
  echo "$flags, on process $exchange:"
  read -ra words <<<"$flags"
  "$stress" --cluster "$cluster" --pids "$exchange,$(pids sequencer)" "${words[@]}"
done

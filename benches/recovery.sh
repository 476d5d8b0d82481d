#!/usr/bin/env bash
# Times a wiped builder, a backup and a restore on real history, and again on ten times as much.
# Usage: benches/recovery.sh NEW_DIR RATE SECONDS
set -euo pipefail
mkdir "$1" && cd "$1"
rate=$2 seconds=$3
trap 'veil cluster down' EXIT

# Prints the time from the builder's start until it has its trees.
wipe_builder() {
  veil cluster stop builder-1 >/dev/null
  rm -r cluster/builder-1/{data,node.log}
  veil cluster start builder-1 >/dev/null
  TIMEFORMAT="builder from $1: %R s"
  time until grep -q "at the ledger's final batch" cluster/builder-1/node.log; do sleep 0.01; done
}

veil cluster up --detach --builders 2 --exchanges 0 --block-time 3s --proof-cost 0s >/dev/null
for times in 1 9; do
  veil load --cluster cluster --out "run-$times" --rate "$rate" --traders 300 --seconds $((times * seconds)) >/dev/null 2>&1
  veil cluster status | grep -E 'Batches|Nullifiers'
  for _ in 1 2 3; do
    wipe_builder "another builder"
    veil cluster stop builder-0 >/dev/null
    wipe_builder "the ledger"
    veil cluster up --detach >/dev/null
  done
  TIMEFORMAT="backup: %R s"
  time veil cluster backup --to "backup-$times"
  veil cluster down >/dev/null
  rm -r cluster/*/data
  TIMEFORMAT="restore, until trades are taken: %R s"
  time veil cluster restore --from "backup-$times" --yes >/dev/null 2>&1
done

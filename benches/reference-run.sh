#!/usr/bin/env bash
# Sends the reference traffic to a local cluster with real proofs, breaks the cluster meanwhile, and
# judges the record. journal/reference-run.md has a run.
set -Eeuo pipefail
trap 'echo "failed at line $LINENO" >&2' ERR

if [[ $# -ne 4 ]]; then
  cat >&2 <<'END'
Usage: benches/reference-run.sh OUT RATE TRADERS SECONDS
OUT must not exist. Needs jq and curl. VEIL and VEIL_FAULTS name the programs, AGED is the number of
nullifiers (200000000), SLOTS those of each of three provers (3), and CACHE a directory for the
nullifier sets' derived files (OUT/cache).
END
  exit 2
fi
veil=$(realpath "${VEIL:-target/release/veil}")
checker=$(realpath "${VEIL_FAULTS:-target/release/veil-faults}")
mkdir "$1"
cd "$1"
seconds=$4
traffic=(--rate "$2" --traders "$3" --seconds "$seconds" --seed 1)
cache=${CACHE:-$PWD/cache}/veil-$$
export VEIL_CLUSTER=cluster

say() { echo "$(date -u +%T) $*"; }
now_ms() { date +%s%3N; }
status() { "$veil" cluster status --json; }
start() { "$veil" cluster start "$1" >/dev/null; }
monitor() { status | jq -r --arg name "$1" '.nodes[] | select(.name == $name).monitor | rtrimstr("/")'; }
await_ready() { curl -fs -o /dev/null --retry 900 --retry-delay 1 --retry-all-errors "$(monitor "$1")/ready"; }
leader() { status | jq -er --arg role "$1" 'first(.nodes[] | select(.role == $role and .leader).name)'; }
posts() { [[ $(curl -fs "$(monitor "$1")/metrics") == *$'\nveil_posting 1'* ]]; }
poster() { if posts builder-0; then echo builder-0; else echo builder-1; fi; }

crash() {
  kill -KILL "$(cat "cluster/$1/node.pid")"
  sleep "$2"
  start "$1"
}
pause() {
  kill -STOP "$(cat "cluster/$1/node.pid")"
  sleep "$2"
  kill -CONT "$(cat "cluster/$1/node.pid")"
}
reorg() { "$veil" ledger reorg --depth "$1" --transactions "$2" >/dev/null; }

# fault crash|pause NODE SECONDS, or fault reorg DEPTH TRANSACTIONS. It lasts until the node is ready.
fault() {
  local from
  from=$(now_ms)
  "$@"
  [[ $1 == reorg ]] || await_ready "$2"
  echo "$from,$(now_ms),$*" >>faults.csv
  say "$*: over after $(($(now_ms) - from)) ms"
}

play() {
  case $1 in
    1) fault crash "$(leader sequencer)" 15 ;;
    2) fault crash "$(leader ledger)" 15 ;;
    3) fault crash "$(poster)" 20 ;;
    4) fault reorg 3 mixed ;;
    5) fault crash gateway-0 15 ;;
    6) fault crash prover-0 30 ;;
    7) fault pause "$(leader sequencer)" 15 ;;
    8) fault pause "$(leader ledger)" 15 ;;
    9) fault pause "$(poster)" 20 ;;
    10) fault reorg 2 drop ;;
    11) fault pause gateway-1 15 ;;
    12) fault pause prover-1 30 ;;
    13) fault reorg 3 reorder && fault crash "$(leader sequencer)" 15 ;;
    14) fault reorg 1 drop && fault crash "$(leader ledger)" 15 ;;
  esac
}

printf '%s 127.0.0.1\n' ledger{,,} sequencer{,,} builder{,} gateway{,} prover{,,} >hosts
"$veil" cluster init --hosts hosts --out cluster --aged "${AGED:-200000000}" >/dev/null
sed -i 's/^local = false/local = true/' cluster/cluster.toml
sed -i "s/^\[prover\]$/&\nslots = ${SLOTS:-3}/" cluster/prover-*/node.toml
for node in cluster/{sequencer,builder}-*; do
  sed -i "s|^\[[a-z]*\.cache\]$|&\ndir = \"$cache/${node#*/}\"|" "$node/node.toml"
done
trap 'jobs -p | xargs -r kill; "$veil" cluster down >/dev/null; rm -rf "$cache"' EXIT

say "starting $("$veil" --version)"
for node in ledger-{0..2} sequencer-{0..2}; do start "$node"; done
await_ready sequencer-0
for node in builder-{0,1}; do start "$node"; done
for node in builder-{0,1}; do await_ready "$node"; done
"$veil" cluster up --detach

say funding
echo start_ms,end_ms,what >faults.csv
"$veil" load --cluster cluster --out load "${traffic[@]}" >load.txt 2>load.log &
load=$!
while [[ ! -s load/started ]]; do kill -0 "$load" && sleep 0.2; done
say trading
for step in {1..14}; do
  while (($(now_ms) < $(cat load/started) + step * seconds * 1000 / 15)); do sleep 0.2; done
  play "$step"
done
failed=0
wait "$load" || failed=1
say "the load has ended"
cat load.txt

"$veil" ledger export --out ledger.export
status >status.json
"$veil" cluster down
mkdir logs
for node in cluster/*/node.log; do cp "$node" "logs/$(basename "${node%/*}").log"; done
# The audit needs their room.
rm -r "$cache" cluster/sequencer-*/data
"$checker" check --load load --export ledger.export --faults faults.csv --node-files logs "${traffic[@]}" >check.txt &
judge=$!
"$veil" audit --file ledger.export --scratch . --json | tee audit.json || failed=1
wait "$judge" || failed=1
cat check.txt
say "done, with status $failed"
((failed == 0))

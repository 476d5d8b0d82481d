#!/usr/bin/env bash
# Measures a local cluster, and prints one line for each figure. docs/performance.md explains them.
set -Eeuo pipefail
trap 'echo "failed at line $LINENO: $(tail -n 2 "$work/log")" >&2' ERR

usage() {
  cat >&2 <<'END'
Usage: benches/one-machine.sh traffic RATE TRADERS SECONDS [FLAGS]
         Sends the reference traffic, then times the other commands on the chain that it leaves.
       benches/one-machine.sh wide RATE TRADERS SECONDS [FLAGS]
         Every trader holds 50 assets, and any two swap any two.
       benches/one-machine.sh wallet RATE LOTS SECONDS [FLAGS]
         One trader is in every trade, and owns only enough for LOTS of them.
       benches/one-machine.sh maker RATE LOTS SECONDS [FLAGS]
         The same traffic, and then times every command of that trader (0) and of a taker (1).
         It also needs the example `guiding` to have been built.
       benches/one-machine.sh quotes RATE LEVELS SECONDS [FLAGS]
         Requotes through `veil wallet serve`. PYTHON names an interpreter that has aiohttp.
FLAGS go to `veil cluster up`. Needs jq and GNU time. VEIL names the program to measure,
and SEED repeats the traffic of another run.
END
  exit 2
}

[[ $# -ge 4 && $1 =~ ^(traffic|wide|wallet|maker|quotes)$ ]] || usage
veil=${VEIL:-target/release/veil}
seed=${SEED:-$RANDOM}
work=$(mktemp -d)
cluster=$work/cluster
export VEIL_PASSPHRASE=benchmark
trap 'jobs -p | xargs -r kill; "$veil" cluster down --dir "$cluster" >/dev/null; rm -rf "$work"' EXIT

# timed LABEL COMMAND...
timed() {
  command time -o "$work/time" -f '%e %U %S %M' "${@:2}" >"$work/stdout" 2>"$work/log"
  awk -v label="$1" '{ printf "%s: %.2f s, %.2f CPU-s, %d MB\n", label, $1, $2 + $3, $4 * 1.024 / 1000 }' \
    "$work/time"
}

# Prints each node's role, and the clock ticks that it has used.
node_ticks() {
  "$veil" cluster status --dir "$cluster" --json | jq -r '.nodes[] | "\(.role) \(.pid)"' |
    while read -r role pid; do
      awk -v role="$role" '{ print role, $14 + $15 }' "/proc/$pid/stat"
    done
}

# Runs `veil load` with these flags. The nodes' CPU time counts from the first trade.
load() {
  timed load "$veil" load --cluster "$cluster" --out "$work/out" "$@" &
  local running=$!
  while [[ ! -e $work/out/started && -e /proc/$running ]]; do sleep 0.1; done
  node_ticks >"$work/before"
  wait "$running"
  jq -r 'def r: . * 100 | round / 100;
    "trades: \(.final) of \(.offered) final, \(.settled_per_s | r)/s, \(.extra_actions) splits and merges",
    "receipt: p50 \(.receipt_ms.p50 | r) ms, p99 \(.receipt_ms.p99 | r) ms; final p99 \(.final_s.p99 | r) s",
    "send lag: p50 \(.send_lag_ms.p50 // 0 | r) ms, p99 \(.send_lag_ms.p99 // 0 | r) ms",
    "posted: \(.posted_bytes_per_action | round) B an action, \(.gas_per_trade | round) gas a trade",
    "refused: \(.refusal_reasons)",
    "funding: \(.funding_s | r) s; recovering everyone: \(.recovery_s | r) s"' "$work/out/summary.json"
  node_ticks | paste "$work/before" - |
    awk -v hz="$(getconf CLK_TCK)" -v trades="$(jq .final "$work/out/summary.json")" '
      { used[$1] += ($4 - $2) / hz; all += ($4 - $2) / hz }
      END {
        printf "trades a CPU-second: %.0f; CPU-s:", trades / all
        for (role in used) printf " %s %.0f", role, used[role]
        print ""
      }'
}

# restore LABEL TRADER, on one core.
restore() {
  awk -F, -v trader="$2" '$1 == trader { print $2 }' "$work/out/phrases.csv" |
    timed "$1" taskset -c 0 "$veil" wallet restore --wallet "$work/$2" --cluster "$cluster"
}

traffic() {
  load --rate "$1" --traders "$2" --seconds "$3" --seed "$seed"
  restore "restore, quiet trader" $(($2 - 1))
  restore "restore, maker" 0
  timed "balance, maker" "$veil" wallet balance --wallet "$work/0" --cluster "$cluster"
  timed "history, maker" "$veil" wallet history --wallet "$work/0" --cluster "$cluster"
  timed export "$veil" ledger export --cluster "$cluster" --out "$work/chain"
  timed audit "$veil" audit --cluster "$cluster" --json
  jq -r '"chain: \(.batches) batches, \(.actions) actions, \(.posted_bytes) B"' "$work/stdout"
  timed "cluster down" "$veil" cluster down --dir "$cluster"
  timed restart "$veil" cluster up --dir "$cluster" --detach
}

wide() {
  mkdir "$work/trace"
  awk -v traders="$2" 'BEGIN {
    print "trader,asset,amount"
    for (trader = 0; trader < traders; trader++)
      for (asset = 0; asset < 50; asset++) print trader "," asset ",1000000"
  }' >"$work/trace/funding.csv"
  awk -v rate="$1" -v traders="$2" -v seconds="$3" -v seed="$seed" '
    function below(count) { return int(rand() * count) }
    function other(than, count) { return (than + 1 + below(count - 1)) % count }
    BEGIN {
      srand(seed)
      print "at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount"
      for (row = 0; row < rate * seconds; row++) {
        maker = below(traders)
        asset = below(50)
        printf "%d,%d,%d,%d,%d,%d,%d\n", row * 1000 / rate, maker, other(maker, traders),
          asset, 1 + below(1000), other(asset, 50), 1 + below(1000)
      }
    }' >"$work/trace/trades.csv"
  load --trace "$work/trace"
}

# Trader 0 swaps all its lots for a second asset, one a trade, and then swaps the proceeds back.
one_trader() {
  mkdir "$work/trace"
  awk -v lots="$2" 'BEGIN {
    print "trader,asset,amount\n0,0," 100 * lots
    for (other = 1; other <= 1000; other++) print other ",1,1000000\n" other ",0,1000000"
  }' >"$work/trace/funding.csv"
  awk -v rate="$1" -v lots="$2" -v seconds="$3" 'BEGIN {
    print "at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount"
    for (row = 0; row < rate * seconds; row++) {
      give = int(row / lots) % 2
      printf "%d,0,%d,%d,100,%d,100\n", row * 1000 / rate, 1 + row % 1000, give, 1 - give
    }
  }' >"$work/trace/trades.csv"
  load --trace "$work/trace"
}

wallet() {
  one_trader "$@"
  jq -rs 'map(select(.outcome == "receipt").answered_ms) |
    "receipts a second: \(length * 1000 / max | round)"' "$work/out/history.jsonl"
}

# as OWNER COMMAND...
as() { timed "$2, $1" "$veil" wallet --wallet "$work/$1" --cluster "$cluster" "${@:2}"; }

# guiding CALLERS NULLIFIERS_A_CALL: the operator's nodes prove old actions, on 8 cores between them.
guiding() {
  local status pids rate
  status=$("$veil" cluster status --dir "$cluster" --json)
  first() { jq -r --arg role "$1" 'first(.nodes[] | select(.role == $role).url)' <<<"$status"; }
  pids=$(jq '.nodes[] | select(.role | test("gateway|sequencer|builder")).pid' <<<"$status")
  xargs -n 1 taskset -apc 0-7 <<<"$pids" >/dev/null
  node_ticks >"$work/before"
  rate=$("${veil%/*}/examples/guiding" "$(first ledger)" "$(first gateway)" "$1" "$2" 10)
  node_ticks | paste "$work/before" - |
    awk -v hz="$(getconf CLK_TCK)" -v rate="$rate" -v label="guiding $1 x $2" '
      /gateway|sequencer|builder/ { used[$1] += ($4 - $2) / hz }
      END {
        printf "%s: %s; CPU-us each:", label, rate
        for (role in used) printf " %s %.0f", role, used[role] * 1e5 / rate
        print ""
      }'
  xargs -n 1 taskset -apc "0-$(($(nproc) - 1))" <<<"$pids" >/dev/null
}

maker() {
  one_trader "$@"
  restore "restore, maker" 0
  for taker in 1 2 3; do restore "restore, taker" $taker; done
  for _ in 1 2 3; do guiding 64 1 && guiding 4 32; done
  du -sh "$work/0"
  local owner other account
  for owner in 0 1; do as $owner fund 1000 T0 1000 T1; done
  for owner in 0 1 0 1; do
    other=$((1 - owner))
    as $owner balance --json
    account=$(jq -r .account "$work/stdout")
    as $owner sell 100 T0/T1 --price 1
    as $other buy 50 T0/T1 --price 1
    as $owner orders
    as $owner book T0/T1
    as $owner cancel --all
    as $owner offer --give 5 T0 --get 5 T1 --out "$work/offer"
    as $other accept "$work/offer" && rm "$work/offer"
    as $owner offer --give 5 T0 --get 5 T1 --out "$work/offer"
    as $owner revoke "$work/offer" && rm "$work/offer"
    as $owner history --last 100
    as $owner history --csv
    as $owner challenge
    as $owner withdraw 10 T0
    as $owner faucet 10 T0
    as $owner transfer 1 T0 --to "$account"
    as $owner deposit 5 T0
  done
  for owner in 0 1; do as $owner revoke --all && as $owner exit; done
}

serve_two() {
  local owner funds=(100000000 T0 100000000 T1 1000000000000 T2 1000 FEE)
  export VEIL_TOKEN=$seed-benchmark-benchmark-benchmark-benchmark
  for owner in maker taker; do
    { as $owner new && as $owner faucet "${funds[@]}" && as $owner deposit "${funds[@]}" --wait; } >/dev/null
    "$veil" wallet serve --wallet "$work/$owner" --cluster "$cluster" --listen 127.0.0.1:0 --json \
      >"$work/$owner.json" &
    while [[ ! -s $work/$owner.json && -e /proc/$! ]]; do sleep 0.1; done
  done
}

quotes() {
  serve_two
  local run=("${PYTHON:-python3}" "$(dirname "$0")/../examples/python/quote_rate.py")
  run+=("$(jq -r .url "$work/maker.json")" --rate "$1" --levels "$2" --seconds "$3")
  local taker
  taker=--taker=$(jq -r .url "$work/taker.json")
  echo "prices alone: $("${run[@]}")"
  echo "signed: $("${run[@]}" --sign)"
  echo "prices alone, with a taker: $("${run[@]}" "$taker")"
  echo "signed, with a taker: $("${run[@]}" --sign "$taker")"
}

timed "first start" "$veil" cluster up --dir "$cluster" --detach "${@:5}"
"${@:1:4}"

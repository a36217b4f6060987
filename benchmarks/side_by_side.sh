#!/usr/bin/env bash
# Runs a quarter of the headline against two builds over the same seconds, and prints their costs.
#
#   benchmarks/side_by_side.sh OLD NEW [ROUNDS]
#
# On a shared or virtual machine, one build's cores vary by a third from run to run. Two clusters
# that run at once meet the same noise, and their ratio repeats to a percent or two. It needs 8 cores.
# To compare settings, give a script that sets them and then runs `exec freshet "$@"`.
set -euo pipefail

builds=("$1" "$2")
rounds=${3:-3}
generator=${GENERATOR:-target/release/freshet}
# Both clusters must have started, loaded and indexed their rows within this time.
loading_seconds=${LOADING_SECONDS:-32}
warm_up_seconds=${WARM_UP_SECONDS:-3}
out=target/bench/side-by-side
mkdir -p "$out"

for _ in $(seq "$rounds"); do
    start=$(($(date +%s) + loading_seconds))
    runs=()
    for side in 0 1; do
        # Eight network threads are what a node has on the 32 cores that the whole headline needs.
        "$generator" bench headline --scale 0.25 --seconds 15 --warm-up "$warm_up_seconds" --start-at "$start" \
            --binary "${builds[side]}" --node-flags "--network-threads ${NETWORK_THREADS:-8}" \
            --out "$out/$side" >"$out/$side.log" 2>&1 &
        runs+=($!)
    done
    for side in 0 1; do
        wait "${runs[side]}" || { cat "$out/$side.log"; exit 1; }
        awk -v build="${builds[side]}" '
            /^all queries/ { latency = "missed " $5 ", p50 " $6 " ms, p99 " $7 " ms" }
            /^(node|indexer) cores/ { cores += $3 }
            END { print build ": " cores " cores, " latency }' "$out/$side.log"
    done
done

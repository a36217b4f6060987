#!/usr/bin/env bash
# The recall and time of the search alone on every kind of data that it has been fitted to, at top
# 1, 10 and 100, warm and cold. Run it after any change to how far a search goes.
#
#     cargo build --release -p freshet-bench --example search
#     benchmarks/search_recall.sh DATA_DIRECTORY [BINARY]
#
# DATA_DIRECTORY holds passages-384.npy, questions-384.npy, legal-128.npy and legal-128-queries.npy.
set -euo pipefail
data=$1
binary=${2:-target/release/examples/search}
passages=(--vectors "$data/passages-384.npy" --queries "$data/questions-384.npy")
legal=(--vectors "$data/legal-128.npy" --queries "$data/legal-128-queries.npy")

search() {
    echo "== $*"
    "$binary" "$@" --samples 400 --top-k 1,10,100 --classes none,equal-10%,contains-1%,away-50%
}

search --segments 100000 "${passages[@]}"
search --segments 10000 "${passages[@]}"
search --segments 70000,22000,6000,2000 "${passages[@]}"
search --segments 200000 --distinct 20000 "${passages[@]}"
search --segments 150000,40000,10000 --distinct 20000 --copy-noise 0.05 "${passages[@]}"
search --segments 200000 --distinct 20000 --copy-noise 0.25 "${passages[@]}"
search --segments 150000 --distinct 50000 --copy-noise 0.05 "${passages[@]}"
search --segments 100000 --boilerplate 0.5 "${passages[@]}"
search --segments 80000,20000 --boilerplate 0.5 --copy-noise 0.03 "${passages[@]}"
search --segments 200000 "${legal[@]}"
search --segments 200000 --mean 10 --metric euclidean "${legal[@]}"
search --segments 200000 --distinct 20000 --copy-noise 0.1
search --segments 160000,40000 --unequal --metric euclidean
search --segments 200000 --dimensions 2 --metric euclidean
search --segments 200000 --dimensions 8
search --segments 130000 --dimensions 768
search --segments 20000 --dimensions 3072
search --segments 50000 --noise
search --segments 40000,5000
search --segments 250000,60000,15000
search --segments 800000,150000,35000

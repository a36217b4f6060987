#!/usr/bin/env bash
# Runs one benchmark with each design of the network threads in turn, and prints a line for each.
#
#   benchmarks/thread_designs.sh FRESHET "DESIGN:THREADS:BRIEF_MICROS:HELP_AT:QUEUE:SLICE_NANOS..." [FLAGS OF freshet bench headline]
set -uo pipefail
freshet=$1 variants=$2
shift 2
export MIMALLOC_ALLOW_THP=0
for variant in $variants; do
    IFS=: read -r design threads brief help_at queue slice <<<"$variant"
    FRESHET_QUEUE_PER_HELPER=$queue FRESHET_SLICE_NANOS=$slice FRESHET_HELP_AT=$help_at FRESHET_NETWORK_DESIGN=$design FRESHET_BRIEF_MICROS=$brief "$freshet" bench headline --seed 1 \
        --node-flags "--network-threads $threads ${NODE_FLAGS:-}" --out /tmp/thread-designs "$@" 2>&1 |
        awk -v name="$variant" '
            /^all queries/ { all = "missed " $5 " p50 " $6 " p99 " $7 " p99.9 " $8 }
            /^(hot|other) queries/ { parts = parts " " $1 " " $6 "/" $7 }
            /^hot writes/ { writes = $7 }
            /^node cores/ { cores = $3 }
            /^wrong answers/ { wrong = $3 }
            /^[Ee]rror/ { print }
            END { print name ": " cores " cores, " all "," parts ", write p99 " writes ", wrong " wrong }'
done

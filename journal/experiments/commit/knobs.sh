#!/usr/bin/env bash
# knobs.sh RATE: on 32 cores, the purchase under $KNOBS on one half, and the hot counter on the other.
(
  unset KNOBS
  for each in 128 1024 1024:300; do
    export TEAM=${each%:*} MARKS=$(mktemp -d)
    [[ $each != *:* ]] || export WARM=${each#*:}
    echo -n "team $each: "
    timeout 60 ./fermata bench hot-counter --shards 9 --port 21000 --server-cores 16-27 --driver-cores 28-31 2>&1 | tail -1 | grep -o 'settledSeconds[^,]*' | tr '\n' ' '
    python3 journal/experiments/commit/crowd.py
  done
) >/tmp/crowd.txt 2>&1 &
export MARKS=$(mktemp -d)
./fermata bench --shards 9 --rate "$1" --warm-up 32 --duration 56 --reads 0.1 --loops 4 --server-cores 0-11 --driver-cores 12-15 2>&1 | tail -2 | cut -c1-190
wait
python3 journal/experiments/commit/knobs.py 30
tail -c 500 /tmp/crowd.txt

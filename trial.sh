#!/bin/bash
# Two settings side by side, which swap their cores in each round.
n=$(cat round 2>/dev/null || echo 0); echo $((n+1)) > round
one() { d=/var/tmp/t$2; rm -rf $d; mkdir -p $d
  VARVE_JAVA_OPTS_WORKER="$1" timeout 175 taskset -c $(($2*16))-$(($2*16+15)) bin/varve bench --dir $d --port $((21000+$2*500)) --seed $((31+n)) \
    --writers 4 --partitions 24 --meta 1 --history-rows 5000 --warmup 25 --duration 90 > out$2.log 2>&1; }
mapfile -t sets < settings
one "${sets[0]}" $((n%2)) & one "${sets[1]}" $(((n+1)%2)); wait
for i in 0 1; do echo "## ${sets[$i]}"; grep -E '^(all |by-minute|places|advertisers|publishers|bytes an|CPU s|checked [0-9]|p99 of 5|replaces|events)' out$(((n+i)%2)).log | tr -s ' ' | cut -c1-140; done

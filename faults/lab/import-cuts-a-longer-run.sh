#!/bin/bash
# A file has a run of 20 s on four GPUs, and then one of 60 s on two, whose draw doubles after 30 s. No sensor fails.
# Right (import.md): "where time goes back to the beginning, another run starts", and the second is played whole.
# Wrong: the two GPUs that it does not use pass for dead from 20 s on, so it is cut there and is flat. CONTROL=1: it uses all four, at half the watts.
. "$(dirname "$0")/../lib/lib.sh"
{ echo time_s,gpu,watts; printf '%s,300\n' {0..19},{0..3}
gpus=(0 1 ${CONTROL:+2 3}); for t in {0..59}; do printf "$t,%s,$(((t < 30 ? 600 : 1200) / ${#gpus[@]}))\n" "${gpus[@]}"; done; } >"$D/a.csv"
got=$(wl lab import "$D/a.csv" | grep -m1 trace02); echo "$got"
[[ $got == *1.55kW* && $got == *3.1kW* ]]

#!/bin/bash
# A job's pod runs on n01 during a backup, and completes. 4 s later the job's next pod starts on n02, and runs on. All is announced and measured, and the connector never stops.
# Then a month ends, which cuts that run, and 10 s later the roots are restored with every jobs.db kept.
# Right: "every run ends with the month, and its job goes on in a new run, so each month's bill has what was drawn in that month" (docs/past.md, Usage).
# Wrong: the second run's kept record is stretched over the cut. The first month loses all its energy, with no gap, and the next has it, beside a record that overlaps it.
# CONTROL=1 has the month end later.
# shellcheck source=/dev/null
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"; . "$(dirname "$0")/monthlib.sh"
month_ends_in $((CONTROL ? 900 : 100)); export FAILS=$((MIDNIGHT - (CONTROL ? 800 : 0) + 10)); wl floor set "$NODES" 2.6kW >/dev/null || unfit "no floors"
root() { bg "root$1" python3 "$SKEW" "$AHEAD" "$WL" root --id "$1" --data "$D/data-$1"; }
play <<'END' &
from months import *
plane('vision'); connector(); pods = [Pod('vision', 'train', 'n01', 8).start()]
need(20, running, 'the job runs'); time.sleep(7); wl('backup', D + '/b'); time.sleep(10)
pods[0].end(); time.sleep(4); pods.append(Pod('vision', 'train', 'n02', 8).start())
if time.time() > int(os.environ['FAILS']) - 11: raise Unfit('the month is over')
until(int(os.environ['FAILS'])); print('before the failure:'); show(); open(D + '/fail', 'w').close()
need(120, lambda: os.path.exists(D + '/restored'), 'the roots are restored'); time.sleep(15); pods[1].end(); need(30, lambda: not running(), 'the job ends'); time.sleep(8)
wrong = 0
for month, want in (os.environ['THIS'], owed(pods, before=MIDNIGHT)), (os.environ['NEXT'], owed(pods, since=MIDNIGHT)):
    if CONTROL and month == os.environ['NEXT']: continue
    rows = usage('--since', month + '-01', '--until', f'{month}-{calendar.monthrange(*map(int, month.split("-")))[1]}')
    for name, joules in want.items():
        got, gap = rows.get(name, {}).get('energy_j', 0), rows.get(name, {}).get('gap_node_s', 0)
        print(f'{month} {name}: drew {joules:.0f} J, billed {got} J, gap {gap} s'); wrong += not joules + 10000 >= got >= joules - 10000 - 2500 * gap
show(); sys.exit(1 if wrong else 0)
END
scenario=$!
within 200 test -e "$D/fail" || unfit "the scenario did not get that far"
for n in 1 2 3; do stop root$n; done; restoring=()
for n in 1 2 3; do
	find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete
	python3 "$SKEW" "$AHEAD" "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!)
done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm; touch "$D/restored"; wait $scenario

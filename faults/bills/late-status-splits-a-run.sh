#!/bin/bash
# No fault. A Job's first pod runs throughout. Six times, two more pods start, and 1.3 s later one ends. Its kubelet reports that end 2 s late, as is usual.
# Right: "A job's run goes on while pods come and go" (docs/kubernetes.md), so it has one run, and all of the first pod's time is billed.
# Wrong: the connector dates the late end with a period that begins 2 s before it. It gives all changes in that period's first second the date of the middle one,
# though the first pod's "start" there is only the period's. So it tells the roots that the Job had no node until then. They cut the run, and bill that time to nobody.
# CONTROL=1 has the kubelet report at once.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/kubelib.sh"
up; play <<'END'
plane('sweep'); connector(); head = Pod('sweep', 'search', 'n01', 8).start(); need(20, running, 'the Job runs'); time.sleep(5)
for _ in range(6):
    a, b = Pod('sweep', 'search', 'n02', 8), Pod('sweep', 'search', 'n03', 8)
    second = int(time.time()) + 1; until(second + 0.2); a.start(); b.start()
    until(second + 1.5); ended = time.time(); time.sleep(0 if CONTROL else 2); a.end(ended); time.sleep(5); b.end(); time.sleep(2)
head.end(); need(20, lambda: not running(), 'the Job ends'); time.sleep(3)
show(); sys.exit(0 if len(runs(head.id)) == 1 else 1)
END

#!/bin/bash
# A job with 1 GPU shares a node with a newer one that has 7. That one ends, and its notice is lost. A backup is made, and 20 s later the scheduler lists and dates both,
# which makes the small job's bill right. The roots are restored, and keep jobs.db. The scheduler lists and dates again, the small job ends, and it does so once more.
# Right (bills.md): a bill is within 1% or has a gap for the difference.
# Wrong: the small job pays an eighth of the node until the list that had ended its neighbour, and has no gap for the rest.
# CONTROL=1 restores nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 8
scheduler <<<'start("small", 1, 1); start("large", 1, 7); time.sleep(3); reconcile(); time.sleep(3); end("large", notice=False); time.sleep(3)'; backup
scheduler <<<'time.sleep(20); reconcile(); time.sleep(8); bill("small")'; [ "${CONTROL:-}" ] || restore_all KILL
scheduler <<<'time.sleep(10); reconcile(); time.sleep(6); end("small"); time.sleep(3); reconcile(); time.sleep(6); judge_small()'

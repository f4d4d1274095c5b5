#!/bin/bash
# Jobs with 1 GPU and 7 share a node at a backup. The large one ends, by its notice. The roots are restored, and the scheduler lists and dates its jobs, which makes the small one's bill right.
# The roots are restored from that backup again, and the small job ends meanwhile. Each root keeps jobs.db. The scheduler lists and dates again, twice.
# Right (bills.md): a bill is within 1% or has a gap for the difference.
# Wrong: the small job's bill goes back to its sum at the first list, an eighth of the node for all the time since the backup, and has no gap for the rest.
# CONTROL=1 has another list come before the second restore.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 8
scheduler <<<'[start(id, 1, gpus) for id, gpus in [("small", 1), ("large", 7)][::knob("ORDER", 1)]]; time.sleep(3); reconcile()'; backup
scheduler <<<'time.sleep(3); end("large"); time.sleep(3); reconcile(); time.sleep(15)'; restore_all KILL
scheduler <<<'time.sleep(10); reconcile(); time.sleep(6); control and reconcile(); bill("small"); end("small", notice=False); jobs["small"]["ended"] += 1.5'
restore_all KILL
scheduler <<<'time.sleep(6); reconcile(); time.sleep(6); reconcile(); time.sleep(6); judge_small()'

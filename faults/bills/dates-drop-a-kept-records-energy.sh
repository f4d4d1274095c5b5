#!/bin/bash
# A job starts after a backup, alone on its node, and runs through a restore. It is listed, dated and ended, and its records are right, with no gap.
# The roots are restored from that backup again, and keep jobs.db. The scheduler sends the same dates. No agent has restarted.
# Right (bills.md, "A run has a gap where"): dates that change nothing leave the bill as it was.
# Wrong: they join the job's two records, and all that the first had measured becomes a gap.
# CONTROL=1 leaves the second restore out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 8; backup
scheduler <<<'time.sleep(3); start("job", 1); time.sleep(20)'; restore_all KILL
scheduler <<<'time.sleep(8); reconcile(); time.sleep(6); end("job"); time.sleep(5); jobs["job"]["was"] = bill("job")[0]'
[ "${CONTROL:-}" ] || restore_all KILL
scheduler <<<'time.sleep(8); reconcile(); time.sleep(6); reconcile(); time.sleep(6); sys.exit(abs(bill("job")[0] - jobs["job"]["was"]) > 2)'

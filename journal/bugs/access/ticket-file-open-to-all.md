# A hall's ticket could be read by all

**Found by** an independent test of access, by a model.

**How it showed.** `hall ticket east > FILE` left mode 0644 (`faults/access/ticket-file-open-to-all.sh`).

**Cause.** The command lacked the call that the others make before they print a secret.

**Fix.** It makes that call.

**Tests.** `TestATicketsFileIsItsOwnersAlone`.

# A 401 with no body, or a 403, kept a dead session in use

**Found by** an independent test of Redfish, by a model.

**Seen.** A BMC that had rebooted was never capped again.

**Cause.** The Redfish library drops the status of an error whose body breaks off. A 403 ended only a session of an earlier run.

**Fix.** The transport reads an error's body itself. A 403 ends the session, at most once a minute.

**Cost.** An account that lacks a right logs out and in once a minute.

**Tests.** `TestADeadSessionIsReplacedHoweverTheBMCSaysSo`, and the script `short-401-ends-all-logins`.

# `limit show` called a limit met while silent nodes passed it by 26%

**Found by** an independent test of the core, by a model (`silent-nodes-meet-a-limit-early`).

**Cause.** A second with silent nodes is added up about 4 s late. The manager then took their present settings, and the root a silent enclave's present lease, though both had run out since. The recorder also took the settings that had been sent for proof that the limit was met.

**Fix.** The manager keeps each node's highest setting in each second, and the leader each line's lease at both ends of it. A node that the manager did not have yet counts at its highest, and so does one in quarantine. A second from before the leader's time meets no limit unless all have told of it. Settings that fit now excuse only the sensors' error.

**Cost.** 32 bytes for each node in a manager.

**Test.** `TestASilentNodeCountsAtItsSettingInThatSecond`, `TestASilentEnclaveCountsAtWhatItHeldInThatSecond` and `TestCutsThatSilentNodesHaveNotHeardMeetNoLimit`. No seed checks a proof yet.

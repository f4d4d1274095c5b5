# On `redfish`, a node could not take back its own cut

A node that was cut while idle got a job 2 s later. It still held its old watts, but was raised only by a part of them. A trace of `redfish-short-jobs-keep-unused-watts` showed it, by a model.

**Cause.** When room was short, every waiting node was left lacking as much as the others, even if its raise needed no room.

**Fix.** A raise always reaches what the node still holds. With that alone the script's debt fell from 4.4% of the cap to 4.0%.

**Test.** `TestANodeTakesBackItsOwnCutThoughOthersWaitForRoom`.

# A failed sensor keeps a raise of a BMC node's floor pending (open)

**Found by** an independent test of Redfish, by a model.

**How it shows.** A BMC's sensor fails, its agent restarts, and a raise of that node's floor is never done. The floor is in force and reserved meanwhile.

**Cause.** The roots free an earlier floor, or a machine's whole range, on the same word that ends a raise. An agent gives that without a sensor only above a floor that its own run has proven.

| Considered | Why not |
|---|---|
| Keep the proven floor for the next run | The node may have been powered off and on in between. The word would then free its range on a limit that only reads back, which risks the cap to spare a wait |
| A second word that frees nothing | It needs a new field in reports, in steps and in the log |

**Test.** Script `failed-sensor-keeps-a-raise-pending`, which is expected to fail.

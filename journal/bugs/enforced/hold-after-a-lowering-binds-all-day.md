# A hold that followed a limit's lowering held the machine down all day

**Found by** an independent test of the [promised room](fallbacks-and-changes-take-a-promised-room.md), by a model.

**How it showed.** A later limit of 120 kW was lowered to 95 kW, which had no room for the holds. More nodes were then given holds, and the machine stayed at 120 kW under a cap of 200 kW, five hours before the limit.

**Cause.** The leases were bound by the old promise, while requests were weighed against the limit's new watts, or not at all.

**Fix.** Requests are weighed against the watts of the promise, so that hold is refused.

**Tests.** `TestAHoldIsWeighedAgainstTheOldPromiseOfALoweredLimit`, and the script `hold-after-a-lowering-binds-all-day`.

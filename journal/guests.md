# Guests on a host that stalls

**Problem.** The guard's promises are about time: a floor within 3 s, and a watchdog that fires after 1 or 2 s. They must be shown on a real kernel, in CI, where an emulator may get no core
for seconds. An ordinary guest's clock is the host's, so a stall of 2 s fires the watchdog of a healthy node, and a stall of 0.3 s makes a correct floor late.

## The clock

| Option | Verdict |
|---|---|
| The host's clock, with wider limits or retries | Not built: it would test a weaker promise, or hide a real failure |
| `-icount` alone | Not built: an idle guest halts, and QEMU then adds the host's time, stalls included |
| `-icount sleep=off` | Not built: an idle guest skips ahead, so every lease from a real cluster would run out at once. QEMU cannot align it |
| The whole cluster inside the guest | Used only to run every unit. The cluster would go down with the node |
| **`-icount shift=1,align=on`, and a guest that never halts** | Chosen |

The test module keeps the processor busy with `nop`s, when idle and after a panic. They cost the emulator nothing, and the clock is then a count of instructions at 2 ns each.
QEMU holds that back to the host's clock. Real code runs about four times slower than that, so a guest is 7 to 15 s behind after its boot, and catches up in a second or two. Level with the host, it takes 0.3 of a core.

Times within a guest come from its kernel's log. For an order between the guest and the cluster, the test takes when the guest *would have* gone down: the moment that it did, less its lag.
No datagram can have arrived earlier than it would have without the lag, so a stall can only make a correct cluster look better. A fault is made only once the guest has caught up, so that a wrong one does not.
A stall can also cost the node its lease just before the fault. Such a trial proves nothing, and is repeated. One that fails never is.

## Measured

Two whole runs passed, each beside other work: 97 s on 32 cores at a load of 50 to 100, and 341 s when held to two cores at a load of about 50. No trial had to be repeated.

| Fault | What followed | Then |
|---|---|---|
| The agent is stopped, killed or cut off | The floor, after 2.39 to 2.78 s | The guest stays up |
| The guard is stopped on purpose | The floor, after 43 to 48 ms | The guest stays up |
| The guard hangs, or the kernel panics | Down, after 0.99 to 2.00 s | The neighbour is raised 3.6 to 5.5 s later |
| The hardware ignores the floor | Down, after 3.3 to 3.6 s | The neighbour is raised 2.0 to 2.4 s later |
| A cut fails, or is locked out | Down | The cap is called enforced 2.0 to 2.2 s later |

## Can they fail?

| Edit | What the test said |
|---|---|
| The guard declares a watchdog of 1 ms | The neighbour had the watts 0.36 s before the guest was down |
| The floor's write starts 0.4 s after the deadline | It came after 3.11 s |
| IPMI's `panic_wdt_timeout` is 9, and accepted | The neighbour had the watts 3.5 s early |
| The guard's unit is not ordered before `slurmd` | The guest took work at 3.1 kW |
| No write is read back | A floor of 4.72 kW was called enforced with the hardware at 624 W |

## What went wrong

- QEMU's only report of the lag walks all translated code, which took 20 to 70 ms. Polling it starved the guest, and after a reboot the lag never fell. It is now asked once a second.
- The first judge compared the neighbour's setting with the guest's *last* limit. Shares move by a watt or two all the time, so that could have failed a correct cluster. It takes the lowest since the fault.
- Half of each boot went on unpacking the kernel, so the host does that.
- Linux 6.1 reads RAPL's lock only when its driver loads. A lock that is set later gives no `ENODATA`: writes report success and change nothing. Reading back catches both, and both are tested.
- TCO's driver cannot be unloaded while its timer runs, so the pilot blacklists it.

The guests found no fault in the guard's or the parents' safety. They say nothing about a real BMC's timing, or about draw: the module's obeys at once.
The module is written for Linux 6.1, and later kernels changed RAPL's interface.

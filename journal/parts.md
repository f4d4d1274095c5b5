# Reading and setting real parts

**Problem.** The cluster believes two things of a device: that a limit which reads back is in force, and that a reading above the bound shows disobedience.
One such reading counts the node at its maximum for 10 s. Real interfaces give neither for free. We read Linux 6.12's `intel_rapl_common.c`,
`acpi_power_meter.c` and `amdgpu_pm.c`, a later `hsmp/hwmon.c`, NVIDIA's ACPI tables for Grace, and `nvml.h`.

## What counts as read back

The first interface (169cac67) took any limit at or under the one written, as that is safe for the cap. But RAPL has no range check, and 4,200 W lands
as 104 W: the node would crawl and say that it had its grant. Every interface holds whole watts exactly, so the test is now equality. For the same reason "no
limit" is a value above every range. As the part's maximum, it let a write of the maximum to a disabled zone pass.

- RAPL's limit is the higher of its two. `enabled` shows only the long-term one's bit, while writing it also sets the other's and the clamps, so it is written every time.
- NVML's is the higher of the requested and the enforced. The enforced one alone is what the header suggests, but a BMC's lower limit then hides a lost write.
- Not solved: `acpi_power_meter` gives the last value written if the firmware's read fails. Only the sensor would show that.

## What a reading is

| Option for NVML | A steady 400 W reads | Readings that look disobedient |
|---|---|---|
| A second of the energy counter, polled every 100 to 102 ms (5f0a6214) | 394 to 438 W | 562 of 6,000 |
| **The GPU's own mean over a second** | 400 W | 0 |

That is NVIDIA's mock with a counter that moves every 100 ms, a period that its users report and the header does not give. We had expected the counter to be the
better sensor. It is for a job's total, but a second holds ten steps or eleven. Finding each step's instant would take a poll every few milliseconds on each GPU, and was not built.

RAPL's counter moves every millisecond, so there the counter is used. Its window is 1 s and not 100 ms because a limit bounds only a mean: in Argonne's traces an Aurora node passed its
limit by 19% for 0.2 s, and by 6.5% over a second. An `error` of 5% and the 2% that any device is allowed cover that. The price is a slower and more doubtful estimate of demand.

`power1_alarm` looked like a throttle signal. The kernel computes it as the last reading being above the limit, so it is not used.

## Which parts

- We had expected Grace's module to have the limit. In the tables that we read, the module's meter only measures and the socket's can cap. So a module is used only if it has a range.
- `psys` is a whole node on Aurora, but what it covers is up to the board. Taking it for the node would leave GPUs uncapped and uncounted, so the site must name it. So too with several ACPI meters.
- Memory's limit is often locked, and reading cannot tell locked from off. As a part to cap it would keep the guard from starting, so it counts at its maximum.
- The worst mistake is a part that is missing, as when the guard starts before a driver: the node then has a smaller range, and nothing looks wrong. So `device check` prints
  a `--part` for each, and a named part must be found. NVIDIA's GPUs are also counted on the PCI bus.

## Measuring settle

The time until a reading fits a cut includes the sensor's window, which would double a settle of 1 s. The part of the window that the fall has passed through is taken off.
On a tree of files with settles of 0, 340 and 900 ms, the result is at most 100 ms high. It treats the fall as a step, so it understates a slow tail; the printed figure is half as much again.

# Reading and setting real parts

## The problem

The cluster believes two things of a device: a limit that reads back is in force, and a reading is what the node draws now. Real interfaces give neither for free.
The drivers began as those of commit 0b43656. A comparison with Linux's and NVIDIA's sources then found the faults below. Each has a test, and those that bear on safety have a line in `cmd/simulate/rules_guard.go`.

## Stale values from an ACPI meter

When firmware fails, `acpi_power_meter` ignores the error and prints the last draw, or the last limit that was *written*. So a cut that the hardware dropped reads back, and a dead sensor confirms it.

| Option | Verdict |
|---|---|
| Call a reading stale once it has not changed for some seconds | Not built. An idle node on a meter of whole watts repeats itself too, and would count at its maximum. It says nothing of the limit |
| Write another limit now and then, to see it read back | Not built. The kernel's copy follows the write, so it proves nothing |
| **After each read, look for the failure in `/dev/kmsg`** | Chosen. The kernel logs it before the read returns, so the verdict is exact. It costs one system call a read, and `CAP_SYSLOG` |

**Our first version passed its tests and did nothing.** It looked for the device's path, `\_SB_.PMI0`, as `dmesg` prints it, and our fake log had the same text. `/dev/kmsg` writes the backslash as `\x5c`.
A guest with failing firmware went on reading 2 kW, and a cut that its hardware had dropped was never refused. The wording for kernels older than 6.1's is from memory, and no guest has tried it.

## The other changes

| Fault | Change | By itself |
|---|---|---|
| Each RAPL register read interrupts a core, 40 times a second for each package | Limits are read once a second, and at once if the draw passes them | 40 to 13 a second, by count |
| | The counter is read every 200 ms | 13 to 8 a second. A guest counted 160 reads of two packages in 10 s |
| A booting package was counted at its design power | It counts at the highest of its limits, their maxima, and 1.2 times the design power. The last is there since a guard may have lowered the limits before the check runs | 350 W to 420 W in the guest |
| `force_cap_on` was recommended, and its limit displaced every other part | A forced limit is only read unless the site names it | |
| An MI250's second die passed for a GPU | A die with a limit of 0 and no draw is left out | |
| A GPU in a reset passed for one with no limit | A range that cannot be read stops the guard from starting | |
| An HSMP write was allowed 50 ms, and two messages can take 400 | It is allowed 400 ms | The floor's write starts 820 ms ahead, so a 2 s cut will dip such a node |
| A GPU could be raised above its factory limit | The range ends there, for NVIDIA and AMD | |
| `SwPowerCap` does not say whose limit binds | It counts only while ours is the enforced limit, and not at all on a GPU that has a module limit | |
| A meter with a 50 ms window was read every 100 ms | Every window is read | By arithmetic, a job of 100 W and 300 W in turn was billed 50% off. It is now exact |

NVML's module limit is never written, so its `_v2` setter is not used. On Grace Hopper the GPU and the package are capped apart.

A node with no GPUs now has an assumed boot draw at or above its highest setting, and so no type. `device check` refuses and asks for a measured `--boot`. Printing the type with a warning would have let a rebooting rack pass its limit.

## Kept from the first drivers

- A write must read back *equal*. RAPL has no range check, and 4,200 W lands as 104 W.
- NVML's limit is the higher of the requested and the enforced, or a BMC's lower limit would hide a lost write.
- A GPU's draw is its own mean, and its energy is its counter. On a mock whose counter moves every 100 ms, a second of the counter made a steady 400 W read 394 to 438 W.
- RAPL's window is 1 s, because a limit bounds only a mean. An Aurora node passed its limit by 19% for 0.2 s, and by 6.5% over a second.
- The worst mistake is a missing part, since nothing looks wrong. So the check prints a `--part` for each, and a named part must be found.

`device check --measure`, which timed cuts, was left out so that the check never writes.

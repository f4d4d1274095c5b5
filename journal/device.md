# The device and its clock

**Problem.** The floor must take over while the agent is stopped, and the record must hold exactly the writes that took effect,
though the lab sends SIGKILL and SIGSTOP at any instruction. A record that differs from the device can fail a sound run or pass an
unsound one.

## A deadline in a file, not a timer in a process

The setting is a function of a mapped file and the clock, so nothing needs to run for it to fall. A separate hardware process
was not built: it would double the wake-ups, and could be paused too. A write fills the spare of two slots and then raises a counter.

| Order of a write | Killed in between |
|---|---|
| Land, then record | The device holds a setting that the record lacks |
| Record, then land | The record has a setting that the next agent does not inherit |
| Fill the spare slot with where its row will end, record, land (chosen) | The next agent lands it if the file reaches that far |

Writes wait for the end of the loop's turn and share one `write(2)`; the loop sends nothing before that. A write costs 1.76 µs alone and
0.35 µs in tens (`BenchmarkWrite`, ext4). A test kills a busy writer 40 times and compares every device with its last row.

## The lock outlived its process

The `flock` was first held by the mapping alone, to save a descriptor for each node. The crash test then found the device busy after
the killed writer had been reaped, for 52 to 114 ms (Linux 7.3), after at least 9 kills in 40. Presumably the address space is
torn down later. A quick restart would have been refused. With a descriptor of its own for the lock, 200 kills showed no such case.

## Which clock

| Clock | Counts a suspend | Slewed | Use |
|---|---|---|---|
| `CLOCK_MONOTONIC`, Go's | no | yes | none |
| `CLOCK_BOOTTIME` | yes | yes | none |
| `CLOCK_MONOTONIC_RAW` | no | no | managers and roots, which may stop but not run fast |
| `RAW + (BOOTTIME - MONOTONIC)` | yes | no | devices, which must not run slow |

The first three rows are from `clock_gettime(2)`. `BOOTTIME` looked like the answer for devices, but `adjtimex(2)` lets a time
daemon move the tick by 10% either way, twice the 5% that safety assumes. The sum takes three system calls, 660 ns, so a process
reads it once for a batch and not once for each node. A stale reading can only shorten a lease. No suspend was tried on a real machine.

Uptime starts again at a reboot, which would revive an old deadline, so the file carries the boot id. After a reboot even the floor
is dropped: the file is never synced, and could hold a higher floor that is no longer reserved.

## Trace files

Of 43 re-saved forms of a trace, one was silently misread: a spreadsheet's `#DIV/0!` passed for a comment. Four ordinary forms were
refused (CR line ends, exponents, another column order, an extra column). All five are fixed. Of 27 forms of the cluster file, 21 load
alike and 6 are refused.

## Details beyond the manual

A device that has drawn above its grant gets only its floor until it has obeyed for 5 s. Each relapse within 5 minutes doubles that, or makes it outlast the idle spell that hid the device.

An `error` must be
averaged away: `n` readings leave a doubt of `error / √(3n)`, once in the gain and once in the demand, and a node is on average 0.4 of that doubt under its demand.

In the lab, the hardware appends a row to the record's `settings/` before a write takes effect. If the process is killed in between,
the next agent to open the device finishes the writes whose rows are in the file.

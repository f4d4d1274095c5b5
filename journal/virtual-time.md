# The daemons' tests on virtual time

**Problem.** The tests of `rootd` and `apiserver` ran real roots on real time. A crowded machine could depose their leader, so the election code had a switch
for them, `Config.Grace`. Two tests tried three clusters each, and two more measured the host's stalls to excuse them. None could say how soon anything happens.

**Decision.** They run under `testing/synctest`, on a network in memory (`testutil/memnet`). Time passes only while every goroutine waits. TLS, HTTP/2, the seals, the event loop's
turns and the disks are the real ones. Each daemon's configuration takes a network and a clock, and `Config.Grace` is gone.

| One run each, on a host at a load of 90 to 190 | Real time | Virtual time |
|---|---|---|
| `rootd` | 31 s | 1.7 s |
| `apiserver` | 70 s | 32 s, of which 11 s are the two clusters of 250,000 nodes |

| Option | Outcome |
|---|---|
| One network and clock for the whole process, swapped in by the tests | Lost. A prototype did this, and could run only one test at a time |
| `net.Pipe` for connections | Not tried. Its writer waits, TLS holds a mutex meanwhile, and virtual time stands still while any goroutine waits for a mutex |
| A network for each test, with pipes that never fill | Chosen. So TCP's back pressure is not tested here, though HTTP/2's is |

The API's shared captures slept with a mutex held, and now wait on a channel. A first version of the harness closed a root from two goroutines, and hung in the same way.

**What stays on real time.** The CLI's scripts start processes, which need real sockets. Their three roots share a clock that waits for whichever has not run for 80 ms. A root's clock
is allowed to stop, so that needs nothing in the product. Those tests, the lab and `faults/` are now what covers the raw system calls of `peers`.

## Virtual time is not a seed

Elections and the order of goroutines within one instant still differ from run to run. A test of the draw's past added a limit at exactly a whole second, and compared its peak with the devices' highest draw.
Such a limit starts at the last whole second that the majority's clocks have surely reached. That was mostly the second before, but in 1 run of 14 the same one. The old draw then lasted for an instant of the limit,
and the peak, which is a mean over one second, was rightly 101 kW against the devices' 198 kW. The test now asks a millisecond before the second, and its checks are the same.

## A crash in the race detector

One run of `apiserver` under the race detector died of a segmentation fault inside Go 1.26's timers. On virtual time, a timer that is already due runs at once in the goroutine that sets it,
and all timers of a test share one context of the detector. Two goroutines that set such timers together corrupt that context, as a test of three lines showed. Work takes no virtual time, so each rest after a reader's
turn was a timer of zero. Those rests now sleep, which makes no timer for zero.

A counter in a patched copy of the runtime then showed two timers firing at once 55 times in 611 runs of the guard's two packages. None of those crashed.
Under the race detector these tests now have one processor (`testutil/serialtimers`), and 320 runs had no overlap. `apiserver` still sets about 9 such timers a run, in the standard library's proxy.

## Looking for other chance

One test compared the CPU times of two log entries, on the guess that a busy host cannot change their ratio. It can: 0.26 was seen once, against a limit of 0.25.
The test now compares the bytes that they allocate, and `BenchmarkReconcile` has the time. So a slower list that allocates no more would pass.

Searching the source misses a test that reaches the clock through the product. These looked for the rest, the first three with `go test -overlay` on the runtime:

| Method | What it found |
|---|---|
| Log each use of the real clock outside a bubble | Three clusters in `apiserver` and nine tests of `client` were still on real time. They are now virtual |
| Hold a goroutine back at random locks and channels until the rest of its bubble waits | Nothing, in about 100,000 runs of single tests and 6,900 of whole packages |
| Shift the process's date, to eight points up to 2035 | Nothing |
| Stop the process for up to 4 s at random moments | Nothing, in 2,500 runs of the short packages |
| Compare the coverage counts of two runs, one without fused multiply-add | The simulator, consensus and training repeat, but for loops over maps. The job archive has random ids, so a test of 300 flipped bits picks others in each run; all 65,264 flips of one file passed |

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

# The connector's tests crashed once in the Go runtime

**Found by** CI. The tests of `operator/kube` ended with a segmentation fault in `timer.modify`, under the race detector.

**Cause.** In a `synctest` bubble, Go 1.26.8 runs a timer that is already due on its maker's thread, with the one race context that the bubble's timers share. Several senders made such timers at once.

**Fix.** A sender whose pause is over makes no timer.

**Cost.** None. The product never runs in a bubble.

**Test.** None in the project. A program of ten lines that makes due timers from several goroutines in a bubble shows the crash.

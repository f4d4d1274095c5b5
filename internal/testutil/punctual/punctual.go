// Package punctual marks what a test on real processes can demand only of a host that runs each of them on time.
// A host that stalls a manager for 3 s ends its leases, and the product is right to say so.
//
// The flag -punctual says that the host is such a one. faults/lab/on-time.sh runs the tests with it.
package punctual

import (
	"flag"
	"testing"

	"wattlease/internal/testutil/poll"
)

var host = flag.Bool("punctual", false, "the host stalls no process, so deadlines and first answers are judged too")

// Host reports whether the tests were told that no process will stall.
func Host() bool { return *host }

// Errorf reports a fault that a stall would explain. It fails the test only on a punctual host.
func Errorf(tb testing.TB, format string, args ...any) {
	tb.Helper()
	if Host() {
		tb.Errorf(format, args...)
	} else {
		tb.Logf("a fault, unless the host stalled: "+format, args...)
	}
}

// Holds reports whether something is so at once, or on any other host, once its stalls are over.
func Holds(holds func() bool) bool {
	if Host() {
		return holds()
	}
	return poll.Until(holds)
}

// Package priority lets a root or a manager run before the other processes of its machine.
package priority

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// These are by how much each role lowers its niceness. A root's threads then get about nine times the share of a core
// that others get, and a manager's three times. More for managers starves any agents on their machine.
const (
	Root    = 10
	Manager = 5
)

// Raise lowers the process's niceness, if it is allowed to. Thousands of leases wait for one
// root or manager, and an equal share of a busy machine may be less than their renewals need.
func Raise(lessNice int) {
	inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // Linux returns 20 less the niceness
	if err != nil {
		return
	}
	for range 2 { // Linux keeps a niceness for each thread, and one may start during the first round
		threads, _ := os.ReadDir("/proc/self/task") // without /proc nothing is raised
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, 20-inverted-lessNice) // a refusal matters only on a busy machine
		}
	}
}

// Run calls do on a thread of its own, whose niceness is lower by so much if that is allowed.
func Run(lessNice int, do func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, 20-inverted-lessNice) == nil {
		defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-inverted) }() // a thread may always become nicer
	}
	do()
}

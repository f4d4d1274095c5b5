// Package priority lets a root, a manager or a late agent run before the other processes of its machine.
package priority

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// These are by how much each role lowers its niceness. A root's threads then get about nine times the share of a core
// that others get, and a manager's three times. More for managers starves any agents on their machine, so they have it only while leases are at risk.
const (
	Root    = 10
	Manager = 5
)

// Raise lowers the process's niceness, if it is allowed to. Thousands of leases wait for one
// root or manager, and an equal share of a busy machine may be less than their renewals need.
func Raise(lessNice int) {
	if inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil { // Linux returns 20 less the niceness
		set(20 - inverted - lessNice)
	}
}

// ForManager raises the process to a manager's priority. The function that it returns raises it to a root's, or takes that back.
func ForManager() (hurry func(bool)) { return between(Manager, Root) }

// ForAgent returns a function that raises the process to a manager's priority, or takes that back.
func ForAgent() (hurry func(bool)) { return between(0, Manager) }

func between(usual, hurried int) (hurry func(bool)) {
	inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return nil
	}
	hurry = func(on bool) {
		if on {
			set(20 - inverted - hurried)
		} else {
			set(20 - inverted - usual)
		}
	}
	hurry(false)
	return hurry
}

func set(niceness int) {
	for range 2 { // Linux keeps a niceness for each thread, and one may start during the first round
		threads, _ := os.ReadDir("/proc/self/task") // without /proc nothing is raised
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, niceness) // a refusal matters only on a busy machine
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

package rootd

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// lessNice gives a root's threads about nine times the share of a core that others get.
const lessNice = 10

// RaisePriority has the process run before others on its machine, if it is allowed to. Every lease
// waits for the leader, and an equal share of a busy machine may be less than the leader needs.
func RaisePriority() {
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

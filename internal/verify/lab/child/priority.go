package child

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// In a real cluster no root waits for a core behind managers and agents. With equal priorities, hundreds of agents that all have
// work leave a root a few hundredths of one core. With a much higher niceness, Linux spreads them badly over the cores.
const niceness = 6

// yieldCores lowers this process's priority. Linux keeps one for each thread, which new threads inherit.
func yieldCores() error {
	threads, err := os.ReadDir("/proc/self/task")
	for i := 0; i < len(threads) && err == nil; i++ {
		id, _ := strconv.Atoi(threads[i].Name()) // the kernel names them by number
		err = unix.Setpriority(unix.PRIO_PROCESS, id, niceness)
	}
	return err
}

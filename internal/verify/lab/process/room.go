package process

import (
	"fmt"
	"io/fs"
	"math"
)

// threadsEach is what a child runs, with the one thread that waits for it in its parent.
const threadsEach = 7

// Room returns how many more children the kernel has process ids for, given its /proc.
// Every thread takes one, and once they run out no program on the machine can start another.
// If /proc does not say, there is no limit.
func Room(proc fs.FS) int {
	var ids, running, threads int
	var load float64
	limit, _ := fs.ReadFile(proc, "sys/kernel/pid_max")
	average, _ := fs.ReadFile(proc, "loadavg")
	if _, err := fmt.Sscanf(string(limit), "%d", &ids); err != nil {
		return math.MaxInt
	}
	if _, err := fmt.Sscanf(string(average), "%f %f %f %d/%d", &load, &load, &load, &running, &threads); err != nil {
		return math.MaxInt
	}
	return max(ids-threads, 0) / threadsEach
}

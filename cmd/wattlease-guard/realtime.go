package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// priority puts the guard above every ordinary process, and below the kernel's interrupt threads, which have 50.
const priority = 20

// lockMemory keeps the guard from waiting for a page when jobs have filled the node's memory.
func lockMemory() error {
	// The first call brings in the program, and fails unless there is in effect no limit. The second
	// covers later memory only as it is used, since C libraries reserve far more than they touch.
	err := unix.Mlockall(unix.MCL_CURRENT)
	if err == nil {
		err = unix.Mlockall(unix.MCL_FUTURE | unix.MCL_ONFAULT)
	}
	if err != nil {
		return fmt.Errorf("its memory is not locked (%w); give it CAP_IPC_LOCK", err)
	}
	return nil
}

// raisePriority gives every thread real-time priority. New threads inherit it, so it goes round until it finds none.
func raisePriority() error {
	raised := map[string]bool{}
	for more := true; more; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		more = false
		for _, thread := range threads {
			if raised[thread.Name()] {
				continue
			}
			raised[thread.Name()], more = true, true
			id, _ := strconv.Atoi(thread.Name())
			err := unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: priority}, 0)
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("it has no real-time priority (%w); give it CAP_SYS_NICE", err)
			}
		}
	}
	return nil
}

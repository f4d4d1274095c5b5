package process

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// spawners run their work on threads that never exit. The kernel sends a child
// its parent-death signal when the thread that started it ends, not the process.
var spawners = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	for range runtime.GOMAXPROCS(0) {
		go func() {
			runtime.LockOSThread()
			for f := range work {
				f()
			}
		}()
	}
	return work
})

// spawn starts a child that the kernel kills when the lab ends in any way, even
// while it is stopped. It has a process group of its own, so that Ctrl-C reaches
// the lab alone.
func spawn(spec Spec) (*exec.Cmd, error) {
	cmd := exec.Command(spec.Args[0], spec.Args[1:]...)
	cmd.Env = append(os.Environ(), spec.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	spawners() <- func() { started <- onCores(spec.Cores, func() error { return startLogged(cmd, spec.Log) }) }
	return cmd, <-started
}

// onCores keeps the calling thread to that many of its cores during start, and so the child for good.
func onCores(count int, start func() error) error {
	if count == 0 {
		return start()
	}
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	few := all
	for core := 0; few.Count() > count; core++ {
		few.Clear(core)
	}
	if err := unix.SchedSetaffinity(0, &few); err != nil {
		return err
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &all))
}

func startLogged(cmd *exec.Cmd, path string) error {
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	return cmd.Start()
}

package process

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage is what a process has cost, over all its restarts.
type Usage struct {
	CPU     time.Duration
	PeakRSS uint64 // bytes
}

// Usage returns the cost so far.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.usage()
}

func (p *Process) usage() Usage {
	if p.run == nil {
		return p.past
	}
	now := Measure(p.run.cmd.Process.Pid)
	p.past.PeakRSS = max(p.past.PeakRSS, now.PeakRSS) // the kernel's own mark is approximate, and can fall
	return Usage{CPU: p.past.CPU + now.CPU, PeakRSS: p.past.PeakRSS}
}

// Measure returns the cost of a live process, and nothing for one that is gone.
func Measure(pid int) Usage {
	var u Usage
	// This is the id that clock_getcpuclockid(3) gives. It counts nanoseconds,
	// where /proc counts ticks, too coarse for an agent.
	var cpu unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|2), &cpu) == nil {
		u.CPU = time.Duration(cpu.Nano())
	}
	if proc, err := procfs.NewProc(pid); err == nil {
		if status, err := proc.NewStatus(); err == nil {
			u.PeakRSS = status.VmHWM
		}
	}
	return u
}

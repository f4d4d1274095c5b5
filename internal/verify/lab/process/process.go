// Package process runs the lab's children: it kills, pauses and restarts them,
// measures them, and makes sure that none outlives the lab.
package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Spec says how to start a process, the first time and after every kill.
type Spec struct {
	Name  string
	Args  []string // the program first
	Env   []string // on top of the lab's own
	Cores int      // if above 0, it runs on only that many of the lab's cores, the last ones
	Log   string   // both outputs are appended to this file
}

// Process is one child through all its restarts. Kills and pauses may overlap:
// it runs only while there is none.
type Process struct {
	spec Spec
	died func(error)

	mu     sync.Mutex
	run    *run // nil while it is dead
	kills  int
	pauses int
	past   Usage // of the runs that have ended
}

// run is one start of a Process.
type run struct {
	cmd   *exec.Cmd
	asked chan struct{} // closed before the lab ends it
	ended chan struct{}
}

// New returns a process that counts as killed once, so that Revive starts it.
// died is told if it ever ends unasked.
func New(spec Spec, died func(error)) *Process {
	return &Process{spec: spec, died: died, kills: 1}
}

// Kill returns once the process is dead. It stays so until the matching Revive.
func (p *Process) Kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kills++
	p.end(0)
}

// Quit is Kill for a process that has output to finish: it gets SIGTERM first,
// and up to grace to act on it.
func (p *Process) Quit(grace time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kills++
	p.end(grace)
}

// Revive lifts one kill.
func (p *Process) Revive() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kills--
	return p.proceed()
}

// Pause returns once every thread has stopped. They stay so until the matching Resume.
func (p *Process) Pause() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pauses++
	if p.run == nil {
		return
	}
	p.run.signal(syscall.SIGSTOP)
	// WNOWAIT leaves an exit for the watcher to collect.
	const options = unix.WSTOPPED | unix.WEXITED | unix.WNOWAIT
	for errors.Is(unix.Waitid(unix.P_PID, p.run.cmd.Process.Pid, new(unix.Siginfo), options, nil), unix.EINTR) {
	}
}

// Resume lifts one pause.
func (p *Process) Resume() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pauses--
	return p.proceed()
}

// proceed lets the process run if nothing holds it any more. One whose kill ends
// during a pause is not started until the pause ends too, as it could not be
// stopped before its first instruction.
func (p *Process) proceed() error {
	switch {
	case p.kills > 0 || p.pauses > 0:
		return nil
	case p.run != nil:
		p.run.signal(syscall.SIGCONT)
		return nil
	}
	cmd, err := spawn(p.spec)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.spec.Name, err)
	}
	p.run = &run{cmd: cmd, asked: make(chan struct{}), ended: make(chan struct{})}
	go p.watch(p.run)
	return nil
}

func (p *Process) watch(r *run) {
	defer close(r.ended)
	_ = r.cmd.Wait() // ProcessState says it all
	select {
	case <-r.asked:
	default:
		p.died(fmt.Errorf("%s ended unasked (%v). The end of %s:\n%s",
			p.spec.Name, r.cmd.ProcessState, p.spec.Log, tail(p.spec.Log)))
	}
}

func (p *Process) end(grace time.Duration) {
	r := p.run
	if r == nil {
		return
	}
	p.past = p.usage()
	close(r.asked)
	if grace > 0 {
		r.signal(syscall.SIGTERM)
		r.signal(syscall.SIGCONT)
		select {
		case <-r.ended:
		case <-time.After(grace):
		}
	}
	r.signal(syscall.SIGKILL)
	<-r.ended
	p.run = nil
}

// signal can fail only for a process that has ended, which watch reports.
func (r *run) signal(s os.Signal) { _ = r.cmd.Process.Signal(s) }

// tail returns enough of a log's end to hold a panic's first trace.
func tail(path string) []byte {
	const most = 4096
	log, err := os.ReadFile(path)
	if err != nil {
		return []byte(err.Error())
	}
	return log[max(0, len(log)-most):]
}

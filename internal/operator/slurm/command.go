package slurm

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// commandDeadline is under the period of the timer that runs the reconciliation.
	commandDeadline = 20 * time.Second

	// longestRecord holds the hostlist of a job on every other node of the largest cluster.
	longestRecord = 16 << 20
)

var errTooSlow = fmt.Errorf("no answer in %v", commandDeadline)

// errEnough ends a command early and without an error, when a reader of its output returns it.
var errEnough = errors.New("the rest of the output is not needed")

// command is a call of one of Slurm's programs.
type command struct {
	args      []string // the program comes first
	variables []string // are added to the environment
	recordEnd string   // divides the output; the default is a newline

	// unbuffered has the program hand over each line at once, where it would keep the last ones until it exits.
	unbuffered bool
}

// read gives each record of the command's output to visit, as it arrives. It stops at visit's first error.
func (c command) read(ctx context.Context, visit func(record string) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, commandDeadline, errTooSlow)
	defer cancel()
	process := c.process(ctx)
	var complaint strings.Builder
	process.Stderr = &complaint
	output, err := process.StdoutPipe()
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		return err
	}
	records := bufio.NewScanner(output)
	records.Buffer(make([]byte, 64<<10), longestRecord)
	records.Split(splitAt([]byte(cmp.Or(c.recordEnd, "\n"))))
	for err == nil && records.Scan() {
		err = visit(records.Text())
	}
	if err = cmp.Or(err, records.Err()); err != nil && ctx.Err() == nil {
		cancel()
		_ = process.Wait() // it has just been killed
		if errors.Is(err, errEnough) {
			return nil
		}
		return err
	}
	if err := cmp.Or(process.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("%w: %.200q; check that `%s` works for this user", cmp.Or(context.Cause(ctx), err), strings.TrimSpace(complaint.String()), c.args[0])
	}
	return nil
}

func (c command) process(ctx context.Context) *exec.Cmd {
	args := c.args
	if c.unbuffered {
		args = slices.Concat([]string{"stdbuf", "--output=L"}, args)
	}
	process := exec.CommandContext(ctx, args[0], args[1:]...)
	// A wrapper's child would keep the output open past the deadline, so the whole group of processes is ended.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	process.Cancel = func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
	// These variables filter or redirect a listing, and every job left out would be ended.
	process.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, strings.ToUpper(c.args[0])+"_") || strings.HasPrefix(entry, "SLURM_CLUSTERS=")
	})
	process.Env = append(process.Env, c.variables...)
	return process
}

func splitAt(end []byte) bufio.SplitFunc {
	return func(data []byte, atEOF bool) (int, []byte, error) {
		record, rest, found := bytes.Cut(data, end)
		if found || atEOF && len(data) > 0 {
			return len(data) - len(rest), record, nil
		}
		return 0, nil, nil
	}
}

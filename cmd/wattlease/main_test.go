package main

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/testutil/poll"
)

// asProgram makes the test binary act as wattlease, race detector included.
const asProgram = "WATTLEASE_TEST_AS_PROGRAM"

// programEnv also lets a command outlast the elections that a busy machine causes.
var programEnv = []string{asProgram + "=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0 " + os.Getenv("GORACE"), "WATTLEASE_TIMEOUT=" + poll.Patience.String()}

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		takeClockError()
		main()
	}
	// A cluster gets two cores if there are many. It mostly waits for leases and ramps, so even two cores can run four.
	// A -parallel flag still counts.
	must(0, flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/2, 4))))
	tickets := must(os.MkdirTemp("/dev/shm", "wattlease-test"))
	defer os.RemoveAll(tickets)
	must(0, os.Setenv("RUNTIME_DIRECTORY", tickets))
	must(0, os.Setenv("XDG_CONFIG_HOME", tickets)) // for sessions
	m.Run()
}

// program is a running wattlease, which does not outlast its test.
type program struct {
	t     *testing.T
	cmd   *exec.Cmd
	ended chan struct{}

	mu     sync.Mutex
	output bytes.Buffer // stdout and stderr
}

func start(t *testing.T, args ...string) *program {
	t.Helper()
	return startBinary(t, os.Args[0], args...)
}

func startBinary(t *testing.T, binary string, args ...string) *program {
	t.Helper()
	p := &program{t: t, cmd: exec.Command(binary, args...), ended: make(chan struct{})}
	p.cmd.Env = append(os.Environ(), programEnv...)
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = p, p, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(p.ended)
		_ = p.cmd.Wait() // finish reads the exit code
	}()
	t.Cleanup(func() {
		if t.Failed() {
			p.logState()
		}
		p.signal(syscall.SIGTERM)
		<-p.ended
	})
	return p
}

// logState shows the last output of a program that still runs or has failed, since a test
// that waits in vain does not say which of its programs let it down.
func (p *program) logState() {
	const shown = 2000 // bytes
	state := "still runs"
	select {
	case <-p.ended:
		if p.cmd.ProcessState.Success() && !slices.Contains(p.cmd.Args, "--listen") { // a command, and no daemon
			return
		}
		state = p.cmd.ProcessState.String()
	default:
	}
	output := p.String()
	from := strings.Index(output, "WARNING: DATA RACE")
	if from < 0 {
		from = max(len(output)-shown, 0)
	}
	p.t.Logf("%v: %s\n%s", p.cmd.Args[1:], state, output[from:])
}

func (p *program) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.Write(data)
}

func (p *program) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.String()
}

func (p *program) signal(s os.Signal) {
	if err := p.cmd.Process.Signal(s); err != nil && !errors.Is(err, os.ErrProcessDone) {
		p.t.Error(err)
	}
}

// await waits for output that matches a pattern, and returns the match and its groups.
func (p *program) await(pattern string) []string {
	p.t.Helper()
	expression := regexp.MustCompile(pattern)
	for over, limit := false, time.After(poll.Patience); ; {
		if match := expression.FindStringSubmatch(p.String()); match != nil {
			return match
		}
		if over {
			p.t.Fatalf("%v never printed %q:\n%s", p.cmd.Args[1:], pattern, p)
		}
		select {
		case <-p.ended:
			over = true
		case <-limit:
			over = true
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// exitCode waits for the program to end, and returns -1 if a signal ended it.
func (p *program) exitCode() int {
	p.t.Helper()
	select {
	case <-p.ended:
	case <-time.After(poll.Patience):
		p.t.Fatalf("%v did not end:\n%s", p.cmd.Args[1:], p)
	}
	return p.cmd.ProcessState.ExitCode()
}

// finish waits for the program to end with an exit code, and returns its output.
func (p *program) finish(code int) string {
	p.t.Helper()
	if p.exitCode() != code {
		p.t.Fatalf("%v ended with %v, not %d:\n%s", p.cmd.Args[1:], p.cmd.ProcessState, code, p)
	}
	return p.String()
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	if !poll.Until(holds) {
		t.Fatalf("waited in vain until %s", what)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

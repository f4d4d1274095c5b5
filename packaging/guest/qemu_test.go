//go:build guest

package guest_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"wattlease/internal/testutil/poll"
	"wattlease/internal/verify/lab/process"
)

// patience ends a hang. It judges nothing, and is long because emulation on a busy host is slow.
const patience = 4 * poll.Patience

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if t.Failed() || time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// start runs a program until the test ends, and prints the end of its log if the test fails.
func start(t *testing.T, log string, args ...string) {
	p := process.New(process.Spec{Name: filepath.Base(log), Args: args, Log: log}, func(err error) { t.Error(err) })
	must(t, p.Revive())
	t.Cleanup(p.Kill)
	printIfFailed(t, log, 15)
}

func printIfFailed(t *testing.T, path string, lines int) {
	t.Cleanup(func() {
		if content, _ := os.ReadFile(path); t.Failed() {
			all := strings.Split(string(content), "\n")
			t.Logf("the end of %s:\n%s", filepath.Base(path), strings.Join(all[max(0, len(all)-lines):], "\n"))
		}
	})
}

// emulator is one QEMU process. Its machine stays paused once it has been reset or powered off.
type emulator struct {
	t       *testing.T
	console string // the file that the kernel logs to
	shell   *port
	monitor *port
}

// port is a socket of QEMU's.
type port struct {
	net.Conn
	lines *bufio.Reader
}

func (e *emulator) dial(path string) *port {
	var conn net.Conn
	await(e.t, "QEMU listens", func() bool {
		var err error
		conn, err = net.Dial("unix", path)
		return err == nil
	})
	e.t.Cleanup(func() { conn.Close() })
	return &port{conn, bufio.NewReader(conn)}
}

func (p *port) readLine(t *testing.T) string {
	t.Helper()
	must(t, p.SetReadDeadline(time.Now().Add(patience)))
	line, err := p.lines.ReadString('\n')
	must(t, err)
	return line
}

// emulate returns once the guest's shell answers. The guest runs the script disk before each start of systemd.
func emulate(t *testing.T, disk string, devices ...string) *emulator {
	kernel := built(t, "vmlinux")
	dir, err := os.MkdirTemp(imageDir, "") //nolint:usetesting // The test's own directory can have too long a name for a socket.
	must(t, err)
	in := func(name string) string { return filepath.Join(dir, name) }
	must(t, os.WriteFile(in("disk"), []byte(disk+"\n"), 0o600))
	start(t, in("qemu.log"), append([]string{"qemu-system-x86_64", "-S", "-nodefaults", "-display", "none",
		"-accel", "tcg", "-icount", "shift=1,align=on", "-M", "q35", "-cpu", "Skylake-Server,check=off", "-m", "512",
		"-action", "reboot=shutdown,shutdown=pause", "-qmp", "unix:" + in("monitor") + ",server,wait=off",
		"-serial", "file:" + in("console"), "-serial", "unix:" + in("shell") + ",server,wait=off",
		"-fw_cfg", "name=opt/disk,file=" + in("disk"), "-kernel", kernel, "-initrd", built(t, "root.cpio"), "-append",
		"console=ttyS0 ignore_loglevel printk.devkmsg=on mitigations=off cryptomgr.notests systemd.unit=multi-user.target " +
			"systemd.show_status=no systemd.journald.forward_to_kmsg systemd.journald.max_level_kmsg=info"}, devices...)...)
	e := &emulator{t: t, console: in("console")}
	printIfFailed(t, e.console, 60)
	e.shell, e.monitor = e.dial(in("shell")), e.dial(in("monitor"))
	e.ask("qmp_capabilities", "{}")
	e.boot()
	return e
}

func (e *emulator) boot() {
	e.ask("cont", "{}")
	for line := ""; !strings.HasSuffix(line, "== booted\n"); {
		line = e.shell.readLine(e.t)
	}
}

// ask sends a command of QEMU's machine protocol, and returns its result.
func (e *emulator) ask(command, arguments string) string {
	e.t.Helper()
	fmt.Fprintf(e.monitor, `{"execute": %q, "arguments": %s}`, command, arguments)
	for {
		var message struct {
			Return, Error json.RawMessage
		}
		must(e.t, json.Unmarshal([]byte(e.monitor.readLine(e.t)), &message))
		switch {
		case message.Error != nil:
			e.t.Fatalf("%s: %s", command, message.Error)
		case message.Return != nil:
			return string(message.Return)
		}
	}
}

// reset boots the machine again, and returns once its shell answers.
func (e *emulator) reset() {
	e.ask("set-action", `{"reboot": "reset"}`)
	e.ask("system_reset", "{}")
	e.boot() // The firmware resets the machine once more.
	e.ask("set-action", `{"reboot": "shutdown"}`)
}

// send starts commands in the guest's shell, and is for those that may never end.
func (e *emulator) send(commands string) {
	fmt.Fprintf(e.shell, "(set -e\n%s\n) </dev/null 2>&1; printf '\\n== exit %%d\\n' $?\n", commands)
}

// try runs commands in the guest's shell until one fails.
func (e *emulator) try(commands string) (output string, ok bool) {
	e.t.Helper()
	e.send(commands)
	for {
		line := e.shell.readLine(e.t)
		if status, ended := strings.CutPrefix(line, "== exit "); ended {
			return strings.TrimSpace(output), status == "0\n"
		}
		output += line
	}
}

func (e *emulator) run(commands string) string {
	e.t.Helper()
	output, ok := e.try(commands)
	if !ok {
		e.t.Fatalf("in the guest:\n%s\nfailed:\n%s", commands, output)
	}
	return output
}

// entry is a line of the kernel's log, with the time on the guest's clock.
type entry struct {
	at   time.Duration
	text string
}

var logLine = regexp.MustCompile(`(?m)^\[ *(\d+\.\d+)\] (.*)\r\n`)

// log returns what the kernel has logged since it last booted.
func (e *emulator) log() (entries []entry) {
	content, err := os.ReadFile(e.console)
	must(e.t, err)
	thisBoot := string(content[max(0, strings.LastIndex(string(content), "] Linux version")):])
	for _, line := range logLine.FindAllStringSubmatch(thisBoot, -1) {
		seconds, _ := strconv.ParseFloat(line[1], 64)
		entries = append(entries, entry{time.Duration(seconds * float64(time.Second)), line[2]})
	}
	return entries
}

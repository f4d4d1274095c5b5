// Package watchdog finds out whether a Linux watchdog can stand behind a guard, and drives it.
package watchdog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// trusted are the identities of the watchdogs, besides IPMI's, that have been seen to take a machine down one
// timeout after their last feed, even after a panic. Others may count a timeout twice, or depend on the kernel.
var trusted = []string{"i6300ESB timer"}

// flaws says what is known to be wrong with some others.
var flaws = map[string]string{
	"Software Watchdog": "it is softdog, which does not fire after a kernel panic",
	"iTCO_wdt":          "it is Intel's TCO, which takes at least 6 s to fire",
}

// Identify returns the name of the watchdog at path, or why a guard cannot enforce behind it.
// It reads only sysfs, since opening a watchdog arms it.
func Identify(sysfs, path string) (name string, err error) {
	base := filepath.Base(path)
	if base == "watchdog" { // IPMI's driver has no entry in the class, and keeps the number 0 from any other
		base = "watchdog0"
	}
	class := filepath.Join(sysfs, "class/watchdog", base)
	ipmi := filepath.Join(sysfs, "module/ipmi_watchdog/parameters")
	switch {
	case exists(class):
		name, err = identifyInClass(class)
	case filepath.Base(path) == "watchdog" && exists(ipmi):
		name, err = "IPMI", checkIPMI(ipmi)
	default:
		err = errors.New("sysfs shows no such watchdog; load the ipmi_watchdog module with panic_wdt_timeout=1")
	}
	if err != nil {
		return name, fmt.Errorf("cannot enforce behind %s: %w", path, err)
	}
	return name, nil
}

func identifyInClass(dir string) (string, error) {
	name, err := attribute(dir, "identity")
	if err != nil {
		return "", err
	}
	if !slices.Contains(trusted, name) {
		flaw, known := flaws[name]
		if !known {
			flaw = fmt.Sprintf("it is not known how soon %.40q takes a machine down", name)
		}
		return name, fmt.Errorf("%s; blacklist its module, reboot, and load ipmi_watchdog with panic_wdt_timeout=1", flaw)
	}
	return name, checkWayOut(dir)
}

func checkIPMI(dir string) error {
	return errors.Join(
		expect(dir, "action", "the machine would stay up", "reset", "power_cycle", "power_off"),
		expect(dir, "panic_wdt_timeout", "a panicked kernel would keep its setting for too long", "1"),
		checkWayOut(dir))
}

func checkWayOut(dir string) error {
	return expect(dir, "nowayout", "stopping the guard would take the node down", "0", "N")
}

// expect checks that a module's parameter, or the attribute that shows it, has one of some values.
func expect(dir, name, otherwise string, values ...string) error {
	value, err := attribute(dir, name)
	if err == nil && !slices.Contains(values, value) {
		return fmt.Errorf("its %s is %.20q, so %s; load its module with %s=%s", name, value, otherwise, name, values[0])
	}
	return err
}

func attribute(dir, name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, name))
	return strings.TrimSpace(string(text)), err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// Device is a watchdog that Identify has accepted. It is not opened until it is first fed.
type Device struct {
	Path string

	file    *os.File
	timeout time.Duration
}

// Feed starts the watchdog's time afresh, with a timeout of whole seconds.
func (d *Device) Feed(timeout time.Duration) (err error) {
	if d.file == nil {
		if d.file, err = os.OpenFile(d.Path, os.O_WRONLY, 0); errors.Is(err, unix.EBUSY) {
			return fmt.Errorf("%w; stop whatever else feeds it, such as systemd's RuntimeWatchdogSec", err)
		} else if err != nil {
			return err
		}
	}
	fd := int(d.file.Fd())
	if timeout == d.timeout {
		return os.NewSyscallError("feed "+d.Path, unix.IoctlWatchdogKeepalive(fd))
	}
	// Setting the timeout feeds it too. A driver may choose another timeout and report success.
	d.timeout = 0
	if err := unix.IoctlSetPointerInt(fd, unix.WDIOC_SETTIMEOUT, int(timeout/time.Second)); err != nil {
		return fmt.Errorf("set the timeout of %s to %v: %w", d.Path, timeout, err)
	}
	seconds, err := unix.IoctlGetUint32(fd, unix.WDIOC_GETTIMEOUT)
	if err != nil {
		return fmt.Errorf("read the timeout of %s: %w", d.Path, err)
	}
	if got := time.Duration(seconds) * time.Second; got != timeout {
		return fmt.Errorf("%s was given a timeout of %v and took %v", d.Path, timeout, got)
	}
	d.timeout = timeout
	return nil
}

// Disarm stops the watchdog, if it was ever fed. It goes on running if its process ends in any other way.
func (d *Device) Disarm() error {
	if d.file == nil {
		return nil
	}
	_, err := d.file.WriteString("V") // the kernel's sign of a close that is meant
	return errors.Join(err, d.file.Close())
}

package hwmon

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// firmwareLog finds the failures of one ACPI method in the kernel's log. When a method fails, acpi_power_meter
// logs that and then answers with the value that it had before, so the log alone shows that the value is stale.
type firmwareLog struct {
	fd     int    // os.File would wait for the next line
	device string // its ACPI path as the log spells it, such as \x5c_SB_.PMI0
	method string
}

// openFirmwareLog starts at the log's end. It looks beside sysfs, so a tree of plain files has a log of its own.
func openFirmwareLog(sysfs, device, method string) (*firmwareLog, error) {
	path := filepath.Join(sysfs, "../dev/kmsg")
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	_, _ = unix.Seek(fd, 0, io.SeekEnd) // If this fails, an old line costs one reading.
	return &firmwareLog{fd, strings.ReplaceAll(device, `\`, `\x5c`), method}, nil
}

// check returns an error if the method has failed since the last check. The kernel has stored
// its line by the time that a read of the attribute returns. A nil log shows no failure.
func (l *firmwareLog) check() (failure error) {
	if l == nil {
		return nil
	}
	var record [8192]byte // the longest that the kernel gives
	for {
		n, err := unix.Read(l.fd, record[:])
		if n == 0 || errors.Is(err, unix.EAGAIN) {
			return failure
		} else if err != nil { // Lines were overwritten before they were read.
			return fmt.Errorf("reading the kernel's log: %w", err)
		}
		// Older kernels use the second wording, which names no device.
		if text := string(record[:n]); strings.Contains(text, l.device+": "+l.method+" evaluation failed") || strings.Contains(text, "Evaluating "+l.method) {
			failure = fmt.Errorf("the firmware's %s method failed, so the kernel repeats an old value", l.method)
		}
	}
}

func (l *firmwareLog) close() error {
	if l == nil {
		return nil
	}
	return unix.Close(l.fd)
}

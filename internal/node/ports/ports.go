// Package ports lets an agent say whether its own machine accounts for a change of its port.
//
// To the roots, a new run at a new port of a silent machine's IP address is either a restart or a copy behind the same NAT.
// The agent knows more. It holds its device's lock, so every earlier run on the same files has ended, and a note beside
// the device says which files those runs had, and on which port they listened.
package ports

import (
	"bufio"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// anyPort stands in a note for a port that is chosen afresh at each start, or that has ever been changed.
// The roots may not have heard the run that changed it, so the change accounts for all later runs too.
const anyPort = 0

const noteFormat = "file %s port %5d\n"

// Note records that a node's agent was told to listen on a port, which may be 0. The caller must have the device open.
// It reports whether the run is unmoved: if the roots know the device's ID at another port, nothing on this machine accounts for that.
func Note(dir, node string, port uint16) (unmoved bool, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return false, err
	}
	file, err := os.OpenFile(filepath.Join(dir, url.PathEscape(node)+".port"), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o644)
	if err != nil {
		return false, err
	}
	defer file.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return false, err
	}
	self := fmt.Sprintf("%x:%x", stat.Dev, stat.Ino)

	var notedFile string
	var notedPort uint16
	switch _, err := fmt.Fscanf(bufio.NewReader(file), noteFormat, &notedFile, &notedPort); {
	case err != nil: // This is the first run, or the last was of a version that left no note.
	case notedFile != self, notedPort == port && port != anyPort: // A copy keeps its original's note, and so stays a copy.
		return true, nil
	default:
		port = anyPort
	}
	_, err = file.WriteAt(fmt.Appendf(nil, noteFormat, self, port), 0)
	return false, err
}

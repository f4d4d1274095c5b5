// Package ports lets an agent say whether its own machine accounts for a change of its port.
//
// To the roots, a new run at a new port of a silent machine's IP address is either a restart or a copy behind the same NAT.
// The agent knows more. It holds its device's lock, so every earlier run on the same files has ended, and a note beside
// the device says which files those runs had, and on which port they listened.
//
// An agent that may take any port takes the one that it had before. Otherwise a clone, whose files are the same, could account for any port.
package ports

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// anyPort is the port that lets the system choose.
const anyPort = 0

// Book is the notes in one directory of devices. A nil Book keeps none.
type Book struct {
	dir string
	// Each running agent locks the byte of this file that has its port's number. That tells a port which
	// has gone to another agent on this machine, as when nodes are split over two, from one that a stranger has.
	inUse *os.File
	taken uint16 // the agent's last port, if a stranger has it
}

// Open returns the directory's notes.
func Open(dir string) (*Book, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	inUse, err := openFile(filepath.Join(dir, "ports.lock"))
	return &Book{dir: dir, inUse: inUse}, err
}

// Close gives up the agent's port.
func (b *Book) Close() error { return b.inUse.Close() }

func openFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o644)
}

// Listen calls listen with an address. If that leaves the port open, it first tries the one that the node had before.
func (b *Book) Listen(node string, addr netip.AddrPort, listen func(netip.AddrPort) error) error {
	if b == nil || addr.Port() != anyPort {
		return listen(addr)
	}
	var last uint16
	if err := b.edit(node, func(n *note, _ string) { last = n.chosen }); err != nil {
		return err
	}
	if last != anyPort && !b.anotherHas(last) {
		if b.lock(last, unix.F_RDLCK) == nil && listen(netip.AddrPortFrom(addr.Addr(), last)) == nil {
			return nil
		}
		_ = b.lock(last, unix.F_UNLCK) // it fails only if locking did
		if !b.anotherHas(last) {
			b.taken = last
		}
	}
	return listen(addr)
}

func (b *Book) lock(port uint16, kind int16) error {
	return unix.FcntlFlock(b.inUse.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: int64(port), Len: 1})
}

func (b *Book) anotherHas(port uint16) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(port), Len: 1}
	return unix.FcntlFlock(b.inUse.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

// Note records the port that a node's agent was told to listen on, which may be 0, and the one that it got. The caller must have the device open.
// It reports whether the run is unmoved: if the roots know the device's ID at another port, nothing on this machine accounts for that.
func (b *Book) Note(node string, told, got uint16) (unmoved bool, err error) {
	if b == nil {
		return false, nil
	}
	err = b.edit(node, func(n *note, self string) {
		samePort := n.told == told && (told != anyPort || n.chosen != anyPort && (n.chosen == got || n.chosen == b.taken))
		switch {
		case n.file == "", n.file == self && n.vague && told == anyPort: // This is the first run, or the last was of a version that did not note its port.
			if *n = (note{file: self, told: told}); told == anyPort {
				n.chosen = got
			}
		case n.file != self, samePort: // A copy keeps its original's note, and so stays a copy.
			unmoved = true
		default: // The roots may not hear the run that changed the port, so the change accounts for all later runs too.
			*n = note{file: self}
		}
	})
	return unmoved, errors.Join(err, b.lock(got, unix.F_RDLCK))
}

// note is what is kept beside a node's device. Both ports are anyPort once the port has ever been changed.
type note struct {
	file   string // the device and inode of the note itself
	told   uint16
	chosen uint16 // by the system
	vague  bool   // 0.4.0 wrote it last, and had a port that it did not note
}

// 0.4.0 reads and overwrites only the first line. It pads the port with spaces, so zeros show that the second line is as new as the first.
const noteFormat, vaguePort = "file %s port %05d\nchose %5d\n", " port     0\n"

func parseNote(text string) (n note) {
	_, _ = fmt.Sscanf(text, noteFormat, &n.file, &n.told, &n.chosen) // what it lacks stays zero
	if strings.Contains(text, vaguePort) {
		return note{file: n.file, vague: true}
	}
	return n
}

// edit lets a function change a node's note. self is what a note that was written in this very file has as its file.
func (b *Book) edit(node string, change func(n *note, self string)) error {
	file, err := openFile(filepath.Join(b.dir, url.PathEscape(node)+".port"))
	if err != nil {
		return err
	}
	defer file.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	old := parseNote(string(text))
	n := old
	if change(&n, fmt.Sprintf("%x:%x", stat.Dev, stat.Ino)); n != old {
		_, err = file.WriteAt(fmt.Appendf(nil, noteFormat, n.file, n.told, n.chosen), 0)
	}
	return err
}

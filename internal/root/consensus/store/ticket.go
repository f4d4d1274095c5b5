package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/fileid"
	"wattlease/internal/base/filelock"
	"wattlease/internal/root/consensus"
)

const bootIDFile = "/proc/sys/kernel/random/boot_id"

// TicketFile holds a consensus.Ticket in the machine's memory. It is not safe for concurrent use.
type TicketFile struct {
	file   *os.File
	origin []byte // the file begins with this: the kernel's boot, and the file's identity
}

// OpenTicket opens or creates a ticket's file, locks it, and returns the ticket.
// That is zero if the file is new, is a copy, or is from before a reboot.
func OpenTicket(path string) (f *TicketFile, ticket consensus.Ticket, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, ticket, err
	}
	f = &TicketFile{file: file}
	if err = f.claim(); err == nil {
		ticket = f.read()
		err = f.write(ticket) // a new file gets its room now, so that no later write needs any
	}
	if err != nil {
		return nil, consensus.Ticket{}, errors.Join(fmt.Errorf("%s: %w", path, err), filelock.Close(file))
	}
	return f, ticket, nil
}

// claim refuses a file that a snapshot of a disk could bring back, or that another user could have written.
func (f *TicketFile) claim() error {
	var system unix.Statfs_t
	var stat unix.Stat_t
	fd := int(f.file.Fd())
	identity, err := fileid.Of(f.file)
	switch err = errors.Join(err, unix.Fstatfs(fd, &system), unix.Fstat(fd, &stat), lockFile(f.file)); {
	case err != nil:
		return err
	case system.Type != unix.TMPFS_MAGIC:
		return errors.New("it is not on a tmpfs")
	case int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0 || stat.Nlink != 1:
		return errors.New("it is not this user's alone")
	}
	boot, err := os.ReadFile(bootIDFile)
	if err == nil {
		f.origin, err = binary.Append(boot, order, identity)
	}
	return err
}

func (f *TicketFile) read() (ticket consensus.Ticket) {
	record := make([]byte, len(f.origin)+binary.Size(ticket))
	if _, err := f.file.ReadAt(record, 0); err == nil && bytes.HasPrefix(record, f.origin) {
		_, _ = binary.Decode(record[len(f.origin):], order, &ticket) // it has the right length
	}
	return ticket
}

// Set replaces the ticket, or else leaves none. It fails only if the old one may still be there.
func (f *TicketFile) Set(ticket consensus.Ticket) error {
	if f.write(ticket) != nil {
		return f.file.Truncate(0)
	}
	return nil
}

// write is one call within one page, which a process that is killed makes whole or not at all.
func (f *TicketFile) write(ticket consensus.Ticket) error {
	record, err := binary.Append(f.origin, order, ticket)
	if err == nil {
		_, err = f.file.WriteAt(record, 0)
	}
	return err
}

// Close leaves the ticket for the next process.
func (f *TicketFile) Close() error { return filelock.Close(f.file) }

package rootd

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/store"
)

// TicketPath returns where a root with this data directory keeps its consensus.Ticket:
// in the directory that systemd has made for it, or else in the one that every user has.
func TicketPath(dataDir string) string {
	dir, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	dataDir, _ = filepath.Abs(dataDir) // any name is safe, since a ticket names its disk
	name := sha256.Sum256([]byte(dataDir))
	return filepath.Join(cmp.Or(dir, "/dev/shm"), fmt.Sprintf("%s%x", ticketPrefix(), name[:8]))
}

func ticketPrefix() string { return fmt.Sprintf("wattlease-ticket-%d-", os.Geteuid()) }

// sweepTickets deletes this user's tickets whose data directories are gone, as those of trial clusters soon
// are. A link beside each ticket names its directory. A failure only leaves a small file until the next boot.
func (c Config) sweepTickets() {
	const linkSuffix = ".data"
	dataDir, _ := filepath.Abs(c.DataDir)
	_ = os.Symlink(dataDir, c.Ticket+linkSuffix)
	links, _ := filepath.Glob(filepath.Join(filepath.Dir(c.Ticket), ticketPrefix()+"*"+linkSuffix))
	for _, link := range links {
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_, _ = os.Remove(strings.TrimSuffix(link, linkSuffix)), os.Remove(link)
		}
	}
}

// openTicket returns the ticket that the last process left, if there is one.
func (s *Server) openTicket() (ticket consensus.Ticket) {
	if s.config.Ticket == "" {
		return ticket
	}
	s.config.sweepTickets()
	var err error
	if s.ticket, ticket, err = store.OpenTicket(s.config.Ticket); err != nil {
		s.config.Log.Warn("no ticket can be kept, so every restart counts as a reboot; name a directory on a tmpfs in RUNTIME_DIRECTORY", "cause", err)
		return ticket
	}
	if moved := s.config.takeLastTicket(); moved != (consensus.Ticket{}) {
		ticket = moved
		s.keepTicket(ticket)
	}
	return ticket
}

// takeLastTicket removes and returns the last process's ticket, if that was in another directory, as it is when
// a root that ran by hand goes back to its unit. A note in the data directory says which. A failure only costs a comparison of logs.
func (c Config) takeLastTicket() (ticket consensus.Ticket) {
	note := filepath.Join(c.DataDir, "ticket-place")
	last, _ := os.ReadFile(note)
	if string(last) == c.Ticket {
		return ticket
	}
	if filepath.Base(string(last)) == filepath.Base(c.Ticket) { // or the data directory is a copy
		if file, found, err := store.OpenTicket(string(last)); err == nil {
			if file.Set(consensus.Ticket{}) == nil {
				ticket = found
			}
			_ = file.Close()
		}
	}
	_ = os.WriteFile(note, []byte(c.Ticket), 0o600)
	return ticket
}

// keepTicket implements consensus.Config.KeepTicket.
func (s *Server) keepTicket(ticket consensus.Ticket) {
	if s.ticket == nil {
		return
	}
	if err := s.ticket.Set(ticket); err != nil {
		panic(fmt.Errorf("keep the ticket: %w", err)) // the old ticket is true only as long as nothing more is sent
	}
}

package rootd

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"wattlease/internal/root/consensus"
)

func TestOnlyTheTicketsOfDeletedDataAreSwept(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	started := func() Config {
		c := Config{DataDir: t.TempDir()}
		c.Ticket = TicketPath(c.DataDir)
		if c.sweepTickets(); os.WriteFile(c.Ticket, nil, 0o600) != nil {
			t.Fatal("no ticket can be written")
		}
		return c
	}
	kept, deleted := started(), started()
	err := os.Remove(deleted.DataDir)
	started()
	_, keptErr := os.Stat(kept.Ticket)
	if _, deletedErr := os.Stat(deleted.Ticket); errors.Join(err, keptErr) != nil || deletedErr == nil {
		t.Errorf("got %v, %v and %v", err, keptErr, deletedErr)
	}
}

func TestATicketFollowsItsRootToAnotherDirectoryAndWorksOnlyThere(t *testing.T) {
	dataDir, want := t.TempDir(), consensus.Ticket{Saved: 7}
	var places [2]string
	for i := range places {
		dir, err := os.MkdirTemp("/dev/shm", "") //nolint:usetesting // a ticket must be on a tmpfs
		if err != nil {
			t.Skip("it needs a tmpfs:", err)
		}
		t.Cleanup(func() { _ = os.RemoveAll(dir) })
		places[i] = filepath.Join(dir, "ticket")
	}
	run := func(place string, leaves consensus.Ticket) consensus.Ticket {
		s := &Server{config: Config{DataDir: dataDir, Ticket: place, Log: slog.Default()}}
		found := s.openTicket()
		s.keepTicket(leaves)
		_ = s.ticket.Close()
		return found
	}
	run(places[0], want)
	if got := run(places[1], consensus.Ticket{}); got != want {
		t.Errorf("the unit finds %+v", got)
	}
	if got := run(places[0], consensus.Ticket{}); got != (consensus.Ticket{}) {
		t.Errorf("the first place still has %+v", got)
	}
}

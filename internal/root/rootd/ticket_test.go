package rootd

import (
	"errors"
	"os"
	"testing"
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

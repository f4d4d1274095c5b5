package backup

import (
	"log/slog"
	"testing"
	"time"

	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

func TestAFileThatIsCutOffAnywhereIsRefused(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	jobs := joblog.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	defer jobs.Close()
	batch, _, err := jobs.Export(new(joblog.Cursor))
	if err != nil {
		t.Fatal(err)
	}
	file := append(PackState(s.Snapshot(), time.Now(), true), PackRecords(batch)...)
	for length := range len(file) + 1 {
		if _, err := Unpack(file[:length]); (err == nil) != (length == len(file)) {
			t.Errorf("the first %d of %d bytes get the error %v", length, len(file), err)
		}
	}
}

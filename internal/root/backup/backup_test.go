package backup

import (
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

func packed(t *testing.T) []byte {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	jobs := joblog.Open(t.TempDir(), slog.New(slog.DiscardHandler), true)
	defer jobs.Close()
	batch, _, err := jobs.Export(new(joblog.Cursor))
	if err != nil {
		t.Fatal(err)
	}
	return append(PackState(s.Snapshot(), time.Now(), true), PackRecords(batch())...)
}

func TestAFileThatIsCutOffAnywhereIsRefused(t *testing.T) {
	file := packed(t)
	for length := range len(file) + 1 {
		if _, err := Unpack(file[:length]); (err == nil) != (length == len(file)) {
			t.Errorf("the first %d of %d bytes get the error %v", length, len(file), err)
		}
	}
}

func TestNoFlippedBitChangesWhatAFileHolds(t *testing.T) {
	file := packed(t)
	want, _ := Unpack(file)
	for bit := range 8 * len(file) {
		flipped := slices.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		if got, err := Unpack(flipped); err == nil && (got.Records() == nil || !got.Taken.Equal(want.Taken)) {
			t.Errorf("with bit %d flipped, it was taken at %v and has the records %v", bit, got.Taken, got.Records())
		}
	}
}

// Commits 541ef50 and f1db4f7 wrote the files, with a job on each of 38 days. The first three have only their totals.
func TestABackupOfEachFormatHasAllItsRecords(t *testing.T) {
	for _, name := range []string{"format2.backup", "format3.backup"} {
		t.Run(name, func(t *testing.T) { expectAllRecords(t, "testdata/"+name) })
	}
}

func expectAllRecords(t *testing.T, path string) {
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	b, err := Unpack(file)
	if err != nil || b.Jobs != 35 {
		t.Fatalf("%d jobs, and the error %v", b.Jobs, err)
	}
	jobs := joblog.Open(t.TempDir(), slog.New(slog.DiscardHandler), true)
	defer jobs.Close()
	if err := jobs.Import(b.Records()); err != nil {
		t.Fatal(err)
	}
	usage, err := jobs.Usage(joblog.ByAccount, 0, joblog.DayOf(b.Taken))
	if want := (billing.Sums{Runs: 38, Joules: 1_101_538, Withheld: 248_347, Had: 470_200, Throttled: 327_456}); usage.Names["physics"] != want {
		t.Errorf("%+v, and the error %v", usage, err)
	}
	file[29] ^= 1 // in the comment
	if _, err := Unpack(file); err == nil {
		t.Error("a damaged comment passes")
	}
}

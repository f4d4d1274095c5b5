package rootd_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/clustertest"
)

var writeFixture = flag.Bool("write-fixture", false, "add the present format's data file to testdata")

// fixtureRequests are what every fixture was sent. The long one forces a snapshot,
// so that the first few are in that and the rest in the log.
var fixtureRequests = []state.Request{
	{Kind: state.SetFloor, Nodes: "n[001-004]", Watts: 1500, Actor: "ada", Reason: "cooling"},
	{Kind: state.AddToken, Account: &state.Account{Name: "ada", Role: state.AdminRole, Hash: [32]byte{1}}},
	{Kind: state.StartJob, Name: "early", Nodes: "n[001-010]"},
	bulk(7 << 20),
	{Kind: state.StartJob, Name: "late", Nodes: "n[011-020]"},
	{Kind: state.SetCap, Watts: 234_567, Actor: "ada", Reason: "the utility asked"},
}

func TestOpensEveryFormat(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		if *writeFixture {
			makeFixture(t)
		}
		paths, err := filepath.Glob("testdata/format-*.db.gz")
		check(t, err)
		if len(paths) < int(state.Released) {
			t.Fatalf("only %v are kept, and the format is %d", paths, state.Newest)
		}
		for _, path := range paths {
			packed, err := os.ReadFile(path)
			check(t, err)
			zip, err := gzip.NewReader(bytes.NewReader(packed))
			check(t, err)
			data, err := io.ReadAll(zip)
			check(t, err)

			r := newRoots(t, 3, nil)
			check(t, errors.Join(os.WriteFile(r.file(1), data, 0o600), os.WriteFile(r.file(2), data, 0o600)))
			r.start(1, 2, 3)
			r.expectCap(234_567)
			r.do(3, func(r *root.Root) {
				s := r.State()
				got := fmt.Sprint(s.Node("n004").Floor, s.Node("n005").Floor, " ", s.Node("n010").Job().Name, " ", s.Node("n011").Job().Name,
					" ", len(s.Enclaves), " ", s.Accounts[0].Name, " ", s.History[0].Request.Reason, ", ", s.History[len(s.History)-1].Request.Reason)
				if want := "1.5kW 1.2kW early late 2 ada cooling, the utility asked"; got != want {
					t.Errorf("%s gave %q, want %q", path, got, want)
				}
			})
		}
	})
}

func fixturePath(format state.Format) string {
	return filepath.Join("testdata", fmt.Sprintf("format-%d.db.gz", format))
}

func makeFixture(t *testing.T) {
	r := startRoots(t, 3, nil)
	var leader int
	for _, request := range fixtureRequests {
		leader = r.save(request)
	}
	r.expectCap(234_567)
	r.stop(leader)
	r.start(leader) // which copies the file without its free pages
	r.expectCap(234_567)
	r.stop(1, 2, 3)
	disk, stored, err := store.Open(r.configs[leader].DataDir)
	check(t, err)
	stored.Seat = consensus.Seat{} // so that two roots can start from the one file
	next := stored.Snapshot.Index + uint64(len(stored.Entries)) + 1
	check(t, errors.Join(disk.Write(consensus.Write{Label: stored.Label, From: next}), disk.Close()))
	data, err := os.ReadFile(r.file(leader))
	check(t, err)
	file, err := os.OpenFile(fixturePath(state.Newest), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	check(t, err)
	zip := gzip.NewWriter(file)
	_, err = zip.Write(data)
	check(t, errors.Join(err, zip.Close(), file.Close()))
}

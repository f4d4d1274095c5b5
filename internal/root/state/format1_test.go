package state

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/base/power"
)

// oldEntry is what version 32c9820 made of one entry. The fixture has random logs of its
// making, every second of which begins with the restore of a backup.
type oldEntry struct {
	Entry    []byte
	Refusal  Code
	Snapshot []byte // after some entries
}

func readOldLogs(t *testing.T) (logs [][]oldEntry) {
	file := must(os.Open("testdata/format-1-logs.json.gz"))
	defer file.Close()
	if err := json.NewDecoder(must(gzip.NewReader(file))).Decode(&logs); err != nil {
		t.Fatal(err)
	}
	return logs
}

// essence prints all that later entries depend on.
func essence(s *State) string {
	var b strings.Builder
	fmt.Fprintln(&b, s.Epoch, s.Revision, s.Changed, s.Cap, s.Feed, s.Floors(), s.LowestCap(), len(s.History))
	for _, e := range s.Enclaves {
		fmt.Fprintln(&b, e.Name, e.Manager, e.Fence, e.Offer, e.Held, e.Size)
		for _, n := range e.Members {
			fmt.Fprintln(&b, n.Name, n.Addr, *n.Sheet, n.Target, n.Joined, n.Leaving, n.Floor, n.Published, n.Reserved, n.FloorVersion, n.Unconfirmed, n.Job() != nil)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.strays)) {
		fmt.Fprintln(&b, name, s.strays[name][0].Floor, len(s.strays[name]))
	}
	return b.String()
}

// Roots that are upgraded replay the old log from snapshots at different places, so
// each entry must do just what it did.
func TestLogsOfFormat1KeepTheirOutcomes(t *testing.T) {
	for number, log := range readOldLogs(t) {
		replicas := []*State{New()}
		for i, old := range log {
			for _, s := range replicas {
				var got Code
				if refusal := s.Apply(uint64(i+1), must(DecodeCommand(old.Entry))).Refusal; refusal != nil {
					got = refusal.Code
				}
				if got != old.Refusal {
					t.Fatalf("log %d, entry %d: the refusal is %q, and was %q", number, i+1, got, old.Refusal)
				}
			}
			if old.Snapshot != nil {
				replicas = append(replicas, must(Restore(old.Snapshot)))
			}
			want := essence(replicas[len(replicas)-1])
			for _, s := range replicas {
				if got := essence(s); got != want {
					t.Fatalf("log %d, entry %d: replayed\n%s\nbut from a snapshot\n%s", number, i+1, got, want)
				}
			}
		}
	}
}

func TestAnUpgradedFeedIsTheHigherOfTheCapAndTheClusterFiles(t *testing.T) {
	log := readOldLogs(t)[0]
	snapshot := log[len(log)-1].Snapshot
	for _, file := range []power.Watts{1, power.Kilowatt} {
		upgraded, restored := asked{must(Restore(snapshot)), t}, New()
		want := max(upgraded.Cap, file)
		upgraded.tell(Update{Feed: file})
		upgraded.tell(Update{Feed: power.Megawatt}) // from a later leader with another file
		restored.Apply(1, Command{Genesis: &Genesis{Backup: snapshot, Feed: file}})
		if upgraded.Feed != want || restored.Feed != want {
			t.Errorf("the feed is %v, and %v after a restore; want %v", upgraded.Feed, restored.Feed, want)
		}
	}
}

// Replayed from the start, the old log shows which changes were replaced. A snapshot does not.
func TestAnOldSnapshotCallsNoReplacedChangeEnforced(t *testing.T) {
	replaced, enforced := map[Kind]int{}, map[Kind]int{}
	for number, log := range readOldLogs(t) {
		replayed := New()
		for i, old := range log {
			replayed.Apply(uint64(i+1), must(DecodeCommand(old.Entry)))
			if old.Snapshot == nil {
				continue
			}
			upgraded := must(Restore(must(Restore(old.Snapshot)).Snapshot())) // and stored in today's format
			for _, c := range upgraded.History {
				revision := c.Result.Revision
				truth, answer := replayed.Outcome(revision), upgraded.Outcome(revision)
				if answer.Enforced && !truth.Enforced {
					t.Errorf("log %d: revision %d (%s) answers enforced, and is %+v", number, revision, c.Request.Kind, truth)
				}
				if truth.ReplacedBy != 0 {
					replaced[c.Request.Kind]++
				}
				if answer.Enforced && c.Result.Refusal == nil {
					enforced[c.Request.Kind]++
				}
			}
		}
	}
	for _, kind := range []Kind{SetCap, SetFloor, MoveNodes} {
		if replaced[kind] == 0 || enforced[kind] == 0 {
			t.Errorf("%s: %d were replaced, and %d still answer enforced", kind, replaced[kind], enforced[kind])
		}
	}
}

// A replayed log replaces waiting changes that a snapshot of format 1 still has. If those counted, a root
// that was upgraded from such a snapshot would refuse a change that another root saves.
func TestWaitingChangesOfOlderFormatsRefuseNoNewOne(t *testing.T) {
	a := newAsked(t)
	floor := Request{Kind: SetFloor, Nodes: "n001", Watts: 150}
	for range MaxPending {
		a.Apply(a.Revision+1, Command{Request: new(floor), Format: Format1})
	}
	if len(a.Pending) < MaxPending {
		t.Fatalf("only %d changes wait", len(a.Pending))
	}
	a.ask(floor, "")
}

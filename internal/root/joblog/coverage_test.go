package joblog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func unreachableRoot(Cursor, bool) ([]byte, error) { return nil, errors.New("it is down") }

// reopen restarts a keeper whose clock then stands at some time.
func reopen(t *testing.T, k *Keeper, now time.Time) *Keeper {
	_ = k.Close() // its file may be damaged
	next := Open(filepath.Dir(k.file.path), slog.New(slog.DiscardHandler))
	next.Now = func() time.Time { return now }
	t.Cleanup(func() { next.Close() })
	return next
}

func exportAll(k *Keeper) (whole []byte) {
	var cursor Cursor
	for more := true; more; {
		data, follows, err := k.Export(&cursor)
		whole, more = append(whole, must(data, err)...), follows
	}
	return whole
}

func TestARootAnswersOnceItHasTriedAllOthersAndReadAMajority(t *testing.T) {
	whole, _ := newKeeper(t)
	k, _ := newKeeper(t)
	k.Others = 4
	for root, fetch := range []func(Cursor, bool) ([]byte, error){whole.Feed, unreachableRoot, unreachableRoot, unreachableRoot} {
		_ = k.Copy(root, fetch)
		if _, err := k.Lost(); !errors.Is(err, ErrCopying) {
			t.Fatalf("after root %d: %v", root, err)
		}
	}
	must(0, k.Copy(3, whole.Feed))
	must(k.Lost())
}

func TestTwoEmptyRootsDoNotAnswerForAThirdThatIsDown(t *testing.T) {
	empty := func() *Keeper {
		k := Open(t.TempDir(), slog.New(slog.DiscardHandler))
		t.Cleanup(func() { k.Close() })
		return k
	}
	k, other := empty(), empty()
	k.Others = 2
	must(0, k.Copy(2, other.Feed))
	_ = k.Copy(3, unreachableRoot)
	if _, err := k.Usage(ByUser, 0, 1); !errors.Is(err, ErrLost) {
		t.Errorf("the usage got the error %v", err)
	}
	whole, _ := newKeeper(t)
	must(0, k.Copy(3, whole.Feed))
	if lost := must(k.Usage(ByUser, 0, 1)).Lost; len(lost) > 0 {
		t.Errorf("it still lacks %v", lost)
	}
}

func TestAFileThatIsCutShortAnywhereIsSetAsideOrWhole(t *testing.T) {
	k, a := newKeeper(t)
	must(a.save([]Record{ended("7", 1, "ana", 1)}, NewBook().pieces()))
	must(0, k.Close())
	whole := must(os.ReadFile(k.file.path))
	for length := 0; length < len(whole); length += 3000 {
		path := filepath.Join(t.TempDir(), FileName)
		must(0, os.WriteFile(path, whole[:length], 0o600))
		k := Open(filepath.Dir(path), slog.New(slog.DiscardHandler))
		usage, err := k.Usage(ByUser, 1, 1)
		if _, then := k.Lost(); !errors.Is(then, ErrLost) && (err != nil || usage.Names["ana"].Jobs != 1) {
			t.Errorf("the first %d bytes give %+v, %v", length, usage, err)
		}
		_ = k.Close()
	}
}

func TestAFullDiskLeavesNoJobOutOfAnAnswer(t *testing.T) {
	k, a := newKeeper(t)
	must(a.save([]Record{ended("0", 1, "ana", 1)}, nil)) // this run is then in both the file and the backlog
	a.db.MaxSize = int(must(os.Stat(k.file.path)).Size())
	const jobs = 5000
	for i := range 2 * jobs { // a record is collected again whenever a tally improves it
		k.unwritten = append(k.unwritten, ended(fmt.Sprint(i%jobs), 1, "ana", int64(1+i/jobs)))
	}
	check := func(wantUnsaved bool) {
		t.Helper()
		k.Flush(t.Context())
		unsaved, _ := k.Trouble()
		used, exported := must(k.Usage(ByUser, 1, 1)).Names["ana"].Jobs, must(CheckExported(bytes.NewReader(exportAll(k)))).Runs
		if unsaved != wantUnsaved || used != jobs || exported != jobs {
			t.Errorf("unsaved is %v; the usage has %d jobs, and the export %d", unsaved, used, exported)
		}
	}
	check(true)
	a.db.MaxSize = 0
	check(false)
}

func TestJobsThatFindNoRoomInMemoryAreSaidToBeLost(t *testing.T) {
	k, _ := newKeeper(t)
	d := newDesk()
	d.end(5000)
	k.book, k.unwritten = d.Book, make([]Record, maxUnwritten)
	k.withBook(k.collect)
	k.unwritten = nil
	if lost := must(k.Usage(ByUser, 0, 0)).Lost; len(lost) != 1 || lost[0].From != 5000 {
		t.Errorf("it lacks %v", lost)
	}
}

func TestARestoreSaysWhichTimeIsLostUntilARootBringsIt(t *testing.T) {
	old, _ := newKeeper(t)
	taken := time.Now().Add(-time.Hour)
	restored := Open(t.TempDir(), slog.New(slog.DiscardHandler))
	must(0, restored.Import(bytes.NewReader(exportAll(old)), taken))
	restored = reopen(t, restored, time.Now())
	today := DayOf(time.Now())
	lost := must(restored.Usage(ByUser, today-1, today)).Lost
	if len(lost) != 1 || lost[0].From != taken.UnixMilli() || lost[0].Until < taken.Add(time.Hour).UnixMilli() {
		t.Fatalf("it lacks %v", lost)
	}
	if earlier := must(restored.Usage(ByUser, 0, today-2)).Lost; len(earlier) > 0 {
		t.Errorf("earlier days lack %v", earlier)
	}
	if again := must(CheckExported(bytes.NewReader(exportAll(restored)))).Lost; !reflect.DeepEqual(again, lost) {
		t.Errorf("its own backup lacks %v", again)
	}
	must(0, restored.Copy(2, old.Feed))
	if lost := must(restored.Lost()); len(lost) > 0 {
		t.Errorf("it still lacks %v", lost)
	}
}

func TestARootThatWasLongAwayKnowsWhatItMissed(t *testing.T) {
	k, _ := newKeeper(t)
	k.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	now := time.Now()
	k = reopen(t, k, now)
	if lost := must(k.Lost()); len(lost) != 1 || lost[0].Until-lost[0].From < time.Hour.Milliseconds()-shortStop {
		t.Errorf("after an hour's stop it lacks %v", lost)
	}

	k, _ = newKeeper(t)
	s := newDesk().state
	for _, at := range []time.Time{now, now.Add(time.Hour)} { // it was cut off, and is sent a snapshot
		k.Now = func() time.Time { return at }
		k.Applied(must(state.Restore(s.Snapshot())))
	}
	if lost := must(k.Lost()); !reflect.DeepEqual(lost, Lost{{From: now.UnixMilli(), Until: now.Add(time.Hour).UnixMilli()}}) {
		t.Errorf("after an hour's cut it lacks %v", lost)
	}
}

func TestAFileWithChecksumsDecodesWithoutKnowingOfThem(t *testing.T) {
	var h head
	if err := decoder.Unmarshal(withChecksum(headKey, encode(head{ID: 7})), &h); err != nil || h.ID != 7 {
		t.Errorf("%+v, %v", h, err)
	}
}

// An older root would misread tallies that lack what it dates them by, and bill a job many times over.
func TestABookTakesAnOlderRootsTalliesAndLeavesItNone(t *testing.T) {
	type olderRun struct{ Tallies map[uint32]undatedTally }
	tally := undatedTally{Tally: wire.Tally{Job: 7, Millis: 1000}}
	_, a := newKeeper(t)
	must(a.save(nil, [][]byte{encode(Book{}), encode(olderRun{map[uint32]undatedTally{1: tally}})}))
	book := must(a.book())
	var older olderRun
	must(0, decoder.Unmarshal(book.pieces()[1], &older))
	if book.Runs[0].Undated[1].Tally != tally.Tally || len(older.Tallies) > 0 {
		t.Errorf("the book has %+v, and an older root would read %+v", book.Runs[0].Undated, older)
	}
}

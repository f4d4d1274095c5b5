package joblog

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"wattlease/internal/root/billing"
)

// keeperOf opens a data directory whose archive has these bytes.
func keeperOf(t *testing.T, data []byte) *Keeper {
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, FileName), data, 0o600))
	k := Open(dir, slog.New(slog.DiscardHandler), false)
	t.Cleanup(func() { k.Close() })
	return k
}

// held is all that a keeper would answer or pass on.
type held struct {
	records []billing.Record
	totals  []sealed[Totals]
	usage   Usage
}

func heldBy(k *Keeper) (h held, _ error) {
	b, err := feedOf(k).batch(Cursor{})
	if err != nil {
		return h, err
	}
	h.records, h.totals = b.Records, b.Totals
	h.usage, err = k.Usage(ByUser, 0, 50_000)
	return h, err
}

// sealedArchive returns a file with a job on each of 37 days.
func sealedArchive(t *testing.T) []byte {
	k, a := newKeeper(t)
	var records []billing.Record
	for day := range Day(JobDays + 2) {
		records = append(records, ended(fmt.Sprint(4700+day), day+100, "ana", 1_000_000))
	}
	must(a.save(news{records: records}, 0))
	must(0, k.Close())
	again := Open(filepath.Dir(k.file.path), k.file.log, false)
	must(0, again.Close()) // a damaged meta page may take the file back by one write
	return must(os.ReadFile(k.file.path))
}

func TestAFlippedBitChangesNothingOrSetsTheFileAside(t *testing.T) {
	whole := sealedArchive(t)
	want := must(heldBy(keeperOf(t, whole)))
	var places []int
	for place, content := range whole {
		if content != 0 {
			places = append(places, place)
		}
	}
	random, setAside := rand.New(rand.NewPCG(1, 1)), 0
	for range 300 {
		place, bit := places[random.IntN(len(places))], random.IntN(8)
		flipped := slices.Clone(whole)
		flipped[place] ^= 1 << bit
		k := keeperOf(t, flipped)
		got, err := heldBy(k)
		if k.file.wasDamaged() && len(got.records)+len(got.totals) == 0 && err != nil {
			setAside++
		} else if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("with bit %d of byte %d flipped, it has %+v, and the error %v", bit, place, got, err)
		}
		must(0, k.Close())
	}
	if setAside < 50 {
		t.Errorf("only %d flips were found", setAside)
	}
}

func TestAFileThatIsCutShortIsSetAside(t *testing.T) {
	whole := sealedArchive(t)
	for _, length := range []int{0, 100, 4096, 9000, 20_000} {
		before, running := keeperOf(t, whole[:length]), keeperOf(t, whole)
		must(0, os.Truncate(running.file.path, int64(length)))
		for _, k := range []*Keeper{before, running} {
			if _, _, err := k.Export(new(Cursor)); err == nil || !k.file.wasDamaged() {
				t.Errorf("a file of %d bytes is exported with the error %v", length, err)
			}
			must(0, k.Save(true))
		}
	}
}

func TestAPanicDoesNotCostAWholeFile(t *testing.T) {
	k := keeperOf(t, sealedArchive(t))
	err := k.file.use(func(a *archive) error { return a.update(func(*change) { panic("a bug") }) })
	if err == nil || k.file.wasDamaged() || len(must(k.Runs("4710"))) != 1 {
		t.Errorf("the error is %v, and the file was set aside: %v", err, k.file.wasDamaged())
	}
}

func TestAnExportFailsIfItsFileIsReplacedMeanwhile(t *testing.T) {
	k, _ := newKeeper(t)
	if _, _, err := k.Export(&Cursor{Archive: 1, Place: 7}); err == nil {
		t.Error("it goes on in another file")
	}
}

// format1 returns a file that commit 541ef50 wrote, after a job on each of 38 days and while another ran.
func format1() []byte {
	return must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile("testdata/format1.db.gz")))))))
}

func TestAFileOfFormat1OpensWhole(t *testing.T) {
	k := keeperOf(t, format1())
	for range 2 {
		k.Clock = func() time.Time { return time.UnixMilli(1_802_484_346_000) } // when it was written
		got := must(heldBy(k))
		want := billing.Sums{Runs: 38, Joules: 1_101_538, Withheld: 248_347, Had: 470_200, Throttled: 327_456}
		if got.usage.Names["ana"] != want || got.usage.Lost != nil || len(got.records) != JobDays || len(got.totals) != 9 {
			t.Errorf("%+v", got)
		}
		last, running := must(k.Runs("j37"))[0], k.FormerRun(k.Inheritances()[0].Key)[0]
		if last.Sums.Joules != 29_393 || last.Holds[0].Code != "cap" || running.Ended != 0 || running.Sums.Joules == 0 {
			t.Errorf("the last job is %+v, and the running one %+v", last, running)
		}
		k = keeperOf(t, must(os.ReadFile(k.file.path))) // as it was upgraded
	}
}

func TestDamageInAFileOfFormat1IsNotCarriedOver(t *testing.T) {
	day := totalsKey{ByAccount, must(heldBy(keeperOf(t, format1()))).usage.Oldest}
	later := totalsKey{ByAccount, day.Day ^ 0x2000}
	for what, flip := range map[string][2]string{
		"the kind of an item":     {"j\x03j20", "k\x03j20"},
		"the number of a day":     {"t" + string(day.bytes()), "t" + string(later.bytes())},
		"the energy of a job":     {"\x0d\x86\x01" + string(encode(29_393)), "\x0d\x86\x01" + string(encode(29_393^0x100))},
		"the name of its account": {"\x63ana\x67physics", "\x63ana\x67phycics"},
	} {
		k := keeperOf(t, bytes.ReplaceAll(format1(), []byte(flip[0]), []byte(flip[1])))
		if got, err := heldBy(k); err == nil || !k.file.wasDamaged() {
			t.Errorf("with a flip in %s, it has %+v", what, got.usage)
		}
	}
}

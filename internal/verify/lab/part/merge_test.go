package part

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/skew"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

const (
	second = clock.Time(time.Second)
	zero   = 100 * second // on the reference's clock
	length = 20 * second
	trip   = clock.Time(time.Millisecond) // each way
)

func us(t clock.Time) int64 { return time.Duration(t).Microseconds() }

// fixture is a run on two machines, in the making. Its arguments count from time zero.
type fixture struct {
	t     *testing.T
	dir   string
	heard []Pulse
}

func (f *fixture) check(errs ...error) {
	f.t.Helper()
	if err := errors.Join(errs...); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) begin(name string, machine int, life uint64, ownZero, began clock.Time) string {
	dir := filepath.Join(f.dir, name)
	s := &scenario.Scenario{Name: "test", Duration: time.Duration(length), Machine: scenario.NewMachine(64, 160_000)}
	l := layout.Layout{Roots: 3, Managers: 2, Nodes: 64, NodesPerProcess: 1, Machines: make([]netip.Addr, 2)}
	info := Info{Life: life, Machine: machine, Layout: l, Start: time.Unix(1_800_000_000, 0), Zero: ownZero, Began: ownZero + began}
	f.check(record.Create(dir, s), appendLines(filepath.Join(dir, InfoFile), []Info{info}))
	return dir
}

// life writes a part of the first machine, with one setting a second after it began.
func (f *fixture) life(name string, id uint64, ownZero, began, ended clock.Time) {
	dir := f.begin(name, 0, id, ownZero, began)
	var pulses []Pulse
	for at := began; at+trip <= ended; at += second / 10 {
		sample := &skew.Sample{Sent: ownZero + at - trip, Reference: zero + at, Received: ownZero + at + trip}
		pulses, f.heard = append(pulses, Pulse{At: sample.Received, Sample: sample}), append(f.heard, Pulse{At: zero + at, Heard: id})
	}
	at := us(ownZero + began + second)
	rows := record.AppendSetting([]byte(record.SettingsHeader), record.Setting{TimeUS: at, Node: "n0001", Cap: 2000, Floor: 1200, UntilUS: at + 2_800_000})
	f.check(appendLines(filepath.Join(dir, PulseFile), pulses),
		os.WriteFile(filepath.Join(dir, record.SettingsDir, "n0001.csv"), append(rows, "a torn ro"...), 0o600))
}

// rebooted returns a run whose first machine lost power at 5 s, and was back at 9 s on a new clock.
func rebooted(t *testing.T) *fixture {
	f := &fixture{t: t, dir: t.TempDir()}
	f.life("before", 1, 3600*second, -second, 5*second+trip)
	f.life("after", 2, -2*second, 9*second, length+second)
	dir := f.begin("last", 1, 3, zero, -second)
	f.check(appendLines(filepath.Join(dir, PulseFile), f.heard), record.WriteRun(dir, record.Run{ZeroUS: us(zero), EndUS: us(zero + length)}))
	return f
}

func (f *fixture) outside(document string) {
	f.check(os.WriteFile(filepath.Join(f.dir, OutsideFile), []byte(document), 0o600))
}

func TestMergePutsAllOnOneClock(t *testing.T) {
	f := rebooted(t)
	f.outside("- {do: cut, machines: [2], one_way: true, begin: 1800000012.5, end: 14s}")
	_, err := Merge(f.dir)
	out, again := Merge(f.dir)
	r, unread := record.Read(out)
	f.check(err, again, unread)
	rows := r.Settings.Rows[0]
	if len(rows) != 2 || rows[0].TimeUS != us(zero) || rows[1].TimeUS != us(zero+10*second) || rows[1].UntilUS != rows[1].TimeUS+2_800_000 {
		t.Errorf("the settings became %+v", rows)
	}
	if got := r.Run.ClockErrorUS; got < us(trip) || got > us(2*trip) {
		t.Errorf("the clock error is %d µs", got)
	}
	first, last := []string{"root:1", "root:3", "manager:1", "n[0001-0032]"}, []string{"root:2", "manager:2", "n[0033-0064]"}
	want := []record.Fault{
		{Do: scenario.Kill, FromUS: us(zero.Add(Beat) + 5*second + trip), ToUS: us(zero + 9*second), Target: first},
		{Do: scenario.Cut, FromUS: us(zero + 25*second/2), ToUS: us(zero + 14*second), Target: last, From: first, OneWay: true},
	}
	if !slices.EqualFunc(r.Faults, want, func(a, b record.Fault) bool {
		return a.Do == b.Do && a.FromUS == b.FromUS && a.ToUS == b.ToUS && a.OneWay == b.OneWay && slices.Equal(a.Target, b.Target) && slices.Equal(a.From, b.From)
	}) {
		t.Errorf("the faults are\n%+v, want\n%+v", r.Faults, want)
	}
}

func TestMergeRefusesWhatItCannotTrust(t *testing.T) {
	remove := func(name string) func(*fixture) {
		return func(f *fixture) { f.check(os.RemoveAll(filepath.Join(f.dir, name))) }
	}
	outside := func(document string) func(*fixture) { return func(f *fixture) { f.outside(document) } }
	for says, spoil := range map[string]func(*fixture){
		"machine 1 began":    remove("before"),
		"is missing":         remove("after"),
		"has no end":         remove("last/run.json"),
		"ends before":        func(f *fixture) { remove("after")(f); f.life("after", 2, 0, 9*second, 12*second) },
		"copies of one part": func(f *fixture) { f.life("twin", 2, 0, 9*second, 12*second) },
		"has 0 of its 2 lines": func(f *fixture) {
			f.check(Seal(filepath.Join(f.dir, "after")))
			remove("after/settings/n0001.csv")(f)
		},
		"in the way":          func(f *fixture) { f.check(os.Mkdir(filepath.Join(f.dir, MergedDir), 0o700)) },
		"places, 1 to 2":      outside("- {do: pause, machines: [3], begin: 1s}"),
		"touch the run":       outside("- {do: pause, machines: [1], begin: 12.5, end: 13}"),
		"field for not found": outside("- {do: pause, machines: [1], begin: 1s, for: 2s}"),
	} {
		f := rebooted(t)
		spoil(f)
		if _, err := Merge(f.dir); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("want an error with %q, got %v", says, err)
		}
	}
}

package hardware

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
	"unsafe"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/verify/record"
)

// handClock moves by a microsecond at each reading, and further when told to.
type handClock struct{ clock.Time }

func (c *handClock) Now() clock.Time { c.Time += 1000; return c.Time }

func testConfig(dir string, names ...string) Config {
	config := Config{Dir: dir, Min: 1200, Max: 3100, Settings: filepath.Join(dir, "settings.csv")}
	for _, name := range names {
		config.Nodes = append(config.Nodes, Node{Name: name, Demand: func(clock.Time) power.Watts { return 2500 }})
	}
	return config
}

func open(t testing.TB, config Config) (*Rack, *Device) {
	t.Helper()
	r, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r, r.Devices()[0]
}

func lease(d *Device, limit power.Watts, term time.Duration) device.Setting {
	return device.Setting{Cap: limit, Floor: 1300, Until: d.Now().Add(term), Enclave: "e001", Manager: 7}
}

func land(t testing.TB, d *Device, s device.Setting) uint64 {
	t.Helper()
	serial, err := d.Write(s)
	if err := errors.Join(err, d.rack.Commit()); err != nil {
		t.Fatal(err)
	}
	return serial
}

func rows(t *testing.T, config Config) (all []record.Setting) {
	t.Helper()
	f, err := os.Open(config.Settings)
	if err == nil {
		defer f.Close()
		_, err = record.ReadSettings(f, func(s record.Setting) error { all = append(all, s); return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func inspect(t *testing.T, dir, node string) State {
	t.Helper()
	s, err := Inspect(dir, node)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestLayoutIsAsDocumented(t *testing.T) {
	var r registers
	var s slot
	got := []uintptr{
		unsafe.Offsetof(r.flips), unsafe.Offsetof(r.issued), unsafe.Offsetof(r.min), unsafe.Offsetof(r.boot), unsafe.Offsetof(r.slots), unsafe.Sizeof(r),
		unsafe.Offsetof(s.floor), unsafe.Offsetof(s.until), unsafe.Offsetof(s.expires), unsafe.Offsetof(s.serial), unsafe.Offsetof(s.manager), unsafe.Offsetof(s.enclave), unsafe.Sizeof(s),
	}
	if want := []uintptr{8, 16, 24, 32, 128, 384, 8, 16, 24, 32, 40, 64, 128}; !slices.Equal(got, want) {
		t.Errorf("offsets are %v, but docs/device.md says %v", got, want)
	}
}

func TestTheFloorTakesOverWithNoAgent(t *testing.T) {
	config := testConfig(t.TempDir(), "rack/1 a")
	r, d := open(t, config)
	if s := inspect(t, config.Dir, d.Name()); s.Setting != config.Min {
		t.Errorf("a new device is at %v", s.Setting)
	}
	serial := land(t, d, lease(d, 2000, time.Hour))
	if s := inspect(t, config.Dir, d.Name()); s != (State{d.Name(), 2000, 2000, 1300, s.LeftUS, "e001", 7, serial}) || s.LeftUS == 0 {
		t.Errorf("%+v", s)
	}
	land(t, d, lease(d, 2000, 20*time.Millisecond))
	r.Close()
	time.Sleep(30 * time.Millisecond)
	nodes, _ := Nodes(config.Dir)
	if s := inspect(t, config.Dir, nodes[0]); s.Setting != 1300 || s.LeftUS != 0 {
		t.Errorf("%+v", s)
	}
}

func TestOneAgentAtATimeAndTheNextInherits(t *testing.T) {
	config := testConfig(t.TempDir(), "a")
	r, d := open(t, config)
	want := lease(d, 2000, time.Hour)
	landed := land(t, d, want)
	lost, _ := d.Write(lease(d, 3000, time.Hour))
	if _, err := Open(config); !errors.Is(err, ErrBusy) {
		t.Fatalf("a second agent: %v", err)
	}
	r.Close()
	_, d = open(t, config)
	if got, serial := d.Read(); got != want || serial != landed {
		t.Errorf("inherited %+v, serial %d", got, serial)
	}
	if next := land(t, d, want); next <= lost {
		t.Errorf("serial %d follows %d", next, lost)
	}
}

func TestARebootVoidsTheLease(t *testing.T) {
	config := testConfig(t.TempDir(), "a")
	r, d := open(t, config)
	land(t, d, lease(d, 3000, time.Hour))
	d.registers.boot[0]++
	r.Close()
	if s := inspect(t, config.Dir, "a"); s.Setting != config.Min || s.LeftUS != 0 {
		t.Errorf("from outside: %+v", s)
	}
	_, d = open(t, config)
	if s, _ := d.Read(); s.At(d.Now()) != config.Min {
		t.Errorf("to the agent: %+v", s)
	}
}

func TestSettingsOutsideTheRangeAreRejected(t *testing.T) {
	config := testConfig(t.TempDir(), "a")
	r, d := open(t, config)
	for _, s := range []device.Setting{{Cap: 3101, Floor: 1200}, {Cap: 2000, Floor: 1199}, {Cap: 1299, Floor: 1300}} {
		if _, err := d.Write(s); err == nil {
			t.Errorf("%+v was taken", s)
		}
	}
	if err := r.Commit(); err != nil || len(rows(t, config)) != 0 {
		t.Errorf("a rejected write landed: %v", err)
	}
	land(t, d, device.Setting{Cap: 3100, Floor: 1200})
}

func TestTheSensorShowsTheSettingOfItsInstant(t *testing.T) {
	c, config := &handClock{1e9}, testConfig(t.TempDir(), "a")
	config.Clock = c
	r, d := open(t, config)
	check := func(draw power.Watts, throttled bool) {
		t.Helper()
		if got := d.Sense(); got != (device.Reading{Draw: draw, Throttled: throttled, At: r.NextRefresh().Add(-device.SensorPeriod)}) {
			t.Errorf("got %+v, want %v, %v", got, draw, throttled)
		}
	}
	refresh := func() { c.Time = r.NextRefresh().Add(10 * time.Millisecond); r.Now() }
	refresh()
	land(t, d, lease(d, 2000, time.Second))
	check(1200, true) // the write came after the refresh, though before the first look
	refresh()
	check(2000, true)
	land(t, d, lease(d, 2500, 45*time.Millisecond))
	refresh()
	check(2500, false) // the lease ended after the refresh
	refresh()
	check(1300, true)
}

func TestRacksRefreshOutOfStep(t *testing.T) {
	phases := map[clock.Time]bool{}
	for name := 'a'; name <= 'z'; name++ {
		r, _ := open(t, testConfig(t.TempDir(), string(name)))
		phases[r.NextRefresh()%clock.Time(device.SensorPeriod)/1e7] = true
	}
	if len(phases) != 5 {
		t.Errorf("the refreshes fall in %d fifths of the period", len(phases))
	}
}

// slow runs at 95% from one second on.
type slow struct{}

func (slow) Reading(t clock.Time) clock.Time { return min(t, 1e9+(t-1e9)*95/100) }
func (slow) When(t clock.Time) clock.Time    { return max(t, 1e9+(t-1e9)*100/95) }

func TestRowsAreOnTheTrueClockAndStrictlyRising(t *testing.T) {
	config := testConfig(t.TempDir(), "a")
	config.Clock, config.Nodes[0].Dial = &handClock{5e8}, slow{}
	_, d := open(t, config)
	if _, err := d.Write(device.Setting{Cap: 1200, Floor: 1200}); err != nil {
		t.Fatal(err)
	}
	land(t, d, device.Setting{Cap: 2000, Floor: 1200, Until: 29e8, Enclave: "e002", Manager: 3})
	got := rows(t, config)
	if len(got) != 2 || got[1].TimeUS <= got[0].TimeUS ||
		got[1] != (record.Setting{TimeUS: got[1].TimeUS, Node: "a", Cap: 2000, Floor: 1200, UntilUS: 3e6, Enclave: "e002", Manager: 3}) {
		t.Errorf("%+v", got)
	}
}

func TestDefects(t *testing.T) {
	c, config := &handClock{1e9}, testConfig(t.TempDir(), "a")
	var defect Defect
	config.Clock, config.Nodes[0].Defect = c, func() Defect { return defect }
	r, d := open(t, config)
	for i, step := range []struct {
		defect Defect
		wait   time.Duration
		want   int // the step whose write is in force, from 1
	}{
		{Defect{}, 0, 1},
		{Defect{Ignore: true}, 0, 1},
		{Defect{Ignore: true, Error: true}, 0, 1},
		{Defect{Error: true}, 0, 4},
		{Defect{Late: time.Second}, 0, 4},
		{Defect{Late: 2 * time.Second}, time.Second, 5},
		{Defect{}, 5 * time.Second, 7}, // the sixth is overtaken and never lands
	} {
		defect = step.defect
		_, err := d.Write(lease(d, power.Watts(2001+i), time.Hour))
		c.Time = c.Add(step.wait)
		r.Now()
		failure, recorded := r.Commit(), rows(t, config)
		got, _ := d.Read()
		if (err != nil) != defect.Error || failure != nil || got.Cap != power.Watts(2000+step.want) || recorded[len(recorded)-1].Cap != got.Cap {
			t.Fatalf("step %d: %v, %v, %+v", i+1, err, failure, got)
		}
	}
}

func TestAWriteThatCannotBeRecordedDoesNotLand(t *testing.T) {
	config := testConfig(t.TempDir(), "a")
	r, d := open(t, config)
	r.log.fd = ^uintptr(0)
	_, _ = d.Write(lease(d, 2000, time.Hour))
	if err := r.Commit(); err == nil || inspect(t, config.Dir, "a").Setting != config.Min {
		t.Errorf("Commit returned %v", err)
	}
}

func BenchmarkWrite(b *testing.B) {
	for name, nodes := range map[string][]string{"alone": {"a"}, "in tens": {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}} {
		b.Run(name, func(b *testing.B) {
			r, _ := open(b, testConfig(b.TempDir(), nodes...))
			for i := 0; b.Loop(); i++ { // a device's second write lands the batch before it
				d := r.devices[i%len(nodes)]
				_, _ = d.Write(lease(d, 2000, time.Second))
			}
		})
	}
}

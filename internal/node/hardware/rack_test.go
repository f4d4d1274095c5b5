package hardware

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
	"unsafe"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/verify/record"
)

// handClock moves by a microsecond at each reading, and further when told to.
type handClock struct{ clock.Time }

func (c *handClock) Now() clock.Time { c.Time += 1000; return c.Time }

const lowest, highest = 1200, 3100

func settingsPath(config Config) string { return filepath.Join(config.Dir, "settings.csv") }

func testConfig(dir string, names ...string) Config {
	config := Config{Dir: dir}
	config.Settings = &SettingsFile{
		Open: func() (*os.File, error) { return record.OpenSettings(settingsPath(config)) },
		Append: func(rows []byte, r Row) []byte {
			return record.AppendSetting(rows, record.Setting{
				TimeUS: r.At.Microseconds(), UntilUS: r.Expires.Microseconds(), Node: r.Node, Cap: r.Setting.Cap, Floor: r.Setting.Floor,
				Enclave: r.Setting.Enclave, Manager: r.Setting.Manager,
			})
		},
	}
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: lowest, Max: highest}, Device: datasheet.Ideal}
	for _, name := range names {
		config.Nodes = append(config.Nodes, Node{Name: name, Sheet: sheet, Demand: model.Steady(2500)})
	}
	return config
}

// advance lands what is due, and returns when more is.
func advance(t testing.TB, r *Rack) clock.Time {
	t.Helper()
	r.Now()
	next, err := r.Advance(func(int, device.Change) {})
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func open(t testing.TB, config Config) (*Rack, *Device) {
	t.Helper()
	r, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r, r.devices[0]
}

func lease(d *Device, limit power.Watts, term time.Duration) device.Setting {
	return device.Setting{Cap: limit, Floor: 1300, Until: d.Now().Add(term), Enclave: "e001", Manager: 7}
}

func land(t testing.TB, d *Device, s device.Setting) uint64 {
	t.Helper()
	serial, err := d.Write(s)
	if err != nil {
		t.Fatal(err)
	}
	advance(t, d.rack)
	return serial
}

func rows(t *testing.T, config Config) (all []record.Setting) {
	t.Helper()
	f, err := os.Open(settingsPath(config))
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
		unsafe.Offsetof(s.floor), unsafe.Offsetof(s.until), unsafe.Offsetof(s.expires), unsafe.Offsetof(s.serial), unsafe.Offsetof(s.manager), unsafe.Offsetof(s.extra), unsafe.Offsetof(s.enclave), unsafe.Sizeof(s),
	}
	if want := []uintptr{8, 16, 24, 32, 128, 384, 8, 16, 24, 32, 40, 56, 64, 128}; !slices.Equal(got, want) {
		t.Errorf("offsets are %v, but docs/dev/device.md says %v", got, want)
	}
}

func TestTheFloorTakesOverWithNoAgent(t *testing.T) {
	config := testConfig(t.TempDir(), "rack/1 a")
	r, d := open(t, config)
	if s := inspect(t, config.Dir, d.node.Name); s.Setting != lowest {
		t.Errorf("a new device is at %v", s.Setting)
	}
	serial := land(t, d, lease(d, 2000, time.Hour))
	if s := inspect(t, config.Dir, d.node.Name); s != (State{d.node.Name, 2000, 2000, 1300, s.LeftUS, "e001", 7, serial, 2000, 0, 0, 0}) || s.LeftUS == 0 {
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
	if s := inspect(t, config.Dir, "a"); s.Setting != lowest || s.LeftUS != 0 {
		t.Errorf("from outside: %+v", s)
	}
	_, d = open(t, config)
	if s, _ := d.Read(); s.At(d.Now()) != lowest {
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
	advance(t, r)
	if len(rows(t, config)) != 0 {
		t.Error("a rejected write landed")
	}
	land(t, d, device.Setting{Cap: 3100, Floor: 1200})
}

func TestTheSensorShowsTheSettingOfItsInstant(t *testing.T) {
	c, config := &handClock{1e9}, testConfig(t.TempDir(), "a")
	config.Clock = c
	r, d := open(t, config)
	check := func(draw power.Watts, throttled bool) {
		t.Helper()
		if got := *d.Sense(); got != (device.Reading{Draw: draw, Throttled: throttled, At: d.sampled, Counted: got.Counted}) {
			t.Errorf("got %+v, want %v, %v", got, draw, throttled)
		}
	}
	refresh := func() { c.Time = advance(t, r).Add(10 * time.Millisecond); advance(t, r) }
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
		phases[advance(t, r)%clock.Time(datasheet.Ideal.Sample)/1e7] = true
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
	land(t, d, device.Setting{Cap: 1200, Floor: 1200})
	land(t, d, device.Setting{Cap: 2000, Floor: 1200, Until: 29e8, Enclave: "e002", Manager: 3})
	got := rows(t, config)
	if len(got) != 2 || got[1].TimeUS <= got[0].TimeUS ||
		got[1] != (record.Setting{TimeUS: got[1].TimeUS, Node: "a", Cap: 2000, Floor: 1200, UntilUS: 3e6, Enclave: "e002", Manager: 3}) {
		t.Errorf("%+v", got)
	}
}

func TestASlowDeviceGoesOnSettlingThroughARestart(t *testing.T) {
	c, config := &handClock{10e9}, testConfig(t.TempDir(), "a")
	config.Clock = c
	config.Nodes[0].Sheet.Device, _ = datasheet.Named("bmc")
	r, d := open(t, config)
	wait := func(span time.Duration) { c.Time = c.Add(span); advance(t, r) }
	for _, limit := range []power.Watts{3000, 1500} {
		land(t, d, lease(d, limit, time.Hour))
		wait(499 * time.Millisecond)
		if s, _ := d.Read(); s.Cap == limit {
			t.Fatalf("%v landed early", limit)
		}
		wait(time.Millisecond)
		if s, _ := d.Read(); s.Cap != limit {
			t.Fatalf("%v has not landed", limit)
		}
	}
	r.Close()
	r, d = open(t, config)
	wait(990 * time.Millisecond)
	before := d.model.Bound(r.now)
	wait(10 * time.Millisecond)
	if after := d.model.Bound(r.now); before != 3000 || after != 1500 {
		t.Errorf("a second after the cut the bound went from %v to %v", before, after)
	}
}

func TestABoundShowsFromOutside(t *testing.T) {
	c, config := &handClock{10e9}, testConfig(t.TempDir(), "a")
	config.Clock, config.Nodes[0].Sheet.Settle = c, time.Second
	check := func(setting, bound power.Watts, left time.Duration) {
		t.Helper()
		s, err := InspectBy(c, config.Dir, "a")
		got := (time.Duration(s.BoundLeftUS) * time.Microsecond).Round(time.Millisecond)
		if err != nil || s.Setting != setting || s.Bound != bound || got != left || s.SettleUS != config.Nodes[0].Sheet.Settle.Microseconds() {
			t.Errorf("got %+v, %v; want %v under %v for %v", s, err, setting, bound, left)
		}
	}
	r, d := open(t, config)
	land(t, d, lease(d, 3000, time.Hour))
	check(3000, 3000, time.Second)
	land(t, d, lease(d, 1500, time.Hour))
	r.Close()
	c.Time = c.Add(300 * time.Millisecond)
	check(1500, 3000, 700*time.Millisecond)
	config.Nodes[0].Sheet.Settle = 0
	open(t, config)
	check(1500, 1500, 0)
}

func TestAHoldShowsInTheSensorAndNotInTheReadBack(t *testing.T) {
	c, config := &handClock{clock.Uptime{}.Now()}, testConfig(t.TempDir(), "a")
	config.Clock = c
	r, d := open(t, config)
	land(t, d, lease(d, 1500, time.Hour))
	for _, step := range []struct{ hold, setting, draw power.Watts }{{highest, highest, 2500}, {lowest, lowest, lowest}, {0, 1500, 1500}} {
		if err := Hold(config.Dir, "a", step.hold); err != nil {
			t.Fatal(err)
		}
		c.Time = c.Add(time.Second)
		advance(t, r)
		if s, _ := d.Read(); s.Cap != 1500 || d.Sense().Draw != step.draw || inspect(t, config.Dir, "a").Setting != step.setting {
			t.Errorf("held at %v: %+v, %+v, %+v", step.hold, s, *d.Sense(), inspect(t, config.Dir, "a"))
		}
	}
	if Hold(config.Dir, "a", lowest-1) == nil || !errors.Is(Hold(config.Dir, "b", highest), os.ErrNotExist) {
		t.Error("a limit under the range, or a device that does not exist, was held")
	}
}

func TestAnExtensionNeitherWaitsForAWriteNorRevives(t *testing.T) {
	c, config := &handClock{10e9}, testConfig(t.TempDir(), "a")
	config.Clock, config.Nodes[0].Sheet.Write = c, datasheet.MaxWrite
	r, d := open(t, config)
	first := land(t, d, lease(d, 2000, time.Second))
	c.Time = c.Add(datasheet.MaxWrite)
	advance(t, r)
	land(t, d, lease(d, 2500, time.Second))
	longer := lease(d, 2500, 2*time.Second)
	_ = d.Extend(first, longer)
	advance(t, r)
	if s, _ := d.Read(); s.Cap != 2000 || s.Until != longer.Until {
		t.Errorf("during a write, the extension left %+v", s)
	}
	c.Time = c.Add(datasheet.MaxWrite)
	advance(t, r)
	lapsing, second := d.Read()
	_ = d.Extend(second, lease(d, 2500, time.Hour))
	c.Time = lapsing.Until // a pause between the call and its landing
	advance(t, r)
	if s, _ := d.Read(); s != lapsing {
		t.Errorf("revived as %+v", s)
	}
}

func TestTheIDOutlivesTheAgentAndDiffersBetweenMachines(t *testing.T) {
	id := func(config Config) uint64 {
		r, d := open(t, config)
		defer r.Close()
		for range 2 { // once into each slot
			land(t, d, lease(d, 2000, time.Hour))
		}
		return d.Describe().ID
	}
	here, there := testConfig(t.TempDir(), "a"), testConfig(t.TempDir(), "a")
	if first, again, other := id(here), id(here), id(there); first == 0 || again != first || other == first {
		t.Errorf("%x, then %x, and on another machine %x", first, again, other)
	}
}

func TestAFileOfTheFirstReleaseKeepsItsLease(t *testing.T) {
	config := testConfig(t.TempDir(), "a")
	file := make([]byte, 384)
	boot, _ := thisBoot()
	until := uint64(clock.Uptime{}.Now().Add(time.Hour))
	copy(file, "wattdev1")
	copy(file[32:], boot[:])
	copy(file[256+64:], "e001")
	for offset, value := range map[int]uint64{8: 1, 16: 9, 24: lowest, 256: 2000, 264: 1300, 272: until, 280: until, 288: 9, 296: 7} {
		binary.NativeEndian.PutUint64(file[offset:], value)
	}
	if err := os.WriteFile(Path(config.Dir, "a"), file, 0o600); err != nil {
		t.Fatal(err)
	}
	_, d := open(t, config)
	want := device.Setting{Cap: 2000, Floor: 1300, Until: clock.Time(until), Enclave: "e001", Manager: 7}
	if got, serial := d.Read(); got != want || serial != 9 || d.Describe().ID == 0 {
		t.Errorf("%+v, serial %d, %+v", got, serial, d.Describe())
	}
}

func TestAWriteThatCannotBeRecordedDoesNotLand(t *testing.T) {
	config := testConfig(t.TempDir(), "a")
	r, d := open(t, config)
	r.log.fd = ^uintptr(0)
	_, _ = d.Write(lease(d, 2000, time.Hour))
	if _, err := r.Advance(func(int, device.Change) {}); err == nil || inspect(t, config.Dir, "a").Setting != lowest {
		t.Errorf("Advance returned %v", err)
	}
}

func BenchmarkWrite(b *testing.B) {
	for name, nodes := range map[string][]string{"alone": {"a"}, "in tens": {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}} {
		b.Run(name, func(b *testing.B) {
			r, _ := open(b, testConfig(b.TempDir(), nodes...))
			for i := 1; b.Loop(); i++ {
				d := r.devices[i%len(nodes)]
				_, _ = d.Write(lease(d, 2000, time.Second))
				if i%len(nodes) == 0 {
					advance(b, r)
				}
			}
		})
	}
}

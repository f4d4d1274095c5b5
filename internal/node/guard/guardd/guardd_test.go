package guardd

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/guard/link"
	"wattlease/internal/node/parts"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/testutil/poll"
)

// fakePart takes 100 W to 400 W, and always wants more.
type fakePart struct {
	limit, sets atomic.Int64
	locked      atomic.Bool
	stuck       sync.RWMutex // every call hangs while it is locked
}

func (p *fakePart) Describe() parts.Description {
	timing := datasheet.Timing{Write: 10 * time.Millisecond, Settle: 10 * time.Millisecond, Sample: 20 * time.Millisecond}
	return parts.Description{Name: "gpu", Sheet: datasheet.Sheet{Range: datasheet.Range{Min: 100, Max: 400}, Device: datasheet.Device{Timing: timing}}}
}

func (p *fakePart) Limit() (power.Watts, error) {
	p.stuck.RLock()
	defer p.stuck.RUnlock()
	return power.Watts(p.limit.Load()), nil
}

func (p *fakePart) Sense() (parts.Reading, error) {
	limit, err := p.Limit()
	return parts.Reading{Draw: limit}, err
}

func (p *fakePart) Set(limit power.Watts) error {
	p.stuck.RLock()
	defer p.stuck.RUnlock()
	if p.sets.Add(1); p.locked.Load() {
		return errors.New("locked by firmware")
	}
	p.limit.Store(int64(limit))
	return nil
}

func (p *fakePart) Close() error { return nil }

// machine is two parts and 50 W more, so it takes 250 W to 850 W. It is its guards' watchdog.
type machine struct {
	t      *testing.T
	parts  [2]fakePart
	config Config

	feedFailure         error
	armedAt, disarmedAt atomic.Int64 // the setting at those times; 0 before them
}

func newMachine(t *testing.T) *machine {
	t.Parallel()
	dir, err := os.MkdirTemp("", "guard") //nolint:usetesting // the path of t.TempDir can be too long for a socket
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	m := &machine{t: t}
	m.config = Config{Watchdog: m, Socket: filepath.Join(dir, "guard.sock"), ID: 7}
	for i := range m.parts {
		m.parts[i].limit.Store(400)
		m.config.Parts.Parts = append(m.config.Parts.Parts, &m.parts[i])
	}
	m.config.Node = guard.ConfigOf(m.config.Parts, 50)
	return m
}

func (m *machine) setting() int64 { return 50 + m.parts[0].limit.Load() + m.parts[1].limit.Load() }

func (m *machine) Feed(time.Duration) error {
	m.armedAt.CompareAndSwap(0, m.setting())
	return m.feedFailure
}

func (m *machine) Disarm() error {
	m.disarmedAt.Store(m.setting())
	return nil
}

// start returns once a guard is ready, with the setting at that time and a function that stops it.
func (m *machine) start() (setting int64, stop func()) {
	m.t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	ready, ended, config := make(chan int64, 1), make(chan error, 1), m.config
	config.Ready = func() { ready <- m.setting() }
	go func() { ended <- Run(ctx, config) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			m.t.Error(err)
		}
	})
	select {
	case setting = <-ready:
		m.t.Cleanup(stop)
	case err := <-ended:
		m.t.Fatal(err)
	}
	return setting, stop
}

func (m *machine) until(what string, holds func() bool) {
	m.t.Helper()
	if !poll.Until(holds) {
		m.t.Fatalf("waited in vain until %s; the setting is %d W", what, m.setting())
	}
}

func (m *machine) dial() (driver *link.Driver) {
	m.t.Helper()
	m.until("an agent is let in", func() bool {
		driver, _ = link.Dial(m.t.Context(), m.config.Socket)
		return driver != nil
	})
	return driver
}

func (m *machine) write(driver device.Driver, serial uint64, limit, floor power.Watts) error {
	return driver.Write(m.t.Context(), serial, device.Setting{Cap: limit, Floor: floor, Until: clock.Uptime{}.Now().Add(lease.NodeTerm), Enclave: "e001"})
}

// lease returns once the parts have a setting. On a busy machine that can take more than one write.
func (m *machine) lease(driver device.Driver, limit, floor power.Watts) {
	m.t.Helper()
	m.until("the parts have the setting", func() bool {
		_, serial, _ := driver.Read(m.t.Context())
		return m.write(driver, serial+1, limit, floor) == nil && m.setting() == int64(limit)
	})
}

func TestTheFloorComesFirstAndAgainWhenTheAgentIsGone(t *testing.T) {
	m := newMachine(t)
	if setting, _ := m.start(); setting != 250 || m.armedAt.Load() != 250 {
		t.Errorf("ready at %d W, and armed at %d W", setting, m.armedAt.Load())
	}
	if info, err := os.Stat(m.config.Socket); err != nil || info.Mode().Perm() != socketMode {
		t.Errorf("the socket is %v, %v", info, err)
	}
	driver := m.dial()
	if h := driver.Describe(); h.ID != 7 || h.Min != 250 || h.Max != 850 || h.Guard != (datasheet.Guard{Watchdog: 2 * time.Second}) {
		t.Errorf("it is described as %+v", h)
	}
	m.lease(driver, 650, 350)
	driver.Close()
	m.until("the floor is in force", func() bool { return m.setting() == 350 })
	if m.disarmedAt.Load() != 0 {
		t.Error("the watchdog was disarmed")
	}
}

func TestOneAgentAtATimeAndTheNextFindsItsSetting(t *testing.T) {
	m := newMachine(t)
	m.start()
	first := m.dial()
	m.lease(first, 650, 350)
	left, serial, _ := first.Read(t.Context())
	if _, err := link.Dial(t.Context(), m.config.Socket); err == nil || !strings.Contains(err.Error(), "another agent") {
		t.Errorf("a second agent got %v", err)
	}
	first.Close()
	next := m.dial()
	if found, foundSerial, err := next.Read(t.Context()); found != left || foundSerial != serial || found.Enclave != "e001" {
		t.Errorf("the next agent found %+v under %d, %v", found, foundSerial, err)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	if err := Run(ended, m.config); err == nil || !strings.Contains(err.Error(), "another guard") {
		t.Errorf("a second guard got %v", err)
	}
}

func TestARenewalReachesTheGuard(t *testing.T) {
	m := newMachine(t)
	m.start()
	driver := m.dial()
	m.until("a renewal has moved the deadline", func() bool {
		m.lease(driver, 650, 350)
		s, serial, _ := driver.Read(t.Context())
		s.Until, s.Manager = clock.Uptime{}.Now().Add(lease.NodeTerm), 9
		err := driver.Extend(t.Context(), serial, s)
		got, _, _ := driver.Read(t.Context())
		return err == nil && got == s
	})
}

func TestAStopLeavesTheFloorWhichLastsUntilTheMachineBoots(t *testing.T) {
	m := newMachine(t)
	_, stop := m.start()
	driver := m.dial()
	m.lease(driver, 850, 550)
	m.lease(driver, 650, 350)
	if stop(); m.disarmedAt.Load() != 350 {
		t.Errorf("disarmed at %d W", m.disarmedAt.Load())
	}
	m.parts[0].limit.Store(400)
	setting, stop := m.start()
	if stop(); setting != 350 {
		t.Errorf("the next guard was ready at %d W", setting)
	}
	m.config.ID++
	if setting, _ := m.start(); setting != 250 {
		t.Errorf("after a boot it was ready at %d W", setting)
	}
}

func TestAFloorThatCannotBeSavedIsNotTold(t *testing.T) {
	m := newMachine(t)
	if err := os.Mkdir(m.config.Socket+".floor", 0o700); err != nil {
		t.Fatal(err)
	}
	m.start()
	if _, err := link.Dial(t.Context(), m.config.Socket); err == nil {
		t.Error("an agent was told of it")
	}
}

func TestALockedPartIsNamedAndItsWriteNeverLands(t *testing.T) {
	m := newMachine(t)
	m.start()
	driver := m.dial()
	m.parts[1].locked.Store(true)
	defer m.parts[1].locked.Store(false)
	err := m.write(driver, 1, 650, 350)
	if _, serial, _ := driver.Read(t.Context()); serial != 0 || err == nil || !strings.Contains(err.Error(), "gpu: ") {
		t.Errorf("the write gave %v, and serial %d is in force", err, serial)
	}
}

func TestAGuardThatCannotEnforceIsNeverReady(t *testing.T) {
	for reason, breakIt := range map[string]func(*machine){
		"locked by firmware":      func(m *machine) { m.parts[0].locked.Store(true) },
		"cannot arm the watchdog": func(m *machine) { m.feedFailure = errors.New("busy") },
	} {
		t.Run(reason, func(t *testing.T) {
			m := newMachine(t)
			breakIt(m)
			m.config.Ready = func() { t.Error("it is ready") }
			if err := Run(t.Context(), m.config); err == nil || !strings.Contains(err.Error(), reason) || m.armedAt.Load() > 250 {
				t.Errorf("got %v, and the watchdog was armed at %d W", err, m.armedAt.Load())
			}
		})
	}
}

func TestNeitherAHungPartNorAStuckLogHoldsUpTheFloor(t *testing.T) {
	m := newMachine(t)
	unread, log := io.Pipe()
	defer unread.Close()
	m.config.Log = slog.New(slog.NewTextHandler(log, nil))
	m.start()
	m.lease(m.dial(), 850, 250)
	m.parts[0].stuck.Lock()
	defer m.parts[0].stuck.Unlock()
	m.until("the other part is at its floor", func() bool { return m.parts[1].limit.Load() == 100 })
}

func TestABadMessageEndsOnlyItsConnection(t *testing.T) {
	m := newMachine(t)
	m.start()
	for _, packet := range []string{
		"{", `{"Kind":"uncap"}`, `{"Kind":"write","Serial":-1}`, `{"Kind":"extend"}` + strings.Repeat(" ", 5000),
		`{"Kind":"extend","Setting":{"Enclave":"` + strings.Repeat("e", 65) + `"}}`,
	} {
		var conn link.Conn
		m.until("it is let in", func() bool {
			var status link.Status
			var err error
			if conn.Conn, err = net.Dial(link.Network, m.config.Socket); err != nil {
				t.Fatal(err)
			}
			return conn.Receive(&status) == nil && status.Hardware.ID != 0
		})
		if _, err := conn.Write([]byte(packet)); err != nil {
			t.Fatal(err)
		}
		for status := (link.Status{}); conn.Receive(&status) == nil; {
			if status.Handled > 0 {
				t.Fatalf("the guard took %.60q", packet)
			}
		}
		conn.Close()
	}
	m.lease(m.dial(), 650, 350)
}

func TestAShadowTouchesNothingAndReadsTheRealDraw(t *testing.T) {
	m := newMachine(t)
	m.config.Node.Shadow = true
	_, stop := m.start()
	driver := m.dial()
	if h := driver.Describe(); h.Guard != (datasheet.Guard{Shadow: true}) {
		t.Errorf("it is described as %+v", h)
	}
	err := m.write(driver, 1, 650, 350)
	if s, serial, _ := driver.Read(t.Context()); err != nil || s.Cap != 650 || serial != 1 {
		t.Errorf("it holds %+v: %v", s, err)
	}
	if r, err := driver.Sample(t.Context()); err != nil || r.Draw != 850 {
		t.Errorf("it reads %+v, %v", r, err)
	}
	if stop(); m.parts[0].sets.Load()+m.parts[1].sets.Load()+m.armedAt.Load()+m.disarmedAt.Load() != 0 {
		t.Error("a part or the watchdog was touched")
	}
}

func TestAnAgentWaitsForEachGuardAndRunsAfreshOnIt(t *testing.T) {
	m := newMachine(t)
	var runs atomic.Int64
	enough, ended := errors.New("enough"), make(chan error, 1)
	go func() {
		ended <- link.Follow(t.Context(), m.config.Socket, slog.New(slog.DiscardHandler), func(ctx context.Context, driver device.Driver) error {
			if runs.Add(1); driver.Describe().Shadow {
				<-ctx.Done()
				return ctx.Err()
			}
			return enough
		})
	}()
	m.config.Node.Shadow = true
	_, stop := m.start()
	m.until("the agent runs", func() bool { return runs.Load() == 1 })
	stop()
	m.config.Node.Shadow = false
	m.start()
	if err := <-ended; !errors.Is(err, enough) || runs.Load() != 2 {
		t.Errorf("got %v after %d runs", err, runs.Load())
	}
}

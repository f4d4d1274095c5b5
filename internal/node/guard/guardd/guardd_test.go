package guardd

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/guard/link"
	"wattlease/internal/node/parts"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/testutil/drivertest"
	_ "wattlease/internal/testutil/serialtimers"
)

// fakePart takes 100 W to 400 W, and always wants more.
type fakePart struct {
	parts.Hardware
	limit                           atomic.Int64
	locked, ignores, wraps, hanging atomic.Bool
	testEnded                       <-chan struct{}
}

func (p *fakePart) Describe() parts.Description {
	timing := datasheet.Timing{Write: 10 * time.Millisecond, Settle: 10 * time.Millisecond, Sample: 20 * time.Millisecond}
	return parts.Description{Name: "gpu", Rating: parts.Rating{Range: datasheet.Range{Min: 100, Max: 400}, Device: datasheet.Device{Timing: timing}}}
}

func (p *fakePart) Limit() (power.Watts, error) {
	if p.hanging.Load() {
		<-p.testEnded
	}
	return power.Watts(p.limit.Load()), nil
}

func (p *fakePart) Sense() (parts.Reading, error) {
	limit, err := p.Limit()
	return parts.Reading{Draw: limit}, err
}

func (p *fakePart) Write(limit power.Watts) error {
	switch time.Sleep(p.Describe().Write); {
	case p.locked.Load():
		return errors.New("locked by firmware")
	case p.wraps.Load():
		p.limit.Store(int64(limit % 256))
	case !p.ignores.Load() && !p.hanging.Load():
		p.limit.Store(int64(limit))
	}
	return nil
}

// pipes is a listener that works on virtual time. Like the real socket, a pipe keeps messages apart.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return nil }
func (p pipes) Close() error   { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// machine is two parts and 50 W more, so it takes 250 W to 850 W.
type machine struct {
	t        *testing.T
	parts    [2]fakePart
	config   Config
	listener pipes
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, config: Config{ID: 7, FloorFile: filepath.Join(t.TempDir(), "floor"), Clock: drivertest.Clock{}, Log: slog.New(slog.DiscardHandler)}}
	for i := range m.parts {
		m.parts[i].limit.Store(400)
		m.parts[i].testEnded = t.Context().Done()
		m.config.Parts.Parts = append(m.config.Parts.Parts, parts.Checked(&m.parts[i], parts.Writable))
	}
	m.config.Node = guard.ConfigOf(m.config.Parts, 50)
	t.Cleanup(func() { time.Sleep(time.Second) }) // Virtual time stops with the test, so the last calls must end first.
	return m
}

func onMachine(t *testing.T, test func(*testing.T, *machine)) {
	synctest.Test(t, func(t *testing.T) { test(t, newMachine(t)) })
}

func (m *machine) setting() power.Watts {
	return power.Watts(50 + m.parts[0].limit.Load() + m.parts[1].limit.Load())
}

// start returns once a guard is ready, with the setting at that time and a function that stops it.
func (m *machine) start() (setting power.Watts, stop func() error) {
	m.t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	ready, ended, config, listener := make(chan power.Watts, 1), make(chan error, 1), m.config, make(pipes)
	m.listener, config.Listen = listener, func() (net.Listener, error) {
		ready <- m.setting()
		return listener, nil
	}
	go func() { ended <- Run(ctx, config) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-ended
	})
	select {
	case setting = <-ready:
		m.t.Cleanup(func() { _ = stop() })
	case err := <-ended:
		m.t.Fatal(err)
	}
	return setting, stop
}

func (m *machine) connect() net.Conn {
	near, far := net.Pipe()
	m.listener <- far
	return near
}

func (m *machine) dial() *link.Driver {
	m.t.Helper()
	driver, err := link.Connect(m.t.Context(), m.connect())
	if err != nil {
		m.t.Fatal(err)
	}
	return driver
}

func (m *machine) write(driver device.Driver, limit, floor power.Watts) error {
	_, serial, _ := driver.Read(m.t.Context())
	return driver.Write(m.t.Context(), serial+1, device.Setting{Cap: limit, Floor: floor, Until: m.config.Clock.Now().Add(lease.NodeTerm)})
}

func (m *machine) lease(driver device.Driver, limit, floor power.Watts) {
	m.t.Helper()
	if err := m.write(driver, limit, floor); err != nil || m.setting() != limit {
		m.t.Fatalf("a write of %v left %v: %v", limit, m.setting(), err)
	}
}

func TestTheLinkToAGuardIsADriver(t *testing.T) {
	drivertest.Run(t, func(t *testing.T) drivertest.Machine {
		m := newMachine(t)
		m.start()
		return drivertest.Machine{Limit: m.setting, Open: func() (device.Driver, func(), error) {
			driver, err := link.Connect(t.Context(), m.connect())
			return driver, driver.Close, err
		}}
	})
}

func TestAStopLeavesTheFloorWhichLastsUntilTheMachineBoots(t *testing.T) {
	onMachine(t, func(t *testing.T, m *machine) {
		_, stop := m.start()
		driver := m.dial()
		m.lease(driver, 850, 550)
		m.lease(driver, 650, 350)
		if err := stop(); err != nil || m.setting() != 350 {
			t.Errorf("it stopped at %v: %v", m.setting(), err)
		}
		if err := m.write(driver, 650, 350); err == nil {
			t.Error("a guard that has stopped took a write")
		}
		m.parts[0].limit.Store(400)
		setting, stop := m.start()
		if err := stop(); err != nil || setting != 350 {
			t.Errorf("the next guard was ready at %v: %v", setting, err)
		}
		m.config.ID++
		if setting, _ := m.start(); setting != 250 {
			t.Errorf("after a boot it was ready at %v", setting)
		}
	})
}

func TestAFloorThatCannotBeSavedIsNotTold(t *testing.T) {
	onMachine(t, func(t *testing.T, m *machine) {
		if err := os.Mkdir(m.config.FloorFile, 0o700); err != nil {
			t.Fatal(err)
		}
		m.start()
		if _, err := link.Connect(t.Context(), m.connect()); err == nil {
			t.Error("an agent was told of it")
		}
	})
}

func TestAWriteThatAPartDoesNotTakeIsNeverAcknowledged(t *testing.T) {
	for reason, fault := range map[string]func(*fakePart){
		"locked by firmware": func(p *fakePart) { p.locked.Store(true) },
		"reads back 100W":    func(p *fakePart) { p.ignores.Store(true) },
		"reads back 44W":     func(p *fakePart) { p.wraps.Store(true) },
	} {
		onMachine(t, func(t *testing.T, m *machine) {
			m.start()
			driver := m.dial()
			fault(&m.parts[1])
			err := m.write(driver, 650, 350)
			time.Sleep(2 * time.Second)
			if _, serial, _ := driver.Read(t.Context()); serial != 0 || err == nil || !strings.Contains(err.Error(), reason) {
				t.Errorf("the write gave %v, and serial %d is in force; want %q", err, serial, reason)
			}
		})
	}
}

func TestAGuardThatCannotWriteTheFloorSaysSoAtItsStopAndIsNeverReady(t *testing.T) {
	onMachine(t, func(t *testing.T, m *machine) {
		_, stop := m.start()
		m.lease(m.dial(), 850, 250)
		m.parts[0].locked.Store(true)
		m.config.Listen = func() (net.Listener, error) { return nil, errors.New("it is ready") }
		for _, err := range []error{stop(), Run(t.Context(), m.config)} {
			if err == nil || !strings.Contains(err.Error(), "locked by firmware") || m.parts[1].limit.Load() != 100 {
				t.Errorf("got %v at %v", err, m.setting())
			}
		}
	})
}

func TestAHungPartHoldsUpNeitherTheOthersFloorNorTheReadings(t *testing.T) {
	onMachine(t, func(t *testing.T, m *machine) {
		m.start()
		driver := m.dial()
		m.lease(driver, 650, 250)
		m.parts[0].hanging.Store(true)
		time.Sleep(lease.NodeTerm)
		if limit := m.parts[1].limit.Load(); limit != 100 {
			t.Errorf("the sound part has %d W", limit)
		}
		time.Sleep(time.Second)
		if r, err := driver.Sample(t.Context()); err != nil || r.Draw != 50+400+100 || !r.Incomplete {
			t.Errorf("the node reads %+v, %v", r, err)
		}
	})
}

func TestABadMessageEndsOnlyItsConnection(t *testing.T) {
	onMachine(t, func(t *testing.T, m *machine) {
		m.start()
		for _, packet := range []string{
			"{", `{"Kind":"uncap"}`, `{"Kind":"write","Serial":-1}`, `{"Kind":"extend"}` + strings.Repeat(" ", 5000),
			`{"Kind":"extend","Setting":{"Enclave":"` + strings.Repeat("e", 65) + `"}}`,
		} {
			conn := link.Conn{Conn: m.connect()}
			var status link.Status
			if err := conn.Receive(&status); err != nil || status.Hardware.ID == 0 {
				t.Fatalf("it was not let in: %+v, %v", status, err)
			}
			_, _ = conn.Write([]byte(packet)) // The guard hangs up in the middle of one that is too long.
			for conn.Receive(&status) == nil {
				if status.Handled > 0 {
					t.Fatalf("the guard took %.60q", packet)
				}
			}
			synctest.Wait()
		}
		m.lease(m.dial(), 650, 350)
	})
}

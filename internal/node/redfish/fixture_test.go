package redfish

import (
	"flag"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/redfish/mock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/testutil/poll"
)

// The tests mostly wait, so all can run at once.
func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "64")
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const lowest, highest power.Watts = 1200, 3100

// bench is a mock hall and a rack. The test plays the lease loop.
type bench struct {
	*testing.T
	hall *mock.Hall
	file *File
	rack *Rack
	mode datasheet.Mode

	granted map[int]power.Watts // renewed at each look
	log     lockedText
	retired func(string, error)
}

type lockedText struct {
	sync.Mutex
	text strings.Builder
}

func (l *lockedText) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(p)
}

func (l *lockedText) String() string {
	l.Lock()
	defer l.Unlock()
	return l.text.String()
}

// newBench has two busy nodes on a BMC each, unless the changes say otherwise. It has no rack yet.
func newBench(t *testing.T, changes ...func(*mock.Config)) *bench {
	t.Parallel()
	config := mock.Config{
		Dir: t.TempDir(), Nodes: []string{"n1", "n2"}, PerBMC: 1, Style: mock.Controls, Min: lowest, Max: highest, Demand: highest,
		Settle: 100 * time.Millisecond, Late: 4 * time.Second, Session: time.Hour, Boot: time.Second,
	}
	for _, change := range changes {
		change(&config)
	}
	b := &bench{T: t, hall: must(mock.Start(config)), mode: datasheet.Enforce}
	t.Cleanup(b.hall.Close)
	b.file = must(Load(b.hall.File()))
	return b
}

func (b *bench) open() {
	config := Config{State: b.file.State, Log: slog.New(slog.NewTextHandler(&b.log, nil)), Retired: b.retired}
	timing := datasheet.Timing{Write: time.Second, Settle: 200 * time.Millisecond, Sample: 100 * time.Millisecond}
	for _, t := range must(b.file.Select(nil)) {
		sheet := datasheet.Sheet{Range: datasheet.Range{Min: lowest, Max: highest}, Device: datasheet.Device{Timing: timing}, Mode: b.mode}
		config.Nodes = append(config.Nodes, Node{t, sheet})
	}
	b.rack, b.granted = must(Open(config)), map[int]power.Watts{}
	b.Cleanup(b.rack.Close)
}

// start returns once every node has an agent, and its BMC has been read.
func (b *bench) start() *bench {
	b.open()
	for i := range b.rack.devices {
		b.await("the node has an agent", func() bool { return b.node(i).Sense().Counted > 0 })
	}
	return b
}

// restart keeps nothing but the files.
func (b *bench) restart() {
	b.rack.Close()
	b.rack.drivers.Wait()
	b.start()
}

func (b *bench) node(i int) device.Remote { return b.rack.devices[i].(device.Remote) }
func (b *bench) truth(i int) mock.State   { return b.hall.States()[i] }

func (b *bench) fault(node string, f mock.Fault) {
	must(0, b.hall.Apply(mock.Change{Nodes: []string{node}, Fault: f}))
}

func (b *bench) setByHand(node string, limit power.Watts) {
	must(0, b.hall.Apply(mock.Change{Nodes: []string{node}, Limit: &limit}))
}

func (b *bench) await(what string, holds func() bool) {
	b.Helper()
	if !poll.Until(func() bool {
		must(b.rack.Advance(func(int, device.Change) {}))
		for i, setting := range b.granted {
			b.node(i).Granted(setting, b.rack.now.Add(lease.NodeTerm))
		}
		return holds()
	}) {
		b.Fatalf("waited in vain until %s: %+v\n%s", what, b.hall.States(), &b.log)
	}
}

func (b *bench) awaitLog(text string) {
	b.Helper()
	b.await("the log says "+text, func() bool { return strings.Contains(b.log.String(), text) })
}

// awaitSamples lets a node's driver take that many turns.
func (b *bench) awaitSamples(i, count int) {
	b.Helper()
	for range count {
		last := b.node(i).Sense().At
		b.await("there is a new reading", func() bool { return b.node(i).Sense().At > last })
	}
}

func (b *bench) write(i int, setting power.Watts) (serial uint64) {
	b.granted[i] = setting
	b.node(i).Granted(setting, b.rack.Now().Add(lease.NodeTerm))
	return must(b.node(i).Write(device.Setting{Cap: setting, Floor: lowest, Until: clock.Never}))
}

func (b *bench) landed(i int, serial uint64) bool {
	_, last := b.node(i).Read()
	return last >= serial
}

func (b *bench) set(i int, setting power.Watts) {
	b.Helper()
	serial := b.write(i, setting)
	b.await("the write has landed", func() bool { return b.landed(i, serial) })
}

func (b *bench) claim(i int) power.Watts {
	setting, _ := b.node(i).Read()
	return setting.Cap
}

func (b *bench) expect(holds bool, otherwise string) {
	b.Helper()
	if !holds {
		b.Errorf("%s: %+v\n%s", otherwise, b.hall.States(), &b.log)
	}
}

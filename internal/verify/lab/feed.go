package lab

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/simonvetter/modbus"

	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter/meterd"
	"wattlease/internal/verify/feed"
	"wattlease/internal/verify/lab/child"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/process"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// errMeterAcrossMachines refuses a scenario whose meter would need memory that machines do not share.
var errMeterAcrossMachines = errors.New("a meter runs only on one machine; run the scenario without --machines, or take meter out")

// silenceLasts is how long a silent meter holds a request, which is longer than a reader waits.
const silenceLasts = 1500 * time.Millisecond

const metersFile = `meters:
  - name: %s
    includes_nodes: true
    other_most: %v
    other_rise: %v
    sample: %v
    late: %v
    late_error: 0s
    error: %g%%
    node_error: %.3g%%
    modbus: {address: "%v", register: 0, type: float32, scale: 1W}
`

// servedFeed is the scenario's meter, as a Modbus server that has the reading in its first two holding registers.
type servedFeed struct {
	mu     sync.Mutex
	meter  *feed.Meter
	reader *process.Process
}

// startFeed serves the meter and runs `wattlease meter`. It returns once the roots have a load that comes from a reading, and that has settled.
func (r *run) startFeed(ctx context.Context) (stop func(), err error) {
	m := &r.Scenario.Machine
	if m.Meter == nil {
		return func() {}, nil
	}
	f := &servedFeed{meter: feed.New(m.Meter, uint64(fault.True.Now()), fault.True.Now())}
	address := netip.AddrPortFrom(r.layout.Machines[0], uint16(r.layout.FirstPort)) // on one machine no timekeeper listens there
	server, err := modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + address.String(), MaxClients: 16, Logger: log.New(io.Discard, "", 0)}, f)
	if err == nil {
		f.reader, err = r.newReader(ctx, address)
	}
	if err == nil {
		err = server.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("the meter: %w", err)
	}
	r.feed = f
	ctx, cancel := context.WithCancel(ctx)
	var idling sync.WaitGroup
	idling.Go(func() { r.measureIdle(ctx) })
	stop = func() {
		cancel()
		idling.Wait()
		f.reader.Kill()
		_ = server.Stop() // it holds nothing
	}
	if err = f.reader.Revive(); err == nil {
		err = r.awaitReading(ctx)
	}
	if err != nil {
		stop()
		return stop, err
	}
	sleep(ctx, feed.Settling(m))
	return stop, nil
}

// newReader does what an operator would: it makes a token, and writes the file of meters.
func (r *run) newReader(ctx context.Context, meter netip.AddrPort) (*process.Process, error) {
	top, token, t := r.groups[scenario.Top], rand.Text(), feed.Terms(&r.Scenario.Machine)
	hash, tokenFile := sha256.Sum256([]byte(token)), filepath.Join(top.config.Dir, "meter.token")
	_, err := top.client.CreateToken(ctx, api.CreateToken{Change: api.Change{Reason: child.OwnReason}, Name: child.OwnReader, Role: api.RoleMeter, SHA256: hex.EncodeToString(hash[:])})
	file := fmt.Appendf(nil, metersFile, t.Name, t.OtherMost, t.OtherRise, t.Sample, t.Late, 100*t.Error, 100*t.NodeError, meter)
	spec := process.Spec{
		Name: scenario.Reader, Log: filepath.Join(r.record, logsDir, scenario.Reader+".log"),
		Args: []string{r.program(), "meter", "--cluster", top.config.Dir, "--token-file", tokenFile, "--file", filepath.Join(top.config.Dir, meterd.FileName)},
	}
	return process.New(spec, r.fail), errors.Join(err, cluster.WriteToken(tokenFile, token), os.WriteFile(spec.Args[len(spec.Args)-1], file, 0o600))
}

func (r *run) awaitReading(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Scenario.Machine.Meter.WarmUp())
	defer cancel()
	return r.await(ctx, func(g *group, status api.Status) string {
		if g.number == scenario.Top && (len(status.Loads) == 0 || status.Loads[0].Meter.ReadingW == 0 && r.Scenario.Machine.Meter.Wavers()) {
			return "waiting for the meter's first reading"
		}
		return ""
	})
}

// measureIdle feeds the meter until time zero, when the work clocks take that over.
func (r *run) measureIdle(ctx context.Context) {
	var idle power.Watts
	for _, trace := range r.Scenario.Traces(1, r.Scenario.Machine.Nodes) {
		idle += trace.Idle()
	}
	for sleep(ctx, lockstep.Tick) && fault.True.Now() < r.board.Zero() {
		r.feed.with(func(m *feed.Meter) { m.Add(min(fault.True.Now(), r.board.Zero()), -1, idle) })
	}
}

func (f *servedFeed) with(do func(*feed.Meter)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do(f.meter)
}

// injectInFeed makes a fault of the meter or its reader, records it, and lifts it in time.
func (r *run) injectInFeed(ctx context.Context, e *scenario.Event) error {
	f, line := r.feed, &record.Fault{Do: e.Do, Meter: e.Meter, Target: []string{scenario.Reader}, ToUS: unlifted}
	var lift func() error
	switch e.Do {
	case scenario.Kill:
		f.reader.Kill()
		lift = f.reader.Revive
	case scenario.Pause:
		f.reader.Pause()
		lift = f.reader.Resume
	default:
		var mend func()
		f.with(func(m *feed.Meter) { mend = m.Fail(e.Meter) })
		line.Target, lift = []string{}, func() error { f.with(func(*feed.Meter) { mend() }); return nil }
	}
	began := fault.True.Now()
	line.FromUS = began.Microseconds()
	r.note(func(h *history) { h.faults = append(h.faults, line) })
	r.tell("%s %s%s", e.Do, e.Meter, briefly(line.Target))
	if e.For == 0 || !sleepUntil(ctx, began.Add(e.For)) {
		return nil
	}
	r.note(func(*history) { line.ToUS = began.Add(e.For).Microseconds() })
	defer r.tell("end of %s %s%s", e.Do, e.Meter, briefly(line.Target))
	return lift()
}

// HandleHoldingRegisters implements modbus.RequestHandler.
func (f *servedFeed) HandleHoldingRegisters(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	if request.IsWrite || request.Addr != 0 || request.Quantity != 2 {
		return nil, modbus.ErrIllegalDataAddress
	}
	var bits uint32
	var answers bool
	if f.with(func(m *feed.Meter) { bits, answers = m.Register(fault.True.Now()) }); !answers {
		time.Sleep(silenceLasts)
		return nil, modbus.ErrServerDeviceFailure
	}
	return []uint16{uint16(bits >> 16), uint16(bits)}, nil
}

// HandleInputRegisters implements modbus.RequestHandler.
func (*servedFeed) HandleInputRegisters(*modbus.InputRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalDataAddress
}

// HandleCoils implements modbus.RequestHandler.
func (*servedFeed) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

// HandleDiscreteInputs implements modbus.RequestHandler.
func (*servedFeed) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

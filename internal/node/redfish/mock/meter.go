package mock

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/simonvetter/modbus"

	"wattlease/internal/base/power"
)

// The hall is measured ticksPerSecond times in each second. The other load wavers by a part in otherWaver, as a real one would.
const ticksPerSecond, otherWaver = 10, 50

const metersFile = `meters:
  - name: building
    includes_nodes: true
    other_most: %v
    other_rise: %v
    late: 0s
    modbus: {address: "127.0.0.1:%d", register: 0, type: float32, scale: 1W}
`

// meter serves the last second's mean over Modbus.
type meter struct{ reading atomic.Uint32 }

// Measure runs until ctx ends. It serves a meter that sees the nodes and another load, and writes the file of meters for that.
// For each second it adds a row to draw.csv, with the highest sum of the nodes' bounds and the means of their draw and of the meter.
func (h *Hall) Measure(ctx context.Context, port int, other power.Watts, started func()) error {
	m := &meter{}
	server, err := modbus.NewServer(&modbus.ServerConfiguration{URL: fmt.Sprint("tcp://127.0.0.1:", port), MaxClients: 16, Logger: log.New(io.Discard, "", 0)}, m)
	if err == nil {
		err = server.Start()
	}
	if err != nil {
		return fmt.Errorf("the meter: %w", err)
	}
	defer func() { _ = server.Stop() }() // it holds nothing
	rows, err := os.Create(h.path("draw.csv"))
	if err != nil {
		return err
	}
	defer rows.Close()
	_, err = fmt.Fprintln(rows, "time,bound_w,draw_w,meter_w")
	if err = errors.Join(err, os.WriteFile(h.path("meters.yaml"), fmt.Appendf(nil, metersFile, 2*other, max(other/5, 1), port), 0o644)); err != nil {
		return err
	}
	started()
	ticks := time.NewTicker(time.Second / ticksPerSecond)
	defer ticks.Stop()
	for err == nil && ctx.Err() == nil {
		var highest, drawn power.Watts
		for range ticksPerSecond {
			<-ticks.C
			bound, draw := Sum(h.States())
			highest, drawn = max(highest, bound), drawn+draw
		}
		reading := float64(drawn)/ticksPerSecond + float64(other)*(1+(2*rand.Float64()-1)/otherWaver)
		m.reading.Store(math.Float32bits(float32(reading)))
		_, err = fmt.Fprintf(rows, "%s,%d,%d,%.0f\n", time.Now().UTC().Format(time.RFC3339), int64(highest), int64(drawn/ticksPerSecond), reading)
	}
	return err
}

func (m *meter) HandleHoldingRegisters(r *modbus.HoldingRegistersRequest) ([]uint16, error) {
	if r.IsWrite || r.Addr != 0 || r.Quantity != 2 {
		return nil, modbus.ErrIllegalDataAddress
	}
	bits := m.reading.Load()
	return []uint16{uint16(bits >> 16), uint16(bits)}, nil
}

func (*meter) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*meter) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*meter) HandleInputRegisters(*modbus.InputRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}

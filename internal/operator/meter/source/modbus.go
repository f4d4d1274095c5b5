package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"github.com/simonvetter/modbus"

	"wattlease/internal/operator/meter"
)

const modbusTimeout = time.Second

// NumberType says how some registers hold a number.
type NumberType struct {
	Registers int
	decode    func(bits uint64) float64
	noValue   []uint64 // what meters answer while they have no reading
}

// NumberTypes has them by name.
var NumberTypes = map[string]NumberType{
	"float32": {2, func(b uint64) float64 { return float64(math.Float32frombits(uint32(b))) }, nil},
	"float64": {4, math.Float64frombits, nil},
	"int16":   {1, func(b uint64) float64 { return float64(int16(b)) }, []uint64{1 << 15, math.MaxInt16}},
	"int32":   {2, func(b uint64) float64 { return float64(int32(b)) }, []uint64{1 << 31, math.MaxInt32}},
	"int64":   {4, func(b uint64) float64 { return float64(int64(b)) }, []uint64{1 << 63, math.MaxInt64}},
	"uint16":  {1, func(b uint64) float64 { return float64(b) }, []uint64{math.MaxUint16}},
	"uint32":  {2, func(b uint64) float64 { return float64(b) }, []uint64{math.MaxUint32}},
	"uint64":  {4, func(b uint64) float64 { return float64(b) }, []uint64{math.MaxUint64}},
}

// Gateway is the connection to one Modbus server. A server takes few connections, so all its registers share one.
type Gateway struct {
	address string
	turn    chan struct{} // is full while a request is under way
	client  *modbus.ModbusClient
}

// NewGateway takes a host and a port.
func NewGateway(address string) *Gateway {
	return &Gateway{address: address, turn: make(chan struct{}, 1)}
}

// Modbus is a number in a server's registers.
type Modbus struct {
	Gateway      *Gateway
	Unit         uint8
	Register     uint16 // as on the wire, counted from 0
	Input        bool   // an input register, and not a holding one
	Type         NumberType
	LowWordFirst bool
	Scale        float64 // the watts of one
}

func (m *Modbus) String() string {
	return fmt.Sprintf("modbus %s, register %d", m.Gateway.address, m.Register)
}

// Read implements Source.
func (m *Modbus) Read(ctx context.Context) ([]meter.Value, error) {
	g := m.Gateway
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return nil, errors.New("the server is too slow for all that is read from it")
	}
	words, err := m.request()
	switch {
	case errors.Is(err, modbus.ErrIllegalDataAddress):
		return nil, errors.New("the server has no such register; check the table, and that the number counts from 0")
	case err != nil:
		g.disconnect() // a late answer must not be taken for the next
		return nil, err
	}
	if m.LowWordFirst {
		slices.Reverse(words)
	}
	var bits uint64
	for _, word := range words {
		bits = bits<<16 | uint64(word)
	}
	if slices.Contains(m.Type.noValue, bits) {
		return nil, fmt.Errorf("it holds %#x, which stands for no reading", bits)
	}
	return []meter.Value{{Watts: m.Type.decode(bits) * m.Scale}}, nil
}

func (m *Modbus) request() ([]uint16, error) {
	g := m.Gateway
	if g.client == nil {
		client, err := modbus.NewClient(&modbus.ClientConfiguration{URL: "tcp://" + g.address, Timeout: modbusTimeout, Logger: log.New(io.Discard, "", 0)})
		if err == nil {
			err = client.Open()
		}
		if err != nil {
			return nil, err
		}
		g.client = client
	}
	if err := g.client.SetUnitId(m.Unit); err != nil {
		return nil, err
	}
	table := modbus.HOLDING_REGISTER
	if m.Input {
		table = modbus.INPUT_REGISTER
	}
	return g.client.ReadRegisters(m.Register, uint16(m.Type.Registers), table)
}

// Close implements Source. Another register of the same server connects again.
func (m *Modbus) Close() {
	m.Gateway.turn <- struct{}{}
	m.Gateway.disconnect()
	<-m.Gateway.turn
}

func (g *Gateway) disconnect() {
	if g.client != nil {
		_ = g.client.Close() // nothing was written that could be lost
		g.client = nil
	}
}

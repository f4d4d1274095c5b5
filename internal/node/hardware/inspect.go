package hardware

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"
	"unsafe"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// State is a device as seen from outside.
type State struct {
	Node    string      `json:"node"`
	Setting power.Watts `json:"setting_w"` // in force when it was read
	Cap     power.Watts `json:"cap_w"`
	Floor   power.Watts `json:"floor_w"`
	LeftUS  int64       `json:"left_us"` // until the floor takes over; 0 once it has
	Enclave string      `json:"enclave"`
	Manager uint32      `json:"manager"`
	Serial  uint64      `json:"serial"`
}

// Nodes lists the nodes that have a device in dir.
func Nodes(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	var nodes []string
	for _, e := range entries {
		if stem, ok := strings.CutSuffix(e.Name(), extension); ok {
			if node, err := url.PathUnescape(stem); err == nil {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes, err
}

// Inspect reads a node's device. It takes no lock, and works whether the agent
// is running, stopped or dead.
func Inspect(dir, node string) (State, error) {
	f, err := os.Open(Path(dir, node))
	if err != nil {
		return State{}, err
	}
	defer f.Close()
	r, err := snapshot(f)
	if err != nil {
		return State{}, fmt.Errorf("%s: %w", f.Name(), err)
	}
	boot, err := thisBoot()
	if err != nil {
		return State{}, err
	}
	s, now := r.inForce(), clock.Uptime{}.Now()
	if r.boot != boot {
		s.fill(r.afterBoot(), 0)
	}
	held := s.write()
	return State{
		Node: node, Setting: s.at(now), Cap: held.Cap, Floor: held.Floor,
		LeftUS:  int64(max(0, s.expires.Sub(now)) / time.Microsecond),
		Enclave: held.Enclave, Manager: held.Manager, Serial: s.serial,
	}, nil
}

// snapshot copies the registers. The slot in force is whole if flips was the
// same before and after the copy.
func snapshot(f *os.File) (*registers, error) {
	var copies [3]registers
	for {
		for i := range copies {
			_, err := f.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&copies[i])), fileSize), 0)
			if errors.Is(err, io.EOF) || err == nil && string(copies[i].magic[:]) != magic {
				err = errNotDevice
			}
			if err != nil {
				return nil, err
			}
		}
		if copies[0].flips.Load() == copies[2].flips.Load() {
			return &copies[1], nil
		}
	}
}

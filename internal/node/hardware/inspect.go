package hardware

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"unsafe"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware/model"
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

	Bound       power.Watts `json:"bound_w"`       // the most that the node can draw
	BoundLeftUS int64       `json:"bound_left_us"` // how long Bound is sure not to fall
	SettleUS    int64       `json:"settle_us"`
	Hold        power.Watts `json:"hold_w"` // see Hold; if it is not 0, Setting and Bound are the same
}

// Nodes lists the nodes that have a device in dir.
func Nodes(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	var nodes []string
	for _, e := range entries {
		if stem, ok := strings.CutSuffix(e.Name(), fileSuffix); ok {
			if node, err := url.PathUnescape(stem); err == nil {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes, err
}

// Inspect reads a node's device. It takes no lock, and works whether the agent
// is running, stopped or dead.
func Inspect(dir, node string) (State, error) { return InspectBy(clock.Uptime{}, dir, node) }

// InspectBy is Inspect for a device that was opened with another clock.
func InspectBy(uptime clock.Clock, dir, node string) (State, error) {
	boot, err := thisBoot()
	if err != nil {
		return State{}, err
	}
	r, past, err := snapshot(dir, node)
	if err != nil {
		return State{}, err
	}
	s, now := r.inForce(), uptime.Now()
	if r.boot != boot {
		s.fill(r.afterBoot(), 0)
		r.hold().Store(0)
		past = nil
	}
	inForce, config := s.write(), model.Config{Dial: model.Exact{}}
	inForce.Until = s.expires // on an exact dial
	if past != nil {
		config.Settle = past.settle
	}
	m := past.replay(config, r.flips.Load(), inForce, now)
	m.Hold(r.heldAt())
	return State{
		Node: node, Setting: cmp.Or(r.heldAt(), m.Setting(now)), Cap: inForce.Cap, Floor: inForce.Floor,
		LeftUS:  max(0, s.expires.Sub(now)).Microseconds(),
		Enclave: inForce.Enclave, Manager: inForce.Manager, Serial: s.serial,
		Bound: m.Bound(now), BoundLeftUS: m.BoundLasts(now).Microseconds(), SettleUS: config.Settle.Microseconds(), Hold: r.heldAt(),
	}, nil
}

// Hold makes a node obey a limit in place of its settings, as if another controller had
// taken it over. A limit of 0 ends that, and so does a reboot. It takes no lock.
func Hold(dir, node string, limit power.Watts) error {
	r, _, err := snapshot(dir, node)
	if err != nil {
		return err
	}
	if limit != 0 && limit < r.min {
		return fmt.Errorf("%s takes no limit under %v", node, r.min)
	}
	if r, err = mapFile[registers](Path(dir, node)); err != nil {
		return fmt.Errorf("%s: %w", Path(dir, node), err)
	}
	defer unmap(r)
	r.hold().Store(uint64(limit))
	return nil
}

// ErrBeingMade says that an agent has created a device's file, but has not yet filled it.
var ErrBeingMade = errors.New("not a device file yet, as its agent has not finished making it")

// snapshot copies the registers, and the history if there is one. The copies are whole if
// flips was the same before and after them.
func snapshot(dir, node string) (*registers, *history, error) {
	f, err := os.Open(Path(dir, node))
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	if info, err := f.Stat(); err == nil && info.Size() == 0 {
		return nil, nil, fmt.Errorf("%s: %w", f.Name(), ErrBeingMade)
	}
	var past *history
	pastFile, err := os.Open(historyPath(dir, node))
	if err == nil {
		defer pastFile.Close()
		if info, err := pastFile.Stat(); err != nil || info.Size() > 0 { // an empty one is being created
			past = new(history)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	var before, r, after registers
	for {
		err := cmp.Or(copyFile(f, &before), copyFile(f, &r), copyFile(pastFile, past), copyFile(f, &after))
		if err == nil && r.magic == [8]byte{} {
			err = ErrBeingMade
		}
		if errors.Is(err, io.EOF) || err == nil && string(r.magic[:]) != magic {
			err = errNotDevice
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", f.Name(), err)
		}
		if before.flips.Load() == after.flips.Load() {
			return &r, past, nil
		}
	}
}

func copyFile[T any](f *os.File, into *T) error {
	if into == nil {
		return nil
	}
	_, err := f.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(into)), unsafe.Sizeof(*into)), 0)
	return err
}

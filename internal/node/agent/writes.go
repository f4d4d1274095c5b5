package agent

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/wire"
)

// maxOpenWrites bounds what is remembered for a device that takes no writes.
const maxOpenWrites = 64

// writes tracks grants on their way into the device. A grant is acknowledged
// only once it has been read back, and until then it may land at any time.
type writes struct {
	open  []write // oldest first
	acked write   // the newest that landed
}

type write struct {
	serial       uint64
	seq          uint64 // 0 for a grant under an earlier fence
	floorVersion uint64
	headroom     power.Watts
	until        clock.Time
}

func (w *writes) start(dev device.Device, now clock.Time, g *wire.Grant) {
	w.settle(dev)
	w.open = slices.DeleteFunc(w.open, func(o write) bool { return o.until <= now })
	if len(w.open) == maxOpenWrites {
		return
	}
	// An error changes nothing here: the write may land all the same.
	serial, _ := dev.Write(device.Setting{
		Cap: g.Floor + g.Headroom, Floor: g.Floor, Until: g.Until, Enclave: g.Enclave, Manager: g.Manager,
	})
	w.open = append(w.open, write{serial, g.Seq, g.FloorVersion, g.Headroom, g.Until})
}

// settle reads the device back, and closes the writes that can no longer land.
func (w *writes) settle(dev device.Device) device.Setting {
	setting, landed := dev.Read()
	closed := 0
	for ; closed < len(w.open) && w.open[closed].serial <= landed; closed++ {
		if w.open[closed].serial == landed {
			w.acked = w.open[closed]
		}
	}
	w.open = slices.Delete(w.open, 0, closed)
	return setting
}

// holding returns the most above its floor that the node may have from now on.
func (w *writes) holding(landed device.Setting, now clock.Time) power.Watts {
	most := landed.At(now) - landed.Floor
	for _, o := range w.open {
		if now < o.until {
			most = max(most, o.headroom)
		}
	}
	return most
}

// disown keeps an earlier manager's grants from being acknowledged to its successor.
func (w *writes) disown() {
	w.acked = write{}
	for i := range w.open {
		w.open[i].seq, w.open[i].floorVersion = 0, 0
	}
}

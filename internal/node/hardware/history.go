package hardware

import (
	"strings"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
)

// historyLength makes the file one page. At 30 writes a second that covers the longest
// settle, window and sample together.
const historyLength = 128

// history is a file of the last writes that landed, so that a node goes on settling, and its
// sensor on averaging, through a restart of its agent. The write that raised the registers'
// flips to n is at n%historyLength. It is filled in first, and so counts only once it has landed.
type history [historyLength]landing

type landing struct {
	at, until  clock.Time
	cap, floor power.Watts
}

func historyPath(dir, node string) string {
	return strings.TrimSuffix(Path(dir, node), extension) + ".history"
}

func (h *history) add(flips uint64, at clock.Time, s device.Setting) {
	if h != nil {
		h[flips%historyLength] = landing{at, s.Until, s.Cap, s.Floor}
	}
}

// replay returns a model that has been through the recorded writes, and now holds held.
func (h *history) replay(config model.Config, flips uint64, held model.Write, now clock.Time) model.Device {
	if h == nil {
		return model.New(config, held)
	}
	var m model.Device
	var last clock.Time
	for n := flips + 2; n <= flips+historyLength; n++ { // the entry at flips+1 may be torn
		l := h[n%historyLength]
		if l.at <= last || l.at > now {
			continue // never filled in, or left from an earlier round
		}
		w := model.Write{Setting: device.Setting{Cap: l.cap, Floor: l.floor, Until: l.until}}
		if last == 0 {
			m = model.New(config, model.Write{Setting: device.Setting{Cap: l.floor, Floor: l.floor}})
		}
		m.Put(l.at, w)
		last = l.at
	}
	if last == 0 {
		return model.New(config, held)
	}
	m.Put(now, held)
	return m
}

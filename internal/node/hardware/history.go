package hardware

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
)

// historyLength makes the file one page. At 30 writes a second that covers the longest
// settle, window and sample together.
const historyLength = 127

// history is a file of the last writes that landed, so that a node goes on settling, and its
// sensor on averaging, through a restart of its agent. The write that raised the registers'
// flips to n is at n%historyLength. It is filled in first, and so counts only once it has landed.
type history struct {
	settle   time.Duration
	landings [historyLength]landing
}

type landing struct {
	at, expires clock.Time // on clock.Uptime
	cap, floor  power.Watts
}

func historyPath(dir, node string) string {
	return strings.TrimSuffix(Path(dir, node), fileSuffix) + ".history"
}

// openHistory returns nil for a device whose past does not matter.
func openHistory(path string, timing datasheet.Timing, used, rebooted bool) (*history, error) {
	needed := timing.Settle > 0 || timing.Window > 0
	if used && (rebooted || !needed) { // each removal locks the directory, for which all of a lab's agents wait
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if !needed {
		return nil, nil
	}
	h, err := mapFile[history](path)
	if err == nil {
		h.settle = timing.Settle
	}
	return h, err
}

func (h *history) add(flips uint64, at, expires clock.Time, s device.Setting) {
	if h != nil {
		h.landings[flips%historyLength] = landing{at, expires, s.Cap, s.Floor}
	}
}

func (h *history) warm(flips uint64) {
	if h != nil {
		cache.Warm(&h.landings[flips%historyLength])
	}
}

// replay returns a model that has been through the recorded writes, and now has inForce.
func (h *history) replay(config model.Config, flips uint64, inForce model.Write, now clock.Time) model.Device {
	if h == nil {
		return model.New(config, inForce)
	}
	var m model.Device
	var last clock.Time
	for n := flips + 2; n <= flips+historyLength; n++ { // the entry at flips+1 may be torn
		l := h.landings[n%historyLength]
		if l.at <= last || l.at > now {
			continue // never filled in, or left from an earlier round
		}
		w := model.Write{Setting: device.Setting{Cap: l.cap, Floor: l.floor, Until: config.Dial.Reading(l.expires)}}
		if last == 0 {
			m = model.New(config, model.Write{Setting: device.Setting{Cap: l.floor, Floor: l.floor}})
		}
		m.Put(l.at, w)
		last = l.at
	}
	if last == 0 {
		return model.New(config, inForce)
	}
	m.Put(now, inForce)
	return m
}

package hardware

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/testutil/drivertest"
)

// risingClock never gives the same time twice, since a rack spins until it can give a row a new one.
type risingClock struct{ last clock.Time }

func (c *risingClock) Now() clock.Time {
	c.last = max(c.last+1, drivertest.Clock{}.Now())
	return c.last
}

func TestTheSimulatedDeviceIsADriver(t *testing.T) {
	drivertest.Run(t, func(t *testing.T) drivertest.Machine {
		config := testConfig(t.TempDir(), "n1")
		config.Clock, config.Nodes[0].Sheet.Write = &risingClock{}, 20*time.Millisecond
		return drivertest.Machine{
			Open: func() (device.Driver, func(), error) {
				rack, err := Open(config)
				if err != nil {
					return nil, nil, err
				}
				d := &driver{hardware: rack.devices[0].Describe(), device: rack.devices[0]}
				return d, d.close, nil
			},
			Limit: func() power.Watts { // as the auditor finds it
				all := rows(t, config)
				if len(all) == 0 {
					return lowest
				}
				last := all[len(all)-1]
				if config.Clock.Now().Microseconds() < last.UntilUS {
					return last.Cap
				}
				return last.Floor
			},
		}
	})
}

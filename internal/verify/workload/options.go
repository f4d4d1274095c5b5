package workload

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

const (
	// grid is what all of a scenario's times are rounded to.
	grid = 10 * time.Millisecond

	usualDuration = time.Minute
	maxDuration   = 24 * time.Hour
	maxLogTime    = 10 * 365 * 24 * time.Hour
	maxNodes      = 100_000
)

// Options say what to import. Each zero value picks a default.
type Options struct {
	Name string
	// From is where the window starts: a date, or the time since the file's first job or reading.
	From    string
	Window  time.Duration
	SpeedUp float64
	// Nodes is the size of the machine that the jobs are scaled to.
	Nodes int
	Cap   power.Watts
	// Device is every node's.
	Device datasheet.Device
	// Priorities maps partitions to their jobs' priority.
	Priorities map[string]power.Priority
	// Shape is the power of a log's jobs. It plays at its own speed, whatever SpeedUp is.
	Shape *Shape
}

func (o *Options) check() error {
	switch {
	case o.Window < 0 || o.Window > maxLogTime:
		return errors.New("--window must be above zero and under ten years")
	case o.SpeedUp != 0 && !(o.SpeedUp >= 0.001 && o.SpeedUp <= 1e9):
		return errors.New("--speed-up must be from 0.001 to 1000000000")
	case o.Nodes != 0 && (o.Nodes < scenario.MinEnclave || o.Nodes > maxNodes):
		return fmt.Errorf("--nodes must be from %d to %d", scenario.MinEnclave, maxNodes)
	}
	return nil
}

// pace completes Window and SpeedUp, and returns how long the scenario lasts.
func (o *Options) pace(usualWindow time.Duration) (time.Duration, error) {
	if o.SpeedUp == 0 {
		o.Window = cmp.Or(o.Window, usualWindow)
		o.SpeedUp = max(1, float64(o.Window)/float64(usualDuration))
	}
	o.Window = cmp.Or(o.Window, seconds(min(usualDuration.Seconds()*o.SpeedUp, maxLogTime.Seconds())))
	duration := o.Window.Seconds() / o.SpeedUp
	if duration < 1 || duration > maxDuration.Seconds() {
		return 0, fmt.Errorf("%v at %g times its speed lasts %.3g s; choose --window and --speed-up for 1 s to %v", o.Window, o.SpeedUp, duration, maxDuration)
	}
	return seconds(duration).Round(grid), nil
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

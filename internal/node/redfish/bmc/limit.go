package bmc

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Limit is one power limit of a node. One goroutine at a time may use it.
type Limit struct {
	Path   string
	Kind   Kind
	Covers string          // "node", or the kind of part
	Range  datasheet.Range // an end is 0 if the BMC does not give it
	Delay  time.Duration   // that the BMC says it takes to obey; 0 if it does not say
	Step   power.Watts     // that settings must be multiples of

	SuppliesOnly bool        // the top of its range is only the size of the power supplies
	Highest      power.Watts // that it can be set to, if its user has put the top of its range elsewhere

	client     *Client
	home       string // the chassis or processor that lists it
	unfit      error  // as in State, when it was found
	activeMode string // the ControlMode in which it obeys its set point
	sensorPath string // if the resource has no reading of its own
	switchPath string // of an iDRAC's attributes

	etag        string
	condition   int // the place in conditions of the one that last worked
	switchedOff bool
}

// Value is what a limit is set to, in the BMC's own terms.
type Value struct {
	SetPoint *float64 `json:"set_point"`
	Mode     string   `json:"mode,omitempty"`
}

// State is what one read of a limit has shown.
type State struct {
	Value
	Watts power.Watts // 0 if no limit is in force
	Draw  power.Watts // 0 if the sensor gave none
	Unfit error       // why the limit must not be set, with the remedy
}

// Read reads the limit and its sensor.
func (l *Limit) Read(ctx context.Context) (State, error) {
	var r resource
	etag, err := l.client.Get(ctx, l.Path, &r)
	if err != nil {
		return State{}, err
	}
	if r.kind() != l.Kind {
		return State{}, fmt.Errorf("%s no longer has a power limit", l.Path)
	}
	l.etag = cmp.Or(etag, r.ETag)
	state := l.stateOf(&r)
	if l.sensorPath != "" {
		var s sensor
		if _, err := l.client.Get(ctx, l.sensorPath, &s); err == nil { // otherwise the limit is still worth knowing
			state.Draw = s.Reading.watts()
		}
	}
	return state, nil
}

func (l *Limit) stateOf(r *resource) State {
	c, exception := r.asControl()
	s := State{Value: Value{Mode: c.ControlMode}, Draw: c.Sensor.Reading.watts()}
	if c.SetPoint.given {
		s.SetPoint = &c.SetPoint.value
	}
	if c.ControlMode != "Disabled" && c.Status.State != "Disabled" && !l.switchedOff {
		s.Watts = c.SetPoint.watts()
	}
	switch {
	case exception == "HardPowerOff":
		s.Unfit = fmt.Errorf("%s has the LimitException HardPowerOff, so a limit that the node cannot meet would switch it off; "+
			"set that to NoAction or LogEventOnly in the BMC", l.Path)
		if l.switchedOff {
			s.Unfit = fmt.Errorf("%w. Also, %w", s.Unfit, l.notActivated())
		}
	case l.switchedOff:
		s.Unfit = l.notActivated()
	}
	return s
}

func (l *Limit) notActivated() error {
	return fmt.Errorf("its limit is not activated; set ServerPwr.1.PowerCapSetting to Enabled in %s", l.switchPath)
}

// IsLike reports whether two searches have found the same limit.
func (l *Limit) IsLike(o *Limit) bool {
	return l.Path == o.Path && l.Kind == o.Kind && l.Range == o.Range && l.Step == o.Step && l.sensorPath == o.sensorPath && l.switchPath == o.switchPath
}

// Set asks for a limit. It refuses 0 and anything under the range, which many BMCs take for no limit at all.
func (l *Limit) Set(ctx context.Context, watts power.Watts) (Fate, error) {
	if watts < max(l.Range.Min, 1) {
		return Void, fmt.Errorf("%v is under the lowest limit of %s", watts, l.Path)
	}
	return l.write(ctx, Value{new(float64(watts)), l.activeMode})
}

// Restore puts back a value that was once read, which may be no limit.
func (l *Limit) Restore(ctx context.Context, v Value) (Fate, error) { return l.write(ctx, v) }

// None returns a value that limits nothing.
func (l *Limit) None() Value {
	if l.Kind != Power && l.Covers != WholeNode {
		return Value{new(float64(l.Range.Max)), l.activeMode}
	} else if l.activeMode != "" {
		return Value{Mode: "Disabled"}
	}
	return Value{}
}

// The conditions that a write is tried under, in turn. Some BMCs need an ETag, some reject their own weak ones, and some change them with each reading.
const (
	ifUnchanged = iota
	ifAny
	always
	conditions
)

func (l *Limit) write(ctx context.Context, v Value) (fate Fate, err error) {
	for range conditions {
		ifMatch := [conditions]string{ifUnchanged: l.etag, ifAny: "*"}[l.condition]
		fate, err = l.client.patch(ctx, l.Path, l.body(v), ifMatch)
		if status := statusOf(err); status != http.StatusPreconditionFailed && status != http.StatusPreconditionRequired {
			break
		}
		if l.condition = (l.condition + 1) % conditions; l.condition == ifUnchanged {
			break
		}
	}
	if status := statusOf(err); status == http.StatusPreconditionFailed || status == http.StatusPreconditionRequired {
		if _, err = l.Read(ctx); err == nil { // It takes only a true ETag, and that was stale.
			fate, err = l.client.patch(ctx, l.Path, l.body(v), l.etag)
		}
	}
	if err != nil {
		err = fmt.Errorf("setting %s: %w", l.Path, err)
	}
	return fate, err
}

func (l *Limit) body(v Value) any {
	type object = map[string]any
	if l.Kind == Power {
		return object{"PowerControl": []object{{"PowerLimit": object{"LimitInWatts": v.SetPoint}}}}
	}
	fields := object{}
	if v.Mode != "Disabled" { // A Cray refuses a set point beside that mode.
		fields["SetPoint"] = v.SetPoint
	}
	if v.Mode != "" {
		fields["ControlMode"] = v.Mode
	}
	if l.Kind == Control {
		return fields
	}
	return object{"PowerLimitWatts": fields}
}

// Is reports whether two values limit the same.
func (v Value) Is(o Value) bool { return v.inForce() == o.inForce() }

func (v Value) inForce() power.Watts {
	if v.SetPoint == nil || v.Mode == "Disabled" {
		return 0
	}
	return number{*v.SetPoint, true}.watts()
}

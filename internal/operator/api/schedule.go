package api

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

// CapRamp is the name under which a cap that is on its way to another value is listed with the limits.
const CapRamp = "cap"

// AddLimit holds the whole machine, or one circuit, under a named limit for some time.
type AddLimit struct {
	Change
	Name    string `json:"name" minLength:"1" maxLength:"63"`
	Circuit string `json:"circuit,omitempty" minLength:"1" maxLength:"63" doc:"The whole machine by default"`
	LimitTerms
}

// Check returns what is wrong with the request, whatever the time is now.
func (r *AddLimit) Check() error {
	if r.LimitW == 0 && !r.IsShare() {
		return errors.New("a limit needs its power, above zero, or how much less it should be")
	}
	return r.check()
}

// ChangeLimit changes a named limit, with no gap. What it leaves out stays as it is.
type ChangeLimit struct {
	Change
	Name    string `json:"name" minLength:"1" maxLength:"63"`
	Forever bool   `json:"forever,omitempty" doc:"In place of until: it has no end"`
	LimitTerms
}

// Check returns what is wrong with the request, whatever the time is now.
func (r *ChangeLimit) Check() error {
	switch {
	case !r.Forever && r.LimitTerms == LimitTerms{}:
		return errors.New("say what to change: the limit's power, its times or its ramp")
	case r.Forever && (r.ForS != 0 || !r.Until.IsZero()):
		return errors.New("give a limit either an end or none, not both")
	}
	return r.check()
}

// What a limit may be a share of.
const (
	OfCap  = "cap" // on a circuit, its own limit
	OfDraw = "draw"
)

// LimitTerms say how low a named limit is, and when.
type LimitTerms struct {
	LimitW  int64   `json:"limit_w,omitempty" minimum:"1"`
	LessPct float64 `json:"less_pct,omitempty" exclusiveMinimum:"0" exclusiveMaximum:"100" doc:"In place of limit_w: so many percent less than what of names, at the time of the request"`
	LessW   int64   `json:"less_w,omitempty" minimum:"1" doc:"The same in watts"`
	Of      string  `json:"of,omitempty" enum:"cap,draw" doc:"The cap by default, or a circuit's own limit. The machine's draw includes the other loads"`
	OfW     int64   `json:"of_w,omitempty" minimum:"1" doc:"In place of of: a figure, such as a contract's baseline"`

	From  time.Time `json:"from,omitzero" required:"false" doc:"When it must be in force; now by default"`
	Until time.Time `json:"until,omitzero" required:"false" doc:"When it ends; never by default"`
	ForS  int64     `json:"for_s,omitempty" minimum:"1" maximum:"1000000000" doc:"In place of until: seconds after from"`
	Daily string    `json:"daily,omitempty" minLength:"1" maxLength:"40" example:"22:00-06:00" doc:"It is in effect only in these hours of each day, in zone"`
	Days  string    `json:"days,omitempty" minLength:"1" maxLength:"80" example:"mon-fri" doc:"It is in effect only on these days, or in the daily hours that begin on them"`
	Zone  string    `json:"zone,omitempty" maxLength:"64" example:"Europe/Berlin" doc:"Needed with daily or days. Its times are given back in this zone, or in UTC"`

	RampWPerMin int64 `json:"ramp_w_per_min,omitempty" minimum:"1" doc:"Approach it at this rate, so as to reach it by its start, and leave it as gently. Not on a circuit"`
}

// Terms lets a server treat both requests that have some alike.
func (r *LimitTerms) Terms() *LimitTerms { return r }

// IsShare reports whether the limit is given as less than something.
func (r *LimitTerms) IsShare() bool { return r.LessPct != 0 || r.LessW != 0 }

func (r *LimitTerms) check() error { return cmp.Or(r.checkShare(), r.checkTimes(), r.checkHours()) }

func (r *LimitTerms) checkShare() error {
	switch {
	case r.LimitW != 0 && r.IsShare(), r.LessPct != 0 && r.LessW != 0:
		return errors.New("give a limit either its power or how much less it should be, not both")
	case r.Of != "" && r.OfW != 0:
		return errors.New("name only one thing that the limit should be less than")
	case (r.Of != "" || r.OfW != 0) && !r.IsShare():
		return errors.New("say how much less the limit should be, and not only of what")
	}
	return nil
}

func (r *LimitTerms) checkTimes() error {
	for _, t := range []time.Time{r.From, r.Until} {
		if err := checkTime(t); err != nil {
			return err
		}
		if !t.IsZero() && (t.Unix() < calendar.First || t.Unix() >= calendar.Last) {
			return fmt.Errorf("a limit's times must be in the years 2024 to 2099, not %s", calendar.Format(t))
		}
	}
	_, err := calendar.Location(r.Zone)
	switch {
	case r.ForS != 0 && !r.Until.IsZero():
		return errors.New("give a limit either its end or its length, not both")
	case !r.Until.IsZero() && !r.Until.After(r.From):
		return fmt.Errorf("the limit would end, at %s, no later than it starts, at %s", calendar.Format(r.Until), calendar.Format(r.From))
	}
	return err
}

func (r *LimitTerms) checkHours() error {
	hours, err := r.Hours()
	if hours != nil && r.Zone == "" {
		return errors.New("daily hours need a zone, such as Europe/Berlin or UTC, and so do days")
	}
	return err
}

// Hours returns Daily and Days, or nil if neither is given.
func (r *LimitTerms) Hours() (_ *calendar.Hours, err error) {
	var hours calendar.Hours
	if r.Daily != "" {
		hours, err = calendar.ParseHours(r.Daily)
	}
	if r.Days != "" && err == nil {
		hours.Days, err = calendar.ParseDays(r.Days)
	}
	if err != nil || hours == (calendar.Hours{}) {
		return nil, err
	}
	return &hours, nil
}

// RemoveLimit ends a named limit. One with a ramp is left at that rate, unless it is removed again.
type RemoveLimit struct {
	Change
	Name string `json:"name" minLength:"1" maxLength:"63"`
}

// ConfirmLimits says that the limits, the loads and the ramp are as they should be after a recovery.
type ConfirmLimits struct {
	Change
}

// SetLoad gives a meter's reading of another load on the feed. What it leaves out stays as it is.
type SetLoad struct {
	Change
	Name      string `json:"name" minLength:"1" maxLength:"63"`
	LoadW     int64  `json:"load_w" minimum:"0"`
	TTLS      *int64 `json:"ttl_s,omitempty" minimum:"0" doc:"Seconds after a reading by which the fallback is in force; 0 for never. Give 12 more than the longest time between readings"`
	FallbackW *int64 `json:"fallback_w,omitempty" minimum:"0" doc:"What the load counts for after that, unless its last reading is more"`

	Meter *Metered      `json:"meter,omitempty" doc:"From a reader such as wattlease meter, whose load_w includes a margin. A cap must then leave room for the fallback"`
	Table *CircuitTable `json:"table,omitempty" doc:"Makes it a load on circuits. It then needs a TTL, and load_w is 0"`

	Catches []Catch `json:"catches,omitempty" maxItems:"1000" doc:"News of the load's meters that have read under their nodes"`
}

// RemoveLoad forgets a load.
type RemoveLoad struct {
	Change
	Name string `json:"name" minLength:"1" maxLength:"63"`
}

// SetRamp bounds how fast the machine's draw may rise.
type SetRamp struct {
	Change
	RampWPerMin int64 `json:"ramp_w_per_min" minimum:"0" doc:"0 for no bound"`
	BandW       int64 `json:"band_w,omitempty" minimum:"0" doc:"In any period the draw may rise by this much, plus the rate's worth"`
}

// Schedule is what may hold the machine under less than the cap.
type Schedule struct {
	Limits      []NamedLimit `json:"limits" doc:"In effect or still to come, by start"`
	Loads       []Load       `json:"loads"`
	RampWPerMin int64        `json:"ramp_w_per_min,omitempty" doc:"How fast the machine's draw may rise"`
	BandW       int64        `json:"band_w,omitempty" doc:"By how much it may rise beyond that, in any period"`
	Ramping     bool         `json:"ramping,omitempty" doc:"The ramp holds nodes back now"`

	HighestQuarter *Quarter `json:"highest_quarter,omitempty" doc:"The quarter hour with the highest mean at the feed's meter in the last 30 days"`
}

// Limits is the cap and all that lowers it.
type Limits struct {
	Cap
	Schedule
	OwnOnly bool `json:"own_only,omitempty" doc:"The token sees only the limits that it added; there may be others"`
}

// The states of a named limit.
const (
	LimitComing      = "coming"
	LimitApproaching = "approaching" // it is under the cap ahead of its start, by its ramp or for its last few seconds
	LimitInEffect    = "in_effect"
	LimitLeaving     = "leaving" // it has ended, and is still under the cap
)

// NamedLimit describes a limit on the whole machine or on a circuit.
type NamedLimit struct {
	Name   string `json:"name"`
	LimitW int64  `json:"limit_w"`
	State  string `json:"state" enum:"coming,approaching,in_effect,leaving"`
	NowW   int64  `json:"now_w,omitempty" doc:"What it allows now, unless it is coming"`
	Binds  bool   `json:"binds" doc:"It is under the cap, or its circuit's own limit, and all others"`

	Circuit string `json:"circuit,omitempty" doc:"Absent for the whole machine"`
	Share   string `json:"share,omitempty" example:"20% under the cap of 24MW" doc:"How limit_w was asked for"`

	From  time.Time `json:"from,omitzero" required:"false" doc:"The start of its present or next period"`
	Until time.Time `json:"until,omitzero" required:"false" doc:"The end of that, if it has one"`
	Daily string    `json:"daily,omitempty"`
	Days  string    `json:"days,omitempty"`
	Zone  string    `json:"zone"`
	When  string    `json:"when" doc:"Its times in words, with their zone"`

	RampWPerMin int64  `json:"ramp_w_per_min,omitempty"`
	Actor       string `json:"actor"`
	Reason      string `json:"reason,omitempty"`
}

// DescribeLimit gives a named limit's power, with its Share and its Circuit if it has them.
func DescribeLimit(watts int64, share, circuit string) string {
	words := power.Watts(watts).String()
	if circuit != "" {
		words += " on circuit " + circuit
	}
	if share != "" {
		words += ", " + share
	}
	return words
}

// Load describes something else on the feed.
type Load struct {
	Name      string    `json:"name"`
	LoadW     int64     `json:"load_w" doc:"What is taken off the cap for it now"`
	ReadingW  int64     `json:"reading_w"`
	Read      time.Time `json:"read" doc:"When that reading came"`
	TTLS      int64     `json:"ttl_s,omitempty"`
	FallbackW int64     `json:"fallback_w,omitempty"`
	Silent    bool      `json:"silent" doc:"The reading has run out, or will in a few seconds"`

	Impossible bool `json:"impossible,omitempty" doc:"The reading is over twice the feed. Nodes are cut for it, but it counts as unmeasured"`

	BehindMeter bool `json:"behind_meter,omitempty" doc:"It is a hall's, and the site's meter stands for it"`

	Meter    Metered `json:"meter,omitzero" required:"false" doc:"Set if a reader sends the load, whose reading_w then includes a margin"`
	Circuits int     `json:"circuits,omitempty" doc:"How many it has in its table, if it is a load on circuits"`
}

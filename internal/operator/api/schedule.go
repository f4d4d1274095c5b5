package api

import (
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/calendar"
)

// CapRamp is the name under which a cap that is on its way to another value is listed with the limits.
const CapRamp = "cap"

// AddLimit holds the whole machine under a named limit for some time.
type AddLimit struct {
	Change
	Name   string `json:"name" minLength:"1" maxLength:"63"`
	LimitW int64  `json:"limit_w"`

	From  time.Time `json:"from,omitzero" required:"false" doc:"When it must be in force; now by default"`
	Until time.Time `json:"until,omitzero" required:"false" doc:"When it ends; never by default"`
	ForS  int64     `json:"for_s,omitempty" minimum:"1" maximum:"1000000000" doc:"In place of until: seconds after from"`
	Daily string    `json:"daily,omitempty" minLength:"1" maxLength:"40" example:"22:00-06:00" doc:"It is in effect only in these hours of each day, in zone"`
	Zone  string    `json:"zone,omitempty" maxLength:"64" example:"Europe/Berlin" doc:"Needed with daily. Its times are given back in this zone, or in UTC"`

	RampWPerMin int64 `json:"ramp_w_per_min,omitempty" minimum:"1" doc:"Approach it at this rate, so as to reach it by its start, and leave it as gently"`
}

// Check returns what is wrong with the request's times, whatever the time is now.
func (r *AddLimit) Check() error {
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
	case err != nil:
		return err
	case r.ForS != 0 && !r.Until.IsZero():
		return errors.New("give a limit either its end or its length, not both")
	case !r.Until.IsZero() && !r.Until.After(r.From):
		return fmt.Errorf("the limit would end, at %s, no later than it starts, at %s", calendar.Format(r.Until), calendar.Format(r.From))
	case r.Daily == "":
		return nil
	case r.Zone == "":
		return errors.New("daily hours need a zone, such as Europe/Berlin or UTC")
	}
	_, err = calendar.ParseHours(r.Daily)
	return err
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
}

// Schedule is what may hold the machine under less than the cap.
type Schedule struct {
	Limits      []NamedLimit `json:"limits" doc:"In effect or still to come, by start"`
	Loads       []Load       `json:"loads"`
	RampWPerMin int64        `json:"ramp_w_per_min,omitempty" doc:"How fast the machine's draw may rise"`
	Ramping     bool         `json:"ramping,omitempty" doc:"That holds nodes back now"`
}

// Limits is the cap and all that lowers it.
type Limits struct {
	Cap
	Schedule
}

// The states of a named limit.
const (
	LimitComing      = "coming"
	LimitApproaching = "approaching" // it is under the cap ahead of its start, by its ramp or for its last few seconds
	LimitInEffect    = "in_effect"
	LimitLeaving     = "leaving" // it has ended, and is still under the cap
)

// NamedLimit describes a limit on the whole machine.
type NamedLimit struct {
	Name   string `json:"name"`
	LimitW int64  `json:"limit_w"`
	State  string `json:"state" enum:"coming,approaching,in_effect,leaving"`
	NowW   int64  `json:"now_w,omitempty" doc:"What it allows now, unless it is coming"`
	Binds  bool   `json:"binds" doc:"It is under the cap and all others"`

	From  time.Time `json:"from,omitzero" required:"false" doc:"The start of its present or next period"`
	Until time.Time `json:"until,omitzero" required:"false" doc:"The end of that, if it has one"`
	Daily string    `json:"daily,omitempty"`
	Zone  string    `json:"zone"`
	When  string    `json:"when" doc:"Its times in words, with their zone"`

	RampWPerMin int64  `json:"ramp_w_per_min,omitempty"`
	Actor       string `json:"actor"`
	Reason      string `json:"reason,omitempty"`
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
}

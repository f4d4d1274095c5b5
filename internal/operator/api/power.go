package api

import "time"

// MaxSteps is how many steps one answer about the draw's past has: a month of minutes fits.
const MaxSteps = 50_000

// PowerQuery picks some of the draw's past.
type PowerQuery struct {
	Since time.Time `query:"since" doc:"By default an hour before until. It is rounded down to a minute. Steps are counted from midnight, so the first may be short"`
	Until time.Time `query:"until" doc:"By default now. It is rounded up to a minute"`
	StepS int64     `query:"step_s" minimum:"0" maximum:"35424000" doc:"Whole minutes. By default the shortest round step that gives about 100 rows or fewer"`
	Zone  string    `query:"zone" maxLength:"64" example:"Europe/Berlin" doc:"Whose midnights the steps follow; UTC by default"`
}

// PowerReport is what the machine drew in some time.
type PowerReport struct {
	StepS  int64       `json:"step_s"`
	Oldest time.Time   `json:"oldest,omitzero" required:"false" doc:"When the record begins. Earlier steps are left out"`
	Steps  []PowerStep `json:"steps"`
	Total  *PowerStep  `json:"total" doc:"Of all the steps; null if there is none"`

	HighestQuarter *Quarter `json:"highest_quarter,omitempty" doc:"The quarter hour with the highest mean at the feed's meter, of those that touch the steps"`
}

// Drawn is what the sensors showed in some time, by the leader's two samples a second.
type Drawn struct {
	MeanW       *int64  `json:"mean_w" doc:"While it was measured, with a silent node at its setting; null if nothing was"`
	PeakW       *int64  `json:"peak_w" doc:"The highest mean of one second"`
	EnergyJ     *int64  `json:"energy_j" doc:"As measured, which leaves out unmeasured_s"`
	UnmeasuredS float64 `json:"unmeasured_s" doc:"Time with no leader, and that of silent nodes by their share of the watts"`
}

// PowerStep is one row of a PowerReport.
type PowerStep struct {
	Period
	Drawn
	LowestCeilingW  *int64 `json:"lowest_ceiling_w" doc:"The lowest of the cap and the limits, less other loads; null if unknown, as in time that a restore lost"`
	HighestCeilingW *int64 `json:"highest_ceiling_w"`

	Meter *AtMeter `json:"meter,omitempty" doc:"If a meter includes the nodes. After two days it is kept only by the quarter hour"`
}

// LimitQuery picks periods of named limits.
type LimitQuery struct {
	Name  string `query:"name" maxLength:"63" doc:"All limits by default"`
	Limit int    `query:"limit" minimum:"1" maximum:"10000" default:"50"`
}

// LimitReport says how the draw stood to named limits.
type LimitReport struct {
	Periods []LimitPeriod `json:"periods" doc:"The newest first. A limit has one for each day of its hours, and for each change of its watts"`
	More    bool          `json:"more,omitempty" doc:"There are earlier ones"`
	OwnOnly bool          `json:"own_only,omitempty" doc:"The token sees only the limits that it added; there may be others"`

	TolerancePct float64 `json:"tolerance_pct" doc:"The error of the present sensors. While the settings fit a limit, over_s leaves out readings that pass it by no more"`
}

// LimitEnded is the state of a period that is over.
const LimitEnded = "ended"

// LimitPeriod is a time in which a limit was in effect, or the next such time. Its draws are those of its circuit, or else of the machine and the other loads.
type LimitPeriod struct {
	Name    string `json:"name"`
	Circuit string `json:"circuit,omitempty"`
	LimitW  int64  `json:"limit_w"`
	Share   string `json:"share,omitempty" doc:"How limit_w was asked for"`
	Actor   string `json:"actor"`
	Reason  string `json:"reason,omitempty"`

	State string    `json:"state" enum:"coming,in_effect,ended"`
	From  time.Time `json:"from"`
	Until time.Time `json:"until,omitzero" required:"false"`
	When  string    `json:"when" doc:"Those times in words, with their zone"`

	Drawn
	BeforeW       *int64    `json:"before_w" doc:"The mean over 30 to 60 s before the limit or its ramp began to bear; null if that is not known"`
	Met           time.Time `json:"met,omitzero" required:"false" doc:"When the draw was first seen within the limit"`
	PeakSinceMetW *int64    `json:"peak_since_met_w" doc:"Null if it was never met"`
	OverS         float64   `json:"over_s" doc:"Time in which the draw was above the limit. Readings that pass it only by the sensors' error do not count"`

	Meter          *AtMeter `json:"meter,omitempty" doc:"What the feed's meter read in the whole minutes of a limit on the machine"`
	HighestQuarter *Quarter `json:"highest_quarter,omitempty" doc:"Of the quarter hours within it"`
}

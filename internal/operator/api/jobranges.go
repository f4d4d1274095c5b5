package api

import (
	"errors"
	"time"

	"wattlease/internal/base/power"
)

// JobRange is what a job asks for each of its nodes.
type JobRange struct {
	MinW     int64 `json:"min_w,omitempty" minimum:"0" maximum:"1000000000" doc:"For each node. It is served before any priority, as far as the job wants it, and gives way to any limit"`
	MaxW     int64 `json:"max_w,omitempty" minimum:"0" maximum:"1000000000" doc:"For each node"`
	Lockstep bool  `json:"lockstep,omitempty" doc:"Its nodes wait for each other, so none gets more than it can use at the slowest one's pace"`
}

// RangeOf describes a range.
func RangeOf(r power.JobRange) JobRange { return JobRange{int64(r.Min), int64(r.Max), r.Lockstep} }

// Range undoes RangeOf.
func (r JobRange) Range() power.JobRange {
	return power.JobRange{Min: power.Watts(r.MinW), Max: power.Watts(r.MaxW), Lockstep: r.Lockstep}
}

// SetJobRange gives a running job a range, which lasts until the job ends. What it leaves out stays as it is.
type SetJobRange struct {
	Change
	ID   string `json:"id" minLength:"1" maxLength:"128"`
	MinW *int64 `json:"min_w,omitempty" minimum:"0" maximum:"1000000000" doc:"For each node; 0 for none. It is refused unless all jobs' minimums fit"`
	MaxW *int64 `json:"max_w,omitempty" minimum:"0" maximum:"1000000000" doc:"For each node; 0 for none"`
}

// Check refuses a request that would change nothing.
func (r *SetJobRange) Check() error {
	if r.MinW == nil && r.MaxW == nil {
		return errors.New("give the job a minimum, a maximum or both")
	}
	return nil
}

// CheckJob asks what a job would get if it started now. It changes nothing.
type CheckJob struct {
	Nodes    string `query:"nodes" required:"true"`
	WantW    int64  `query:"want_w" required:"true" minimum:"1" maximum:"1000000000" doc:"What each node would draw if it could"`
	Priority string `query:"priority" enum:"high,normal,low" doc:"normal by default"`
	ForS     int64  `query:"for_s" minimum:"0" maximum:"1000000000" doc:"The limits that start within so many seconds count too"`
}

// JobCheck is the answer to a CheckJob.
type JobCheck struct {
	Fits   bool     `json:"fits" doc:"The job would get 99% of its want, now and under the limits that are coming"`
	Nodes  int      `json:"nodes"`
	WantW  int64    `json:"want_w"`
	Now    Outlook  `json:"now"`
	Coming *Outlook `json:"coming,omitempty" doc:"The worst under the limits that start within for_s, if that is worse than now"`

	PowerShort bool   `json:"power_short" doc:"It would not fit even if its silent and quarantined nodes were left out"`
	Refused    string `json:"refused,omitempty" doc:"Why its nodes that are off cannot be switched on. It then does not fit"`
}

// Outlook is what a job would get at one time, if the other jobs' wants stayed as they are.
type Outlook struct {
	From    time.Time `json:"from,omitzero" required:"false" doc:"Absent for now"`
	GetsW   int64     `json:"gets_w" doc:"The mean of its nodes"`
	Binds   string    `json:"binds,omitempty" doc:"The limits that would hold it or other jobs back, in words"`
	Effects []Effect  `json:"effects" doc:"The jobs that would lose power to it, the largest losses first"`

	Displaces bool `json:"displaces,omitempty" doc:"In a hall: jobs in other halls would lose power, which effects cannot list"`
}

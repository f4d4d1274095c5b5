package api

import (
	"cmp"
	"time"
)

// JobReport says what a job got.
type JobReport struct {
	JobRun
	Earlier []JobRun `json:"earlier,omitempty" doc:"Earlier runs under this id, as when it was suspended or requeued; the newest first"`
}

// JobRun is what a job got between one start and one end. Its seconds are means over its nodes.
type JobRun struct {
	ID       string `json:"id"`
	Name     string `json:"name,omitempty"`
	Priority string `json:"priority" enum:"high,normal,low" doc:"The last that it had"`
	JobOwner
	JobRange
	Nodes   int    `json:"nodes"`
	Members string `json:"members" doc:"Cut short with ... after 400 bytes"`

	Running    bool      `json:"running"`
	Started    time.Time `json:"started"`
	Ended      time.Time `json:"ended,omitzero"`
	EndGuessed bool      `json:"end_guessed,omitempty" doc:"Its end was lost, as in a restore, and ended is when it was last known to run"`
	Corrected  bool      `json:"corrected,omitempty" doc:"This record has replaced an earlier one, since a date was put right or more nodes have answered"`

	EnergyJ   *int64  `json:"energy_j" doc:"What the sensors measured, which leaves out gap_s; null if they measured nothing"`
	MeanDrawW *int64  `json:"mean_draw_w" doc:"Of the whole job, while it was measured"`
	PeakDrawW *int64  `json:"peak_draw_w" doc:"The highest of its draws, taken twice a second"`
	MeasuredS float64 `json:"measured_s" doc:"The time that energy_j covers. While the job runs it is up to 6 s behind"`
	GapS      float64 `json:"gap_s" doc:"The time in which it had its nodes, or may have had them after a guessed end, and nothing was measured"`

	SharedS float64 `json:"shared_s,omitempty" doc:"The part of measured_s in which other jobs shared its nodes, so that it has only its share of their energy and draw"`

	UnwitnessedS float64 `json:"unwitnessed_s" doc:"The part of gap_s that a restore lost, and in which nothing shows that the job ran. It is no node time"`

	ThrottledS  float64 `json:"throttled_s" doc:"The time for which the readings showed it. They can miss short peaks, so 0 proves nothing unless withheld_j is 0"`
	ThrottledBy []Hold  `json:"throttled_by" doc:"The longest first"`
	AtMaximum   []Hold  `json:"at_maximum,omitempty" doc:"How long its maximum, or that of a job on the same nodes, held it. None of that counts as throttled"`
	WithheldJ   *int64  `json:"withheld_j" doc:"The most that it can have drawn more with no limit. The truth is anywhere from 0 to this"`
}

// Hold is how long one thing held a job back.
type Hold struct {
	Code    string  `json:"code" enum:"cap,limit,circuit,ramp,catching_up,no_lease,departing,under_minimum,site,hold_off,job_max"`
	Limit   string  `json:"limit,omitempty" doc:"The named limit, with the codes limit, circuit and site"`
	Circuit string  `json:"circuit,omitempty" doc:"With the code circuit: its name. Empty for all beyond the first eight that throttled the job"`
	Seconds float64 `json:"seconds"`
	Text    string  `json:"text"`
}

// UsageQuery picks the jobs that ended on some days.
type UsageQuery struct {
	By    string    `query:"by" enum:"account,user,partition" doc:"By default account, or user for a researcher"`
	Since time.Time `query:"since" timeFormat:"2006-01-02" doc:"The first day, in UTC; by default the first of this month"`
	Until time.Time `query:"until" timeFormat:"2006-01-02" doc:"The last day, in UTC; by default today"`
}

// UsageReport sums the jobs that ended on some days.
type UsageReport struct {
	By     string     `json:"by"`
	Since  string     `json:"since" format:"date"`
	Until  string     `json:"until" format:"date"`
	Oldest string     `json:"oldest,omitempty" format:"date" doc:"The first day that has any record"`
	Rows   []UsageRow `json:"rows" doc:"The most energy first"`

	Own        bool `json:"own,omitempty" doc:"It is a researcher's, and has neither other users' rows nor the machine's total"`
	Incomplete bool `json:"incomplete,omitempty" doc:"With own: some days had too many users to keep all apart, so jobs may be missing"`

	MachineJ           *int64  `json:"machine_j" doc:"What the whole machine drew in those days; null if that was not recorded from the first"`
	MachineUnmeasuredS float64 `json:"machine_unmeasured_s" doc:"The time that machine_j leaves out"`
	OutsideJobsJ       *int64  `json:"outside_jobs_j" doc:"The machine's energy less that of all rows. It may be negative, since a job counts whole on the day of its end"`

	Lost []Period `json:"lost,omitempty" doc:"Jobs that ended in these periods may be missing, since no root has their records, as after a restore"`
}

// Total adds up the rows.
func (r *UsageReport) Total() (total UsageRow) {
	plus := func(sum, more *int64) *int64 {
		if sum == nil || more == nil {
			return cmp.Or(sum, more)
		}
		return new(*sum + *more)
	}
	for _, row := range r.Rows {
		total.Jobs, total.Runs = total.Jobs+row.Jobs, total.Runs+row.Runs
		total.EnergyJ, total.WithheldJ = plus(total.EnergyJ, row.EnergyJ), plus(total.WithheldJ, row.WithheldJ)
		total.NodeS, total.ThrottledNodeS, total.GapNodeS = total.NodeS+row.NodeS, total.ThrottledNodeS+row.ThrottledNodeS, total.GapNodeS+row.GapNodeS
		total.UnwitnessedNodeS += row.UnwitnessedNodeS
	}
	return total
}

// Period is a span of time.
type Period struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// UsageRow sums one name's jobs.
type UsageRow struct {
	Name   string `json:"name" doc:"Empty for the jobs that gave none"`
	Others bool   `json:"others,omitempty" doc:"It stands for the names that there was no room for"`
	Jobs   int64  `json:"jobs" doc:"A job counts once under each name that it had, on the day on which its first run there ended"`
	Runs   int64  `json:"runs" doc:"A job that was suspended or requeued has several"`

	EnergyJ   *int64 `json:"energy_j" doc:"As measured, which leaves out gap_node_s; null if nothing was"`
	WithheldJ *int64 `json:"withheld_j" doc:"An upper bound. The truth is anywhere from 0 to this"`

	NodeS          float64 `json:"node_s" doc:"Seconds times nodes"`
	ThrottledNodeS float64 `json:"throttled_node_s" doc:"The part of node_s in which the readings showed throttling"`
	GapNodeS       float64 `json:"gap_node_s" doc:"The part of node_s in which nothing was measured, and all unwitnessed time"`

	UnwitnessedNodeS float64 `json:"unwitnessed_node_s" doc:"Time that a restore lost, and in which nothing shows that the jobs ran. It is in gap_node_s, and not in node_s"`
}

// Seconds puts a time into words: 350ms, 12.5s or 2h3m4s.
func Seconds(s float64) string {
	d := time.Duration(s * float64(time.Second)).Round(time.Millisecond)
	switch {
	case d >= time.Minute:
		d = d.Round(time.Second)
	case d >= time.Second:
		d = d.Round(100 * time.Millisecond)
	}
	return d.String()
}

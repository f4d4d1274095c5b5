package api

import "time"

// JobReport says what a job got.
type JobReport struct {
	JobRun
	Earlier []JobRun `json:"earlier,omitempty" doc:"Up to 19 earlier runs, as when it was suspended or requeued; the newest first"`
	Total   *JobRun  `json:"total,omitempty" doc:"The sum of its last 10,000 runs. Absent if it has had only one"`
	Runs    int      `json:"runs,omitempty" doc:"How many total sums"`
	Others  []JobRun `json:"others,omitempty" doc:"Up to 19 runs of older jobs that had this id, and another user or account"`
	Parts   []JobRun `json:"parts,omitempty" doc:"For a whole array or heterogeneous job: the runs of its tasks or components, which the other fields sum"`
}

// JobRun is what a job got between one start and one end. Its seconds are means over its nodes.
type JobRun struct {
	ID       string `json:"id"`
	Name     string `json:"name,omitempty"`
	Priority string `json:"priority" enum:"high,normal,low" doc:"The last that it had"`
	JobOwner
	Nodes   int    `json:"nodes"`
	Members string `json:"members" doc:"Cut short with ... after 400 bytes"`

	Running    bool      `json:"running"`
	Started    time.Time `json:"started"`
	Ended      time.Time `json:"ended,omitzero"`
	EndGuessed bool      `json:"end_guessed,omitempty" doc:"No root saw it end, and ended is when one last knew it to run"`

	EnergyJ   *int64  `json:"energy_j" doc:"What the sensors measured, which leaves out gap_s; null if they measured nothing"`
	MeanDrawW *int64  `json:"mean_draw_w" doc:"Of the whole job, while it was measured"`
	PeakDrawW *int64  `json:"peak_draw_w" doc:"The highest of its draws, taken once a second"`
	MeasuredS float64 `json:"measured_s" doc:"The time that energy_j covers. While the job runs it is up to 6 s behind"`
	GapS      float64 `json:"gap_s" doc:"The time in which it had its nodes and nothing was measured"`

	ThrottledS  float64 `json:"throttled_s"`
	ThrottledBy []Hold  `json:"throttled_by" doc:"The longest first"`
	WithheldJ   *int64  `json:"withheld_j" doc:"A rough estimate of what more it would have drawn with no limit, which no sensor can measure"`

	WouldWithholdJ int64 `json:"would_withhold_j,omitempty" doc:"The part of energy_j that its nodes in shadow would not have got if they had enforced"`

	WithheldRange *EnergyRange `json:"withheld_range,omitempty" doc:"Absent if nothing was measured, or an older agent or root counted some of it"`
}

// EnergyRange is what an estimated energy most likely lies between.
type EnergyRange struct {
	LeastJ int64 `json:"least_j" doc:"If its nodes wanted no more than they had been seen to draw"`
	MostJ  int64 `json:"most_j" doc:"If they wanted their highest settings whenever they may have been throttled"`
}

// Hold is how long one thing throttled a job.
type Hold struct {
	Code    string  `json:"code" enum:"cap,limit,load,circuit,ramp,hold_off,catching_up,no_lease"`
	Limit   string  `json:"limit,omitempty" doc:"With the code limit: its name"`
	Load    string  `json:"load,omitempty" doc:"With the code load: the name of the largest"`
	Circuit string  `json:"circuit,omitempty" doc:"With the code circuit: its name. Empty for all beyond the five that throttled the job most"`
	Seconds float64 `json:"seconds"`
	Text    string  `json:"text"`
}

// MaxEnded is the highest Limit of an EndedQuery.
const MaxEnded = 10_000

// EndedQuery picks jobs that have ended.
type EndedQuery struct {
	Name      string    `query:"name" maxLength:"256" doc:"A part of the job's name, with a to z in either case"`
	User      string    `query:"user" maxLength:"64"`
	Account   string    `query:"account" maxLength:"64"`
	Partition string    `query:"partition" maxLength:"64"`
	Since     time.Time `query:"since" doc:"Only jobs that ended from this time on"`
	Until     time.Time `query:"until" doc:"Only jobs that ended before this time"`
	Limit     int       `query:"limit" default:"50" minimum:"1" maximum:"10000"`
	After     string    `query:"after" maxLength:"600" doc:"The next of an earlier answer"`
}

// EndedJobs lists jobs that have ended.
type EndedJobs struct {
	Jobs   []JobRun     `json:"jobs" doc:"The last to end is first. A job that was suspended or requeued has an item for each run"`
	Next   string       `json:"next,omitempty" doc:"Set if there are more: ask again with it as after"`
	Oldest string       `json:"oldest,omitempty" format:"date" doc:"Set if jobs that were asked for are no longer kept: the first day, in UTC, that is"`
	Lost   []LostPeriod `json:"lost,omitempty" doc:"Periods in this time whose ended jobs the list may lack"`
}

// UsageQuery picks the jobs that ended on some days.
type UsageQuery struct {
	By    string    `query:"by" enum:"account,user,partition" default:"account"`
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
	Idle   UsageRow   `json:"idle" doc:"The nodes that had no job, on those days"`
	Total  UsageRow   `json:"total" doc:"The sum of the rows and idle"`

	Lost []LostPeriod `json:"lost,omitempty" doc:"Periods in these days whose ended jobs the rows may lack"`
}

// LostPeriod is a time of which no root that answers has the records, as after a restore.
type LostPeriod struct {
	From  time.Time `json:"from,omitzero" required:"false" doc:"Absent if all earlier records are lost"`
	Until time.Time `json:"until"`
	Text  string    `json:"text"`
}

// UsageRow sums one name's jobs.
type UsageRow struct {
	Name   string `json:"name" doc:"Empty for the jobs that gave none"`
	Others bool   `json:"others,omitempty" doc:"It stands for the names that there was no room for"`
	Jobs   int64  `json:"jobs" doc:"A job with several runs counts on the day that its first one ends"`

	EnergyJ   *int64 `json:"energy_j" doc:"As measured, which leaves out gap_node_s; null if nothing was"`
	WithheldJ *int64 `json:"withheld_j" doc:"The sum of its jobs' rough estimates"`

	WouldWithholdJ int64 `json:"would_withhold_j,omitempty" doc:"The part of energy_j that nodes in shadow would not have got if they had enforced"`

	NodeS          float64 `json:"node_s" doc:"Seconds times nodes"`
	ThrottledNodeS float64 `json:"throttled_node_s"`
	GapNodeS       float64 `json:"gap_node_s" doc:"The part of node_s in which nothing was measured"`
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

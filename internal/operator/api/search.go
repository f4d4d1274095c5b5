package api

import "time"

// MaxFound is how many runs one answer to a search has.
const MaxFound = 20_000

// RunQuery picks runs of jobs, running or ended. A run must fit all that is given.
type RunQuery struct {
	Since   time.Time `query:"since" doc:"It ran at some time after this"`
	Until   time.Time `query:"until" doc:"It started before this"`
	Name    string    `query:"name" maxLength:"256" doc:"Its name has this text"`
	User    string    `query:"user" maxLength:"256"`
	Account string    `query:"account" maxLength:"256"`
	Nodes   string    `query:"nodes" maxLength:"4096" doc:"It had any of these: a hostlist of nodes or circuits"`
	Limit   int       `query:"limit" minimum:"1" maximum:"20000" default:"100"`
	After   string    `query:"after" maxLength:"400" doc:"The next of the last answer, to go on from there"`
}

// FoundRuns answers a RunQuery.
type FoundRuns struct {
	Runs []JobRun `json:"runs" doc:"The running ones first, and then by their ends, the newest first"`
	Next string   `json:"next,omitempty" doc:"Is given if there are more"`

	Unsure    int       `json:"unsure,omitempty" doc:"So many of the runs may not have had the nodes: their records name only their first ones"`
	KeptSince time.Time `json:"kept_since,omitzero" required:"false" doc:"Is given if the search reaches before this, when only daily totals are left"`
	Lost      []Period  `json:"lost,omitempty" doc:"Jobs that ended in these periods may be missing, since no root has their records"`
}

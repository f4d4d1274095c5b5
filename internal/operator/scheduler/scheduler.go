// Package scheduler has what the connectors of Slurm and of Kubernetes both need to tell the roots of jobs.
package scheduler

import (
	"context"
	"strings"
	"unicode/utf8"

	"wattlease/internal/operator/api"
)

// Roots is the part of the API's client that a scheduler may use.
type Roots interface {
	StartJob(context.Context, api.StartJob) (api.Saved, error)
	EndJob(context.Context, api.EndJob) (api.Saved, error)
	Jobs(context.Context) (api.Jobs, error)
	ReconcileJobs(context.Context, api.ReconcileJobs) (api.Saved, error)
	Accounting(context.Context) (api.Accounting, error)
	DateRuns(context.Context, api.DateRuns) (api.Saved, error)
}

// The most of a text that is sent, in bytes. A longer one would get the notice refused.
const (
	MaxID    = 128
	MaxName  = 256
	MaxOwner = 64
)

// Shorten makes a text valid, and cuts it between characters.
func Shorten(value string, most int) string {
	value = strings.ToValidUTF8(value, string(utf8.RuneError))
	return strings.ToValidUTF8(value[:min(len(value), most)], "")
}

package overview

import (
	"errors"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/seating"
	"wattlease/internal/root/state"
)

// These answers are for a user who may learn nothing of other users' jobs.

// ErrNotRunning says that a user has no running job with some id.
var ErrNotRunning = errors.New("no such job of the user's is running")

func (d *Detail) runningFor(user string) []*state.Job {
	return slices.DeleteFunc(slices.Collect(maps.Keys(d.inJob)), func(j *state.Job) bool { return j.Owner.User != user })
}

// JobsOfUser is Jobs for one user.
func (d *Detail) JobsOfUser(user string) []api.Job { return d.describeJobs(d.runningFor(user)) }

// IDsOfUser returns, in order, those of a user's running jobs that have a name, or are its parts or tasks.
func (d *Detail) IDsOfUser(user, name string) (ids []string) {
	own := d.runningFor(user)
	parts := seating.Called(slices.Values(own), name)
	for _, j := range own {
		if j.Title == name || slices.Contains(parts, j) {
			ids = append(ids, j.Name)
		}
	}
	slices.Sort(ids)
	return ids
}

// WhyOfUser is Why for one of a user's running jobs. It has no advice, since that says what other jobs would lose.
func (d *Detail) WhyOfUser(user, id string) (api.Why, error) {
	asked := seating.Called(slices.Values(d.runningFor(user)), id)
	if len(asked) == 0 {
		return api.Why{}, ErrNotRunning
	}
	var names []string
	for _, j := range asked {
		names = append(names, d.inJob[j].names()...)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	members, _ := d.named(names) // they are members
	why := api.Why{Subject: id, Kind: "job", Members: hostlist.Compress(names), Usage: d.usage(members)}
	discreet := *d
	discreet.onlyOf = user
	why.Limits = discreet.describeLimits(members, asked)
	return why, nil
}

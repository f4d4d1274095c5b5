package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/scenario"
)

// Seeds from firstSeedOfManyRestores up to this one draw no books, so those that have found bugs still play the same.
const firstSeedOfBooks = 980_000_000

// From this seed on, a scheduler may behave as Slurm does.
const firstSeedOfSlurm = 981_000_000

// books is how a billing seed's scheduler accounts for its jobs.
type books struct {
	dates, hasShares bool                     // it dates all runs after each list, and gives each job a share
	shares           map[string][]state.Share // by job
	bareNotices      bool                     // its notices have no shares
	datesOnce        bool                     // it dates only the time since the roots' bookmark
}

// drawBooks may also have a month end during the day. It comes before anything starts.
func (b *billingRun) drawBooks(seed uint64) {
	if seed >= firstSeedOfManyRestores && seed < firstSeedOfBooks || twistsOf(seed).step {
		return
	}
	rng := rand.New(rand.NewPCG(seed, 1))
	if b.dates = rng.IntN(4) > 0; b.dates {
		b.hasShares = twistsOf(seed).guests && rng.IntN(3) > 0
	}
	if rng.IntN(4) > 0 {
		april := time.Date(2027, time.April, 1, 0, 0, 0, 0, time.UTC)
		b.later = april.Sub(firstWallTime) - time.Duration(rng.Int64N(int64(billingDay))).Truncate(time.Millisecond)
	}
	if seed >= firstSeedOfSlurm {
		b.bareNotices, b.datesOnce = rng.IntN(2) == 0, rng.IntN(2) == 0
	}
}

// playAccounting dates every run shortly after each list, as Slurm's accounting does.
func (b *billingRun) playAccounting() {
	if b.hasShares {
		b.shares = map[string][]state.Share{}
		for _, job := range b.jobs {
			b.shares[job.ID] = []state.Share{{GPUs: 1000 * (1 + b.rng.Int64N(7))}}
		}
	}
	date := func() {
		now := b.now.Sub(b.zero)
		dates := &state.Dates{Period: state.Interval{From: b.dateOf(0), Until: b.dateOf(now)}, Shares: map[int][]state.Share{}}
		if b.datesOnce {
			read, _ := strconv.ParseInt(b.log.state.Runs.Bookmark, 10, 64) // there may be none
			dates.Period.From, dates.Bookmark = max(dates.Period.From, read), fmt.Sprint(dates.Period.Until)
		}
		request := state.Request{Kind: state.DateRuns, Notes: state.ListNotes{Dates: dates}}
		for _, job := range b.jobs {
			run := state.DatedRun{Started: b.dateOf(job.Start)}
			if endOf(job) <= now {
				run.Ended = b.dateOf(endOf(job))
			}
			if job.Start <= now && (run.Ended == 0 || run.Ended >= dates.Period.From) {
				dates.Shares[len(dates.Runs)] = b.shares[job.ID]
				request.Jobs, dates.Runs = append(request.Jobs, b.lineOf(job)), append(dates.Runs, run)
			}
		}
		if !b.noLists {
			q := b.ask(request)
			b.after(hookPatience, func() { q.dropped = true })
		}
	}
	if b.dates {
		b.after(time.Second, func() { b.every(listGap, date) })
	}
}

// checkAgainstSchedule holds what each job pays in each month to what it truly owes, if its scheduler has dated everything.
func (b *billingRun) checkAgainstSchedule() {
	if !b.dates {
		return
	}
	month := billing.LastMonthsEnd(b.dateOf(billingDay + billingRest))
	for _, job := range b.jobs {
		for _, p := range []billing.Period{{Until: month}, {From: month, Until: billing.Forever}} {
			var paid billing.Sums
			for _, r := range b.read {
				if r.ID == job.ID && p.From < r.Ended && r.Ended <= p.Until {
					paid.Add(r.Sums, 1)
				}
			}
			ran := billing.Period{From: max(p.From, b.dateOf(job.Start)), Until: min(p.Until, b.dateOf(endOf(job)))}
			owed, sheet := b.owedBy(job, ran), b.scenario.Machine.Sheet(job.Nodes[0])
			allowed := (0.01 + sheet.Bias) * max(owed, 100*sheet.Sample.Seconds()*float64(sheet.Max)*float64(len(job.Nodes)))
			watched := !slices.ContainsFunc(job.Nodes, func(node int) bool { return b.stopped[node-1] })
			if nodes := int64(len(job.Nodes)); b.shares != nil && watched && paid.Gap > paid.Had/50+nodes*(2+b.lostOf(ran)) { // as checkSharing demands without shares
				b.t.Errorf("nothing explains the gap of %s in %v: %+v", job.ID, ran, paid)
			}
			if joules := float64(paid.Joules); joules > owed+allowed || joules+float64(paid.Gap)*float64(sheet.Max)/1000 < owed-allowed {
				b.t.Errorf("%s owes %.0f J for %v, and pays %+v", job.ID, owed, ran, paid)
			}
		}
	}
}

// lostOf returns how many of a period's milliseconds lie between a backup and its last restore.
func (b *billingRun) lostOf(p billing.Period) int64 {
	return billing.Period{From: max(p.From, b.lost.From), Until: min(p.Until, b.lost.Until)}.Length()
}

func (b *billingRun) sharersOf(job scenario.Job) []scenario.Job {
	return slices.DeleteFunc(slices.Clone(b.jobs), func(other scenario.Job) bool { return job.ID != guestOf(other.ID) && other.ID != guestOf(job.ID) })
}

// owedBy returns a job's part of what its nodes drew in a period, by the manual's rules.
func (b *billingRun) owedBy(job scenario.Job, p billing.Period) (owed float64) {
	if p.Length() == 0 {
		return 0
	}
	owed = b.joules(job.Nodes, p.From, p.Until)
	for _, other := range b.sharersOf(job) {
		theirs := 1.0
		if b.shares != nil {
			theirs = float64(b.shares[other.ID][0].GPUs) / float64(b.shares[other.ID][0].GPUs+b.shares[job.ID][0].GPUs)
		} else if job.ID == guestOf(other.ID) {
			theirs = 0
		}
		both := slices.DeleteFunc(slices.Clone(job.Nodes), func(node int) bool { return !slices.Contains(other.Nodes, node) })
		if from, until := max(p.From, b.dateOf(other.Start)), min(p.Until, b.dateOf(endOf(other))); from < until {
			owed -= theirs * b.joules(both, from, until)
		}
	}
	return owed
}

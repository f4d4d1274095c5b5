package slurm

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

// callsAtOnce bounds the load that a search puts on slurmdbd.
const callsAtOnce = 4

// suspensions dates the suspensions of some jobs. sacct gives no such dates, but it does give each job's total up to any second.
// Where two totals show that a job both ran and was suspended between them, the search asks for the second halfway.
// One call answers for all the jobs, and a period in which none was suspended or resumed takes two.
type suspensions struct {
	records []record
	began   int64                         // the earliest of their starts
	totals  map[int64]map[recordKey]int64 // by second: for how long each job had been suspended by then, in suspensions that are over
	seconds []int64                       // those of the totals that lie in the period, in order
	since   map[recordKey]int64           // when each suspension began that is not over
	latest  map[recordKey]int64           // the totals of now
}

// searchSuspensions dates the suspensions between from and until, the earliest first. The records were read before now.
// After an error, the result holds as far as datedUntil says.
func searchSuspensions(ctx context.Context, records []record, from, until, now int64) (*suspensions, error) {
	s := &suspensions{began: now, totals: map[int64]map[recordKey]int64{}, seconds: []int64{from}, since: map[recordKey]int64{}}
	for _, r := range records {
		if r.everSuspended {
			s.records, s.began = append(s.records, r), min(s.began, r.start)
		}
	}
	if err := s.ask(ctx, slices.Compact([]int64{from, until, now})); err != nil {
		return s, err
	}
	s.seconds, s.latest = []int64{from, until}, s.totals[now]
	for _, r := range s.records {
		if r.suspended {
			s.since[r.key] = r.start + r.used + s.latest[r.key]
		}
	}
	for settled := 0; ; {
		var halves []int64
		settled = s.nextMixed(settled)
		for i := settled; i < len(s.seconds)-1 && len(halves) < callsAtOnce; i = s.nextMixed(i + 1) {
			halves = append(halves, (s.seconds[i]+s.seconds[i+1])/2)
		}
		if err := s.ask(ctx, halves); err != nil || len(halves) == 0 {
			return s, err
		}
		s.seconds = append(s.seconds, halves...)
		slices.Sort(s.seconds)
	}
}

// ask fetches the totals of several seconds at once.
func (s *suspensions) ask(ctx context.Context, seconds []int64) error {
	var keys []recordKey
	for _, r := range s.records {
		keys = append(keys, r.key)
	}
	answers := map[int64]map[recordKey]int64{}
	calls, ctx := errgroup.WithContext(ctx)
	for _, second := range seconds {
		if second <= s.began {
			continue
		}
		totals := map[recordKey]int64{}
		answers[second] = totals
		calls.Go(func() error {
			return readSacctOf(ctx, keys, []string{"Suspended"}, append(periodOptions(s.began, second), "--truncate"), func(key recordKey, f []string) {
				totals[key] = int64(parseDuration(f[0]).Seconds())
			})
		})
	}
	err := calls.Wait()
	maps.Copy(s.totals, answers)
	return err
}

// closedBetween returns for how long a job was suspended between two seconds that have been asked for. It leaves out the
// suspension that was open when the records were read, though sacct begins to count that if the job is resumed during the search.
func (s *suspensions) closedBetween(key recordKey, from, until int64) int64 {
	return min(s.totals[until][key], s.latest[key]) - min(s.totals[from][key], s.latest[key])
}

// nextMixed returns the first place from i on after whose second some job both ran and was suspended, or else the last place.
func (s *suspensions) nextMixed(i int) int {
	for ; i < len(s.seconds)-1; i++ {
		from, until := s.seconds[i], s.seconds[i+1]
		for _, r := range s.records {
			if part := s.closedBetween(r.key, from, until); part > 0 && part < until-from {
				return i
			}
		}
	}
	return i
}

// datedUntil returns how far the search has got.
func (s *suspensions) datedUntil() int64 { return s.seconds[s.nextMixed(0)] }

// of returns a record's suspensions before a second that the search has reached, each as its start and its end.
func (s *suspensions) of(r record, until int64) (found [][2]int64) {
	add := func(from, until int64) {
		from = max(from, r.start)
		if last := len(found) - 1; last >= 0 && found[last][1] >= from {
			found[last][1] = until
		} else if from < until {
			found = append(found, [2]int64{from, until})
		}
	}
	for i := 1; r.everSuspended && i < len(s.seconds) && s.seconds[i] <= until; i++ {
		if s.closedBetween(r.key, s.seconds[i-1], s.seconds[i]) > 0 {
			add(s.seconds[i-1], s.seconds[i])
		}
	}
	if r.suspended {
		add(max(s.since[r.key], s.seconds[0]), until)
	}
	return found
}

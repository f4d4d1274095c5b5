package state

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// scheduled is the true past of job 7, which it tells as Slurm does: in whole seconds, and with no notice of a suspension.
type scheduled struct {
	*dated
	runs      [][]float64 // as for account, but a suspension that is open has no end
	accounted float64
}

func (s *scheduled) last() []float64 { return s.runs[len(s.runs)-1] }
func (s *scheduled) waits() bool     { return len(s.runs) == 0 || s.last()[1] != 0 }
func (s *scheduled) paused() bool    { return !s.waits() && len(s.last())%2 == 1 }

func wholeSecond(second float64) float64 { return math.Floor(second) + 0.5 }

// change starts, suspends, resumes or requeues the job.
func (s *scheduled) change(now float64, requeue, noticed bool) {
	switch {
	case s.waits():
		if s.runs = append(s.runs, []float64{now, 0}); noticed {
			s.start(now + 0.125)
		}
	case requeue:
		if s.last()[1] = now; len(s.last())%2 == 1 {
			s.last()[1], s.runs[len(s.runs)-1] = s.last()[len(s.last())-1], s.last()[:len(s.last())-1]
		}
		if noticed {
			s.end(now + 0.125)
		}
	default:
		s.runs[len(s.runs)-1] = append(s.last(), now)
	}
}

func (s *scheduled) tellList(now float64) {
	if s.waits() {
		s.list(now, "", 0, 0, 0)
		return
	}
	run, as := s.last(), "held"
	ran, sign := -math.Floor(run[0]), 1.0
	for _, second := range run[2:] {
		ran, sign = ran+sign*math.Floor(second), -sign
	}
	if !s.paused() {
		ran, as = ran+math.Floor(now), "running"
	}
	if len(run) == 2 {
		ran = 0
	}
	s.list(now, as, wholeSecond(run[0]), ran, 0)
}

func (s *scheduled) tellDates(now float64) {
	from, until := s.accounted-15, wholeSecond(now)
	var told [][]float64
	for _, run := range s.runs {
		dates := []float64{wholeSecond(run[0]), 0}
		if run[1] != 0 {
			dates[1] = wholeSecond(run[1])
		}
		for bounds := slices.Concat(run[2:], []float64{now}); len(bounds) > 1; bounds = bounds[2:] {
			if wholeSecond(bounds[1]) > from {
				dates = append(dates, max(wholeSecond(bounds[0]), from), wholeSecond(bounds[1]))
			}
		}
		told = append(told, dates)
	}
	s.account(from, until, told...)
	s.accounted = until
}

func TestAccountingMakesAnyPastRightWhateverWasLost(t *testing.T) {
	for seed := range uint64(60) {
		random, s := rand.New(rand.NewPCG(seed, 1)), &scheduled{dated: newDated(t), accounted: 0.5}
		s.quick = true
		var ran []bool // in the middle of each second, unless it changes in that second
		for second, calm := 0.0, 5.0; second <= 600; second++ {
			if second >= calm && second < 590 && random.IntN(12) == 0 {
				s.change(second+float64(random.IntN(4))/8, random.IntN(4) == 0, random.IntN(3) > 0)
				calm = second + 4
			}
			if int(second)%30 == 0 && second > 0 {
				if s.tellList(second + 0.5); random.IntN(3) > 0 || second == 600 {
					s.tellDates(second + 0.5)
				}
			}
			ran = append(ran, !s.waits() && !s.paused())
		}
		for i := 2; i < len(ran)-3; i++ {
			steady := ran[i-2] == ran[i] && ran[i] == ran[i+2] && ran[max(i-3, 0)] == ran[i]
			if steady && s.timesBilled(atSecond(float64(i)+0.5)) != map[bool]int{true: 1}[ran[i]] {
				t.Fatalf("seed %d: second %d is billed wrongly\ntrue   %v\nbilled %s", seed, i, s.runs, s.describe())
			}
		}
	}
}

// timesBilled returns how many runs have a date, or -1 if one has it as undated.
func (d *dated) timesBilled(date int64) (count int) {
	for _, run := range d.RunsOf("7") {
		if run.Started <= date && (run.Ended == 0 || date < run.Ended) {
			if count++; run.UndatedFrom <= date && date < run.UndatedUntil {
				return -1
			}
		}
	}
	return count
}

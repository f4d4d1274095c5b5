package bookkeeping_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/state"
)

var (
	firstStory = flag.Uint64("stories.first", 1, "the first seed of TestStories")
	stories    = flag.Uint64("stories.count", 20, "how many it plays")
	strict     = flag.Bool("stories.strict", false, "also fail a story in which a right bill gets a gap; some do (journal/bill-stories.md)")
	shrink     = flag.Bool("stories.shrink", false, "take from a story that fails all that it can do without")
)

// In a story, jobs move, shrink, run again and cross a month's end around restores. Once the scheduler has dated them all, each must pay what it owes, or have a gap for it.
func TestStories(t *testing.T) {
	t.Parallel()
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		s := drawStory(seed)
		s.strict = *strict
		checkStory(t, s)
	}
}

// Each of these once had a wrong bill, of another kind.
func TestStoriesThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{53, 58, 63, 68, 80, 90, 104, 118, 137, 150, 162, 174, 182, 225, 239, 250, 272, 298, 304, 308, 329, 331, 354, 359, 384, 389, 538, 548, 662, 747, 788, 833, 973, 2254, 2320, 2325, 5209, 5269, 5807, 151, 395, 498, 1234, 1821, 3575} {
		checkStory(t, drawStory(seed))
	}
}

// In each of these, dates once turned some of a right record into a gap.
func TestARightBillOutlastsARestore(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{245, 617, 1120, 1240, 1495, 1935, 2737, 3322} {
		s := drawStory(seed)
		s.strict = true
		checkStory(t, s)
	}
}

// These are expected to fail; see docs/known-issues.md.
func TestStoriesThatStillFail(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{90, 298, 1049, 3286} {
		s := drawStory(seed)
		if s.strict = true; len(s.faults(nil)) == 0 {
			t.Errorf("seed %d is right now, so move it to the tests above", seed)
		}
	}
}

func checkStory(t *testing.T, s story) {
	t.Helper()
	faults := s.faults(nil)
	if len(faults) == 0 {
		return
	}
	if !*shrink {
		t.Errorf("seed %d: %s", s.seed, faults[0])
		return
	}
	kind, _, _ := strings.Cut(faults[0], ":")
	for shrunk := true; shrunk; {
		shrunk = false
		for less := range s.simpler {
			if left := less.faults(nil); len(left) > 0 && strings.HasPrefix(left[0], kind) {
				s, faults, shrunk = less, left, true
				break
			}
		}
	}
	if testing.Verbose() {
		s.faults(traceBook())
	}
	t.Errorf("seed %d: %s\n%s%s", s.seed, faults[0], &s, s.describe((&play{story: s}).run()))
}

// faults plays the story, and returns what is wrong with its bills.
func (s *story) faults(trace func(*play, state.Command)) (faults []string) {
	p := &play{story: *s, trace: trace}
	records := p.run()
	for _, id := range s.ids() {
		fail := func(format string, args ...any) { faults = append(faults, fmt.Sprintf(format, args...)) }
		var last int64
		for _, r := range records[id] {
			if r.Lasted > 0 && r.Started < last {
				fail("twice: the records of %s overlap by %d ms", id, last-r.Started)
			}
			if last = max(last, r.Started+r.Lasted); billing.LastMonthsEnd(r.Ended) > r.Started {
				fail("month: a record of %s spans a month's end", id)
			}
		}
		for _, month := range []billing.Period{{Until: s.monthsEnd}, {From: s.monthsEnd, Until: storyEnd}} {
			var paid billing.Sums
			for _, r := range records[id] {
				if s.dateOf(month.From) < r.Ended && r.Ended <= s.dateOf(month.Until) {
					paid.Add(r.Sums, 1)
				}
			}
			owed, had := s.owedBy(id, month)
			allowed := owed/100 + float64(s.unsureOf(id)*mostDraw/1000)
			switch joules := float64(paid.Joules); {
			case joules > owed+allowed:
				fail("over: %s owes %.0f J for %v, and pays %.0f more: %+v", id, owed, month, joules-owed, paid)
			case joules+float64(paid.Gap*mostDraw/1000) < owed-allowed:
				fail("under: %s owes %.0f J for %v, and pays %.0f less: %+v", id, owed, month, owed-joules, paid)
			case paid.Had > had+s.unsureOf(id)+had/100:
				fail("time: %s had %d node-ms in %v, and is billed for %+v", id, had, month, paid)
			}
		}
	}
	for _, id := range s.ids() {
		if lost := p.lostEnergy(id, records[id]); s.strict && lost > 0 {
			faults = append(faults, fmt.Sprintf("worse: %s had a right bill before a restore, and has lost %.0f J", id, lost))
		}
	}
	return faults
}

// lostEnergy returns the joules that a job's records now lack, if it was over before a restore, and the files had its right bill.
func (p *play) lostEnergy(id string, records []billing.Record) float64 {
	sum := func(records []billing.Record) (sum billing.Sums) {
		for _, r := range records {
			sum.Add(r.Sums, 1)
		}
		return sum
	}
	before, now := sum(p.kept[id]), sum(records)
	owed, had := p.owedBy(id, billing.Period{Until: storyEnd})
	wasRight := before.Gap == 0 && before.Had == had && math.Abs(float64(before.Joules)-owed) < owed/200 && p.lastOf(id).until < p.keptAt
	if lost := owed - float64(now.Joules); wasRight && lost > owed/100+float64(p.unsureOf(id)*mostDraw/1000) {
		return lost
	}
	return 0
}

// unsureOf returns the node-milliseconds by which a job's bill may be off.
func (s *story) unsureOf(id string) (millis int64) {
	for _, st := range s.stintsOf(id) {
		if millis += 10 * int64(len(st.nodes)); s.wholeSeconds {
			millis += 2000 * int64(len(st.nodes)) // as the manual allows
		}
	}
	return millis
}

// owedBy returns a job's part of what its nodes drew in a period, and its node-milliseconds.
func (s *story) owedBy(id string, p billing.Period) (owed float64, had int64) {
	edges := map[int64]bool{p.From: true, p.Until: true}
	for _, st := range s.stints {
		edges[min(max(st.from, p.From), p.Until)], edges[min(max(st.until, p.From), p.Until)] = true, true
	}
	times := slices.Sorted(maps.Keys(edges))
	for _, own := range s.stintsOf(id) {
		for i, from := range times[:len(times)-1] {
			for _, node := range own.nodes {
				if own.runsAt(from) {
					owed, had = owed+s.shareOf(own, node, from)*joules(node, s.dateOf(from), s.dateOf(times[i+1])), had+times[i+1]-from
				}
			}
		}
	}
	return owed, had
}

func (s *story) shareOf(own stint, node uint32, at int64) float64 {
	if own.gpus == 0 {
		return 1
	}
	var all int64
	for _, st := range s.stints {
		if st.runsAt(at) && slices.Contains(st.nodes, node) {
			all += st.gpus
		}
	}
	return float64(own.gpus) / float64(all)
}

func (s *story) describe(records map[string][]billing.Record) (text string) {
	for _, id := range s.ids() {
		for _, r := range records[id] {
			text += "\n  " + s.describeRecord(&r)
		}
	}
	return text
}

func (s *story) describeRecord(r *billing.Record) string {
	return fmt.Sprintf("%s on %s from %d to %d (guessed %v): %d J, had %d, gap %d, shared %d, number %d.%d", r.ID, r.AllNodes(),
		r.Started-s.dateOf(0), r.Ended-s.dateOf(0), r.EndGuessed, r.Sums.Joules, r.Sums.Had, r.Sums.Gap, r.Shared, int64(r.First()>>32)-s.dateOf(0)/1000, uint32(r.First()))
}

// traceBook prints each change of the book's runs, other than of their sums, and each record.
func traceBook() func(*play, state.Command) {
	last := map[billing.Key]string{}
	return func(p *play, c state.Command) {
		book, zero := p.state.Book(), p.dateOf(0)
		since := func(t billing.Period) string {
			return strings.ReplaceAll(fmt.Sprintf("%d..%d", max(t.From-zero, 0), min(max(t.Until-zero, 0), 999999)), "999999", "")
		}
		if c.Genesis != nil {
			clear(last)
			fmt.Println(p.now, "START")
		} else if c.Request != nil && p.now < storyDay+2*listsGap {
			fmt.Println(p.now, c.Request.Kind, c.Request.Name, "known since", max(book.KnownSince-zero, 0))
		}
		for _, r := range book.AllRuns() {
			line := fmt.Sprintf("%s %s", r.ID, since(r.Period))
			for _, s := range r.Stays {
				line += fmt.Sprintf(" %v@%s", slices.Collect(s.Nodes.All), since(s.Period))
			}
			for name, set := range map[string]bool{"guessed": r.EndGuessed, "revived": r.Revival != nil, "inDoubt": r.InDoubt(), "copied": r.CopiedAt != 0, "kept": r.Kept != nil, "final": r.Final, "share": r.Share != nil, "over": len(r.Outdated.Over) > 0, "short": len(r.Outdated.Short) > 0, "unknown": r.UnknownBefore != 0} {
				if set {
					line += " ~" + name
				}
			}
			parts := strings.Split(line, " ~")
			slices.Sort(parts[1:])
			line = strings.Join(parts, " ")
			for name, t := range []billing.Period{r.Filed, r.Undated, r.Copy.Period} {
				if t.Length() > 0 {
					line += " " + []string{"filed", "undated", "copy"}[name] + "=" + since(t)
				}
			}
			if line != last[r.Key] {
				last[r.Key] = line
				fmt.Println(p.now, "   ", line)
			}
		}
		for _, r := range book.Saved() {
			fmt.Println(p.now, "      saved", p.describeRecord(&r))
		}
	}
}

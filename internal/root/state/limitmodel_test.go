package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"wattlease/internal/base/power"
)

// This test edits limits at random, and compares the state with a model that knows only the manual's rules and steps through every second.

const (
	modelCap = 10_000
	// A limit is applied so many seconds early and late, on devices that settle at once.
	modelEarly, modelLate = 8, 1
)

// plainLimit is a limit as operators have typed it.
type plainLimit struct {
	watts, perSecond power.Watts
	from, until      int64
	removed          bool
	allows           power.Watts // in the present second
}

// follow lets a limit with a ramp allow at most so much more than it did.
func (l *plainLimit) follow(now int64, rise power.Watts) {
	due := power.Max
	switch ahead := l.from - now - modelEarly; {
	case l.removed || now-modelLate > l.until:
	case ahead <= 0:
		due = l.watts
	case l.perSecond != 0:
		due = l.watts + l.perSecond*power.Watts(ahead)
	}
	if l.perSecond != 0 {
		due = min(due, l.allows+rise)
	}
	l.allows = due
}

type limitModel struct {
	*State
	random *rand.Rand
	limits map[string]*plainLimit
	asked  map[string]map[int64]power.Watts // in each second in which a limit was in effect
	edits  []string
}

// edit makes one request, and follows it unless it is refused.
func (m *limitModel) edit(now int64) {
	some := func(n int64) int64 { return n * m.random.Int64N(2) }
	r := Request{Name: fmt.Sprint("l", m.random.IntN(3)), Watts: 2000 + power.Watts(m.random.IntN(7000)), Ramp: power.Rate(some(3000 * (1 + m.random.Int64N(4))))}
	from := now - 20 + m.random.Int64N(80)
	r.Times = &Times{From: from, Until: from + 1 + m.random.Int64N(80)}
	l := m.limits[r.Name]
	switch r.Kind = []Kind{AddLimit, ChangeLimit, ChangeLimit, RemoveLimit}[m.random.IntN(4)]; r.Kind {
	case ChangeLimit:
		r.Watts, r.Times = power.Watts(some(int64(r.Watts))), &Times{From: some(from), Until: some(r.Times.Until)}
	case RemoveLimit:
		r = Request{Kind: RemoveLimit, Name: r.Name}
	default:
	}
	refusal := applyAt(m.State, now, &r).Refusal
	m.edits = append(m.edits, fmt.Sprint(now, " ", r.Kind, " ", r.Name, " ", r.Watts, " ", r.Ramp, " ", r.Times, " ", refusal))
	switch {
	case refusal != nil:
		return
	case r.Kind == AddLimit:
		l = &plainLimit{allows: power.Max}
		m.limits[r.Name] = l
	case r.Kind == RemoveLimit && l.removed: // the second one skips the rise
		l.perSecond = 0
	}
	if l.removed = r.Kind == RemoveLimit; !l.removed {
		l.watts, l.perSecond = cmp.Or(r.Watts, l.watts), cmp.Or(power.Watts(r.Ramp/60), l.perSecond)
		l.from, l.until = cmp.Or(r.Times.From, l.from), cmp.Or(r.Times.Until, l.until)
	}
	l.follow(now, 0)
}

// step plays one second, and returns the model's ceiling.
func (m *limitModel) step(now int64) power.Watts {
	applyAt(m.State, now, nil)
	for _, l := range m.limits {
		l.follow(now, l.perSecond)
	}
	for m.random.IntN(6) == 0 {
		m.edit(now)
	}
	ceiling := power.Watts(modelCap)
	for name, l := range m.limits {
		if ceiling = min(ceiling, l.allows); !l.removed && l.from <= now && now < l.until {
			m.asked[name][now] = l.watts
		}
	}
	return ceiling
}

func TestRandomEditsOfLimitsAgreeWithAPlainModel(t *testing.T) {
	const first, last = someMidnight, someMidnight + 300
	for seed := range uint64(300) {
		m := limitModel{State: New(), random: rand.New(rand.NewPCG(seed, 0)), limits: map[string]*plainLimit{}}
		m.asked = map[string]map[int64]power.Watts{"l0": {}, "l1": {}, "l2": {}}
		m.Apply(1, Command{Format: Newest, Genesis: &Genesis{IsSite: true, Cap: modelCap}})
		for now := int64(first); now < last; now++ {
			if want := m.step(now); m.Ceiling() != want {
				t.Fatalf("seed %d: at %d the ceiling is %v, want %v, after\n%s", seed, now, m.Ceiling(), want, strings.Join(m.edits, "\n"))
			}
			if m.random.IntN(100) == 0 {
				m.State = must(Restore(m.Snapshot()))
			}
		}
		for name, asked := range m.asked {
			shown := map[int64]power.Watts{}
			for _, spell := range m.Schedule.Spells(name) {
				for now := spell.From; now < spell.Until; now++ {
					shown[now] += spell.Watts
				}
			}
			for now := int64(first - 30); now < last; now++ {
				if shown[now] != asked[now] {
					t.Fatalf("seed %d: the proof of %s has %v at %d, want %v, after\n%s", seed, name, shown[now], now, asked[now], strings.Join(m.edits, "\n"))
				}
			}
		}
	}
}

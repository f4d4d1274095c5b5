package meter

import (
	"math"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
)

const (
	// ReviewEvery is how often a Table must hear the circuits' draws. Its meters are looked at then, and its feeds in every turn.
	ReviewEvery = time.Second

	// unreviewedAfter is for how long a review counts.
	unreviewedAfter = 3 * ReviewEvery

	// easeAfter is for how long a circuit must need clearly less before its load is lowered.
	easeAfter = 30 * time.Second

	// For firstReadings after its meter is first believed, a line falls as soon as its need is near its least. At looseAfter it falls in any case.
	firstReadings, looseAfter = time.Minute, 16 * time.Second

	// betterFor is for how long a reader must be in less doubt than the one that sends a table, to take that over.
	betterFor = 3 * time.Second
)

// Table follows the meters and the feeds of many circuits, and sends them as one load. Each change of a line is an entry's
// bytes and a message to managers, so a line has some room to spare, and is left alone while its meter stays within that.
type Table struct {
	Name     string
	Circuits []*Circuit // by name
	cluster  *Cluster
	turns

	reviewed    clock.Time
	pending     []api.CircuitLoad // each circuit's line as last sent
	catches     []api.Catch       // the news of the last review, until it is sent
	inStep      bool              // the roots have those
	betterSince clock.Time        // 0 unless this reader is in less doubt than the one that sends
}

// Circuit has a meter, or two feeds, or both.
type Circuit struct {
	Name    string
	Meter   *Meter
	Feeds   *Feeds
	Missing bool // the cluster has no such circuit

	cluster  Cluster // as its meter sees it
	line     api.CircuitLoad
	believed bool
	trusted  clock.Time // since when
	waited   bool       // looseAfter has passed since then
}

// NewCircuit takes nil for what the circuit lacks.
func NewCircuit(now clock.Time, name string, terms *Terms, feeds *Feeds) *Circuit {
	c := &Circuit{Name: name, Feeds: feeds, line: api.CircuitLoad{Circuit: name}}
	if feeds != nil {
		c.line.AloneW = int64(feeds.Alone)
	}
	if terms != nil {
		c.Meter = New(now, *terms, &c.cluster)
		c.cluster.kept = 2*terms.Late + 2*c.Meter.StaleAfter()
	}
	return c
}

// NewTable returns a table that may share its cluster with meters.
func NewTable(name string, circuits []*Circuit, cluster *Cluster) *Table {
	byName := slices.SortedFunc(slices.Values(circuits), func(a, b *Circuit) int { return strings.Compare(a.Name, b.Name) })
	return &Table{Name: name, Circuits: byName, cluster: cluster}
}

// Review takes an answer of the roots' that has the circuits' draws, and works out the meters' lines. It comes before the first Next.
func (t *Table) Review(now clock.Time, d api.Draw) {
	t.reviewed, t.catches = now, nil
	t.hearDead(now, d)
	catches := indexCatches(d.Catches)
	for _, c := range t.Circuits {
		i, found := slices.BinarySearch(d.Circuits.Names, c.Name)
		if c.Missing = !found; c.Meter == nil {
			continue
		}
		c.cluster.LoweringMS, c.cluster.SensorMS, c.cluster.MisdatedMS, c.cluster.UnseenW = d.LoweringMS, d.SensorMS, d.MisdatedMS, d.UnseenW
		c.cluster.TakesLosses = d.TakesLosses
		if found {
			c.cluster.hearCircuit(now, d.Circuits, i)
			c.cluster.FeedW = c.cluster.GrossW + int64(c.Meter.OtherMost)
		}
		c.Meter.hearCatches(now, catches, t.Name, c.Name)
		c.review(now)
		t.catches = c.Meter.tellCatch(now, t.catches, c.Name)
	}
}

// hearDead takes another reader's word that it has read a feed as dead. A brief loss may fall between this reader's polls.
func (t *Table) hearDead(now clock.Time, d api.Draw) {
	if !slices.ContainsFunc(d.Loads, func(l api.LoadTerms) bool { return l.Name == t.Name && l.Revision > t.own }) {
		return
	}
	for _, name := range d.Circuits.Dead {
		if i, found := slices.BinarySearchFunc(t.Circuits, name, func(c *Circuit, name string) int { return strings.Compare(c.Name, name) }); found && t.Circuits[i].Feeds != nil {
			t.Circuits[i].Feeds.hearDead(now)
		}
	}
}

func (c *Circuit) review(now clock.Time) {
	m, line := c.Meter, &c.line
	m.lineUp(now)
	other, believed := m.reserve(now, lastsLong+unreviewedAfter)
	fallback := m.withOverhead(float64(m.OtherMost), c.cluster.GrossW)
	line.FallbackW, line.Doubted = int64(fallback), m.Doubt(now) != nil
	line.Losses = m.losses(c.cluster.GrossW, c.cluster.GrossW)
	if !believed {
		c.fallBack()
		return
	}
	need := m.withOverhead(other, c.cluster.GrossW)
	spare := float64(m.OtherRise)/4 + m.wavering()
	before, believed := line.LoadW, c.believed
	if !believed {
		c.believed, c.trusted, c.waited, m.steadier = true, now, false, steadier{}
	}
	atOnce := c.fallsAtOnce(now, other < m.leastReserve()+spare)
	line.LoadW = int64(m.steady(now, need, manner{spare, fallback, func(gain float64, after time.Duration) bool {
		return gain > spare && (after >= easeAfter || atOnce)
	}}))
	c.followOther(!believed || line.LoadW != before)
}

// fallsAtOnce picks the moments at which a new line need not wait for easeAfter. A few readings bound its need only loosely,
// and each fall is a swing of the nodes, in which the next readings bound nothing. So only one fall goes by a loose bound.
func (c *Circuit) fallsAtOnce(now clock.Time, tight bool) bool {
	age, waited := now.Sub(c.trusted), c.waited
	c.waited = age >= looseAfter
	return tight && age < firstReadings || c.waited && !waited
}

// leastReserve returns about what the reserve comes to once readings have bounded the other loads as well as they can.
func (m *Meter) leastReserve() float64 {
	return min(m.likely(newest), m.likely(len(m.bounds))) + (m.Error+m.NodeError)*m.bounds[len(m.bounds)-1].watts + float64(m.OtherRise)
}

// wavering returns by how much noise may move a need. A meter's error may be mostly a fixed one, so this
// goes by the smaller jumps between its readings. The larger ones may come from a swing.
func (m *Meter) wavering() float64 {
	const perSmallJump = 8 // a quarter of the jumps are under an eighth of the noise's whole width
	most := m.Error * m.bounds[len(m.bounds)-1].watts / 2
	if len(m.bounds) < provenFor {
		return most
	}
	jumps := make([]float64, len(m.bounds)-1)
	for i := range jumps {
		jumps[i] = math.Abs(m.bounds[i+1].likely - m.bounds[i].likely)
	}
	slices.Sort(jumps)
	return min(most, perSmallJump*jumps[len(jumps)/4])
}

// followOther sets the figure with no margin, which a limit's proof counts. It goes along with a change of the line.
// By itself it moves only for a change that has lasted, and is beyond the meter's error.
func (c *Circuit) followOther(lineChanged bool) {
	m := c.Meter
	noise, told := m.Error*m.bounds[len(m.bounds)-1].watts, float64(c.line.OtherW)
	lately, usually, recent := m.likely(newest), m.likely(len(m.bounds)), spreadOfMeans(m.bounds[max(len(m.bounds)-provenFor, 0):], 1)
	switch {
	case max(recent.low, 0) > told+noise || max(recent.high, 0) < told-noise, lineChanged && math.Abs(lately-usually) > 2*noise: // a step, which the older readings lack
		c.line.OtherW = int64(lately)
	case lineChanged || min(lately, usually) > told+noise || max(lately, usually) < told-noise:
		c.line.OtherW = int64(usually)
	}
}

func (c *Circuit) fallBack() {
	c.line.LoadW, c.believed = max(c.line.LoadW, c.line.FallbackW), false
	c.line.OtherW = c.line.LoadW
}

// Doubt returns why the circuit's meter was not believed at the last review, or nil.
func (c *Circuit) Doubt(now clock.Time) error {
	if !c.line.Doubted {
		return nil
	}
	return c.Meter.Doubt(now)
}

// Loss returns why one of the circuit's feeds counts as lost, or nil.
func (c *Circuit) Loss(now clock.Time) error {
	if c.Feeds == nil {
		return nil
	}
	return c.Feeds.Loss(now)
}

// Next returns the load that is to be sent now, if any. It must not be called while the last is under way.
func (t *Table) Next(now clock.Time) (_ api.SetLoad, due bool) {
	saved, troubled := t.watch(now, t.cluster, t.Name), 0
	for _, c := range t.Circuits {
		if c.Meter != nil && now.Sub(t.reviewed) > unreviewedAfter { // its line was worked out for less long
			c.fallBack()
		}
		c.line.Lost = c.Feeds != nil && c.Feeds.isLost(now)
		c.line.Dead = c.Feeds != nil && c.Feeds.wasReadDead(now) && t.cluster.TakesLosses
		if c.line.Lost || c.Meter != nil && !c.believed {
			troubled++
		}
	}
	if troubled >= saved.Troubled {
		t.betterSince = 0
	} else if t.betterSince == 0 {
		t.betterSince = now
	}
	if t.StandsBy(now) && t.catches == nil {
		return api.SetLoad{}, false
	}
	table := api.CircuitTable{Lines: []api.CircuitLoad{}}
	if t.inStep && t.seen <= t.own && t.seen != 0 {
		table.After = t.own
	} else {
		t.pending = make([]api.CircuitLoad, len(t.Circuits))
	}
	for i, c := range t.Circuits {
		if c.line != t.pending[i] {
			table.Lines, t.pending[i] = append(table.Lines, c.line), c.line
		}
	}
	if len(table.Lines) == 0 && t.catches == nil && !t.isDue(now, lastsLong) {
		return api.SetLoad{}, false
	}
	request := api.SetLoad{Name: t.Name, TTLS: new(t.cluster.ttlFor(lastsLong)), Table: &table, Catches: t.catches}
	t.sent, t.inStep, t.catches = now, false, nil
	return request, true
}

// Saved takes the revision of the load that Next returned. Without it, the next has the whole table.
func (t *Table) Saved(revision uint64) {
	t.turns.Saved(revision)
	t.inStep = true
}

// StandsBy reports whether another reader has lately set the load, and is in no more doubt than this one.
func (t *Table) StandsBy(now clock.Time) bool {
	return t.isAnothers(now, lastsLong) && (t.betterSince == 0 || now.Sub(t.betterSince) < betterFor)
}

package billing

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// All jobs on a crowded node need the same cells, and the node answers only about twelve questions a second.
// So the leader asks about each cell once, and keeps the answer for the other jobs.

// An answer is kept for at least cellMemory, unless mostCells newer ones have come.
const cellMemory, mostCells = 2 * time.Minute, 100_000

type cellKey struct {
	node uint32
	Period
}

type heardCell struct {
	asked    clock.Time
	said     *wire.Answer // nil until it has come
	circuits []Hold
}

// cells has what crowded nodes have lately been asked.
type cells struct {
	newer, older map[cellKey]heardCell
	turned       clock.Time // when newer was begun
}

// cellOf reports whether a question is one that several jobs may ask.
func cellOf(q *wire.Question) (cellKey, bool) {
	if q.Slack != cell || q.Job != 0 || q.Nodes.Size() != 1 {
		return cellKey{}, false
	}
	return cellKey{q.Nodes[0], Period{q.From, q.Until}}, true
}

func (c *cells) find(key cellKey) (heardCell, bool) {
	if heard, found := c.newer[key]; found {
		return heard, true
	}
	heard, found := c.older[key]
	return heard, found
}

func (c *cells) put(now clock.Time, key cellKey, heard heardCell) {
	if c.newer == nil || len(c.newer) >= mostCells || now.Sub(c.turned) >= cellMemory {
		c.older, c.newer, c.turned = c.newer, map[cellKey]heardCell{}, now
	}
	c.newer[key] = heard
}

// takeKeptCells gives a question the cells that have been answered for other jobs, and reports whether there were any.
func (c *Collector) takeKeptCells(q *question) (taken bool) {
	var paid payment
	pay := func() {
		if paid.Length() > 0 {
			q.take(c.now, &paid)
			paid, taken = payment{}, true
		}
	}
	for _, m := range q.missing {
		for _, p := range q.portions {
			own := Region{p.nodes, p.common(m.Period)}
			if !p.crowded || !own.meets(m) {
				continue
			}
			if p.nodes.Size() > 1 {
				own = own.common(m)
			}
			key, isCell := cellOf(new(q.about(Region{own.Nodes, p.asked(own.Period)}, cell)))
			if heard, _ := c.cells.find(key); isCell && heard.said != nil {
				if paid.Length() > 0 && (paid.Until != own.From || paid.Nodes[0] != key.node) {
					pay()
				}
				paid.add(c.book, heard.said, heard.circuits, own, p.rate)
				c.work += visitWork / 100
			}
		}
		pay()
	}
	return taken
}

// askOnce asks one part of a question, unless another job just has.
func (c *Collector) askOnce(asked wire.Question) {
	if key, isCell := cellOf(&asked); isCell {
		if heard, found := c.cells.find(key); found && (heard.said != nil || c.now.Sub(heard.asked) < leastRepeat) {
			return
		}
		c.cells.put(c.now, key, heardCell{asked: c.now})
	}
	c.work += visitWork * (1 + asked.Nodes.Size()/wire.MaxAsked)
	c.ask(asked)
}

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

// askOnce asks one part of a question, unless another job has. It reports whether it has given the question that job's answer.
func (c *Collector) askOnce(q *question, asked wire.Question) (answered bool) {
	if key, isCell := cellOf(&asked); isCell {
		heard, found := c.cells.find(key)
		if heard.said != nil {
			c.work += visitWork / 30
			return c.offer(c.now, q, heard.said, heard.circuits)
		}
		if found && c.now.Sub(heard.asked) < leastRepeat {
			return false
		}
		c.cells.put(c.now, key, heardCell{asked: c.now})
	}
	c.work += visitWork * (1 + asked.Nodes.Size()/wire.MaxAsked)
	c.ask(asked)
	return false
}

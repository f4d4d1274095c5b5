package state

import (
	"cmp"
	"slices"
	"strings"

	"wattlease/internal/base/power"
)

// Part is the members of one enclave that lie in one circuit. It is a line of the circuit's
// ledger, as the enclave is of the cap's.
type Part struct {
	ID      uint32 // never used twice in an enclave, so an old offer cannot pass for that of a part that was made again
	Circuit *Circuit
	Enclave *Enclave
	Line
	Nodes int // those leaving included
}

// Part returns the enclave's part of a circuit, or nil.
func (e *Enclave) Part(c *Circuit) *Part {
	if i, found := c.findPart(e); found {
		return c.Parts[i]
	}
	return nil
}

// PartByID returns the enclave's part with that ID, or nil.
func (e *Enclave) PartByID(id uint32) *Part {
	if i, found := e.findPart(id); found {
		return e.Parts[i]
	}
	return nil
}

func (c *Circuit) findPart(e *Enclave) (int, bool) {
	return slices.BinarySearchFunc(c.Parts, e.Name, func(p *Part, name string) int { return strings.Compare(p.Enclave.Name, name) })
}

func (e *Enclave) findPart(id uint32) (int, bool) {
	return slices.BinarySearchFunc(e.Parts, id, func(p *Part, id uint32) int { return cmp.Compare(p.ID, id) })
}

// needPart returns the enclave's part of a circuit. If there is none, it makes one that holds nothing.
func (e *Enclave) needPart(c *Circuit) *Part {
	if p := e.Part(c); p != nil {
		return p
	}
	e.LastPart++
	return e.addPart(c, e.LastPart)
}

// addPart takes an ID above those that the enclave has.
func (e *Enclave) addPart(c *Circuit, id uint32) *Part {
	p := &Part{ID: id, Circuit: c, Enclave: e}
	i, _ := c.findPart(e)
	c.Parts, e.Parts = slices.Insert(c.Parts, i, p), append(e.Parts, p)
	return p
}

func (p *Part) set(offer, held power.Watts) {
	p.Circuit.held += held - p.Held
	p.Offer, p.Held = offer, held
}

// end frees what the part held.
func (p *Part) end() {
	c, e := p.Circuit, p.Enclave
	p.set(0, 0)
	inCircuit, _ := c.findPart(e)
	inEnclave, _ := e.findPart(p.ID)
	c.Parts, e.Parts = slices.Delete(c.Parts, inCircuit, inCircuit+1), slices.Delete(e.Parts, inEnclave, inEnclave+1)
}

func (e *Enclave) joinParts(n *Node) {
	for c := range n.Circuit.Outward() {
		e.needPart(c).Nodes++
	}
}

// leaveParts is called once the node has been released. Any sooner, the end of a part would
// free watts that its last node may still be drawing.
func (e *Enclave) leaveParts(n *Node) {
	for c := range n.Circuit.Outward() {
		p := e.Part(c)
		p.Nodes--
		if p.Nodes == 0 {
			p.end()
		}
	}
}

package allocate

import "wattlease/internal/base/power"

// Drift sums the changes of a pool's Curve. Most passes change it by little, and this says so without working it out.
type Drift struct {
	AtLevel  power.Watts // about how far it has risen at the pool's level
	Anywhere power.Watts // no point of it has moved further
}

// Drift returns the sums so far.
func (p *Pool) Drift() Drift { return p.drift }

// noteDrift adds a change to the pool and to all whose curves include its own.
func (p *Pool) noteDrift(d Drift) {
	for ; p != nil; p = p.outer {
		p.drift = Drift{p.drift.AtLevel + d.AtLevel, p.drift.Anywhere + d.Anywhere}
		if p.shared {
			return
		}
	}
}

func (n *need) driftFrom(old *need) Drift {
	furthest := max(n.most, old.most)
	if n.tier == old.tier && n.least == old.least {
		apart := func(x, y int32) int32 { return max(x-y, y-x) }
		furthest = max(apart(n.want, old.want), apart(n.peak, old.peak), apart(n.most, old.most)) + apart(n.span, old.span) + apart(n.kept(n.span), old.kept(old.span))
	}
	return Drift{power.Watts(n.share - old.share), power.Watts(furthest)}
}

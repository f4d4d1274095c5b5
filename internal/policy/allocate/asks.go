package allocate

import "wattlease/internal/base/power"

// A child whose writes are dear does not follow every change of the level. It asks for the watts that its nodes have, and
// for the raises that are worth their writes. The level is still found from the wants, and says to all children what is fair.

// shortBy is the part of the raises that must find no watts, for cuts to be called for.
const shortBy = 0.1

// Ask is one child's case under a limit.
type Ask struct {
	Has    power.Watts // its offer
	Asks   power.Watts // 0 if it takes its share
	Held   power.Watts // what it may have until its cuts have settled
	Target power.Watts // its share at the level, until Ration changes it
	Fixed  power.Watts // what it must have, such as a quarantine's reserve
}

// Ration gives the children that ask what they ask for, as far as the budget allows, and returns the sum that all would take if
// any asks. A cut that one of them has not made leaves less for all the raises alike, and short says that such cuts are needed.
// Only if the budget has no room even for what they have are they cut, each by the same part of what it has above its share.
//
// With even, the raises get only the watts that have settled. Those would otherwise go to one child after another, and a job's parts would rise unequally.
func Ration(all []Ask, budget power.Watts, even bool) (sum power.Watts, short bool) {
	var kept, raises, excess, settling power.Watts
	asked := false
	for _, a := range all {
		kept, raises, excess = kept+a.keeps(), raises+a.takes()-a.keeps(), excess+max(a.keeps()-a.Target, 0)
		settling += max(min(a.Held, a.Has)-a.keeps(), 0)
		asked = asked || a.Asks != 0
	}
	if !asked {
		return 0, false
	}
	ratio := func(part, whole power.Watts) float64 { return min(max(float64(part)/float64(max(whole, 1)), 0), 1) }
	afforded, spared := ratio(budget-kept, raises), 1-ratio(kept-budget, excess)
	if short = raises > 0 && afforded < 1-shortBy; even {
		afforded = ratio(budget-kept-settling, raises)
	}
	for i, a := range all {
		above := max(a.keeps()-a.Target, 0)
		all[i].Target = a.keeps() - above + part(above, spared) + part(a.takes()-a.keeps(), afforded)
		if kept <= budget { // a child that is offered less than it holds must withdraw the raises that are still landing
			all[i].Target = max(all[i].Target, min(a.Held, a.Has))
		}
	}
	return kept + raises, short
}

func (a Ask) takes() power.Watts {
	if a.Asks != 0 {
		return a.Asks
	}
	return a.Target
}

func (a Ask) keeps() power.Watts { return min(a.takes(), max(a.Has, a.Fixed)) }

package allocate

import "wattlease/internal/base/power"

// A child whose writes are dear does not follow every change of the level. It asks for the watts that its nodes have, and
// for the raises that are worth their writes. The level is still found from the wants, and says to all children what is fair.

// shortBy is the part of the raises that must find no watts, for cuts to be called for.
const shortBy = 0.1

// Ask is one child's case under a limit.
type Ask struct {
	Has     power.Watts // its offer
	Asks    power.Watts // 0 if it takes its share
	Held    power.Watts // what it may have until its cuts have settled
	Target  power.Watts // its share at the level, until Ration changes it
	Fixed   power.Watts // what it must have, such as a quarantine's reserve
	MayWait power.Watts // the part of Asks that is for raises that are not yet overdue
}

// Rations is what Ration has found. It is zero if no child asks.
type Rations struct {
	Asked   power.Watts // what all would take
	Short   bool        // a cut that some child has not made is needed
	Pressed bool        // the watts that have settled do not cover the raises that may not wait
}

// Ration gives the children that ask what they ask for, as far as the budget allows.
// Only if the budget has no room even for what they have are they cut, each by the same part of what it has above its share.
//
// Raises get only the watts that have settled. Those would otherwise go to one child after another, and a job's parts would rise unequally.
// The raises that may not wait get them first, all alike, and the others share the rest.
func Ration(all []Ask, budget power.Watts) Rations {
	var kept, raises, due, excess, settling power.Watts
	asked := false
	for _, a := range all {
		kept, raises, due, excess = kept+a.keeps(), raises+a.takes()-a.keeps(), due+a.due(), excess+max(a.keeps()-a.Target, 0)
		settling += max(min(a.Held, a.Has)-a.keeps(), 0)
		asked = asked || a.Asks != 0
	}
	if !asked {
		return Rations{}
	}
	ratio := func(part, whole power.Watts) float64 { return min(max(float64(part)/float64(max(whole, 1)), 0), 1) }
	settled, spared := budget-kept-settling, 1-ratio(kept-budget, excess)
	ofDue, ofRest := ratio(settled, due), ratio(settled-due, raises-due)
	for i, a := range all {
		above := max(a.keeps()-a.Target, 0)
		all[i].Target = a.keeps() - above + part(above, spared) + part(a.due(), ofDue) + part(a.takes()-a.keeps()-a.due(), ofRest)
		if kept <= budget { // a child that is offered less than it holds must withdraw the raises that are still landing
			all[i].Target = max(all[i].Target, min(a.Held, a.Has))
		}
	}
	return Rations{Asked: kept + raises, Short: raises > 0 && ratio(budget-kept, raises) < 1-shortBy, Pressed: due > max(settled, 0)}
}

// due returns the part of its raise that may not wait.
func (a Ask) due() power.Watts { return max(a.takes()-a.MayWait-a.keeps(), 0) }

func (a Ask) takes() power.Watts {
	if a.Asks != 0 {
		return a.Asks
	}
	return a.Target
}

func (a Ask) keeps() power.Watts { return min(a.takes(), max(a.Has, a.Fixed)) }

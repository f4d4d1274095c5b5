package offers

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
)

// quickFirst lets a meter's margin count on the quick enclaves of a machine that has slow ones too. Two rules do that:
//
//   - The slow enclaves together are held some watts under the headroom, so that the quick ones have those or nobody does.
//   - When the loads rise, the quick enclaves are cut for all of that. They get the slow ones' part back once those have obeyed.
//
// Both only cut, so a mistake here can break the meter's promise, but not the cap.
type quickFirst struct {
	slow   ledger.Ledger
	inSlow map[*Enclave]bool
	loaded power.Watts // as in the state when it was last followed
}

// followSlow comes after the cap's headroom has been set, which has cut all offers in proportion.
func (b *Books) followSlow() {
	q, reserve := &b.quickFirst, b.state.Schedule.KeptFromSlow()
	rise := b.state.Schedule.Loaded - q.loaded
	q.loaded = b.state.Schedule.Loaded
	for e := range q.inSlow {
		if b.byName[e.saved.Name] != e { // its account is closed
			delete(q.inSlow, e)
		} else if reserve == 0 {
			e.Whole().account.Leave(&q.slow)
			delete(q.inSlow, e)
		}
	}
	// The last cut, to the load's fallback, leaves nothing to keep, and must be as quick as any.
	if !b.state.Schedule.CountsOnQuick() {
		return
	}
	b.cutQuick(rise)
	if reserve == 0 {
		return
	}
	for _, e := range b.enclaves {
		if e.saved.IsSlow() && !q.inSlow[e] {
			e.Whole().account.Enter(&q.slow)
			q.inSlow[e] = true
		}
	}
	q.slow.SetLimit(max(b.Cap().headroom-reserve, 0))
	q.slow.Fit()
}

// cutQuick takes up to some watts from the quick enclaves' offers, so that those fit beside what the slow ones still hold.
func (b *Books) cutQuick(most power.Watts) {
	machine, held, offered := b.Cap(), ledger.Stuck{}, power.Watts(0)
	for _, e := range b.enclaves {
		if n := e.Whole(); e.saved.IsSlow() {
			held[n.account] = n.Held()
		} else {
			offered += n.Offer()
		}
	}
	machine.ledger.FitAround(held, max(machine.headroom, held.Sum()+offered-most))
}

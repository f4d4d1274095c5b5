package root

import "time"

// turnsPerPace is how many turns a root takes within the pace that its managers have set. More spares less CPU, and fewer delay each commit.
const turnsPerPace = 32

// turnsPerPatience is the same for a leader's patience.
const turnsPerPatience = 6

// Spacing returns how far apart this root's turns should be. A wake-up costs more than most of what it is for, and
// managers that are short of CPU could not follow a quicker root. Where they share its machine, it would take their time.
func (r *Root) Spacing() time.Duration {
	if r.behind() { // what waits behind a long entry has waited enough
		return 0
	}
	return max(r.favour.UsualPace()/turnsPerPace, (r.patience() / turnsPerPatience).Truncate(time.Millisecond))
}

// patience returns how long a leader may keep what is not urgent waiting, so as to do more at once.
func (r *Root) patience() time.Duration {
	if r.leader == nil || r.leader.stakes.pressing {
		return 0
	}
	return r.leader.stakes.patience.Round(time.Millisecond) // shorter waits save nothing
}

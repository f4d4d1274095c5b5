package root

import "time"

// turnsPerPace is how many turns a root takes within the pace that its managers have set. More spares less CPU, and fewer delay each commit.
const turnsPerPace = 32

// Spacing returns how far apart this root's turns should be. A wake-up costs more than most of what it is for, and
// managers that are short of CPU could not follow a quicker root. Where they share its machine, it would take their time.
func (r *Root) Spacing() time.Duration { return r.favour.UsualPace() / turnsPerPace }

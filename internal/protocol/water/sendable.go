package water

// Sendable returns the level as a message can carry it. A manager would refuse
// an offer whose level is negative or no number, and lose its renewal with it.
func (l Level) Sendable() Level {
	if l >= 0 {
		return min(l, Top)
	}
	return 0
}

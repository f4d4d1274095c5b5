package state

// reserveForOverheard reserves a floor under each name that has none. An agent runs there whose word
// cannot be read or believed, so the floor is the most that its device can have.
func (s *State) reserveForOverheard(names []string) {
	for _, name := range names {
		if s.HasFloor(name) {
			continue
		}
		stray := Stray{Node: name, Cause: StrayUnknown, Assumed: true, Overheard: true, FoundIn: s.noteFound(0)}
		if s.registered(name) != nil {
			stray.Cause = StrayRemoved // should it outlast its node
		}
		stray.Floor = s.highestSetting(stray)
		s.addStray(stray)
	}
}

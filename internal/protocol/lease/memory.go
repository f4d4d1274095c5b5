package lease

// Memory is the epoch that an agent or a manager last followed, in this run or an earlier one. A new
// run has no fence, and would otherwise follow a cluster that a recovery has replaced, with its old cap.
type Memory struct {
	Epoch uint64
	Keep  func(epoch uint64) // saves it for the next run, and must not wait; nil for none

	IsCopy func(epoch uint64) bool // whether it has turned out to be that of a rehearsal; nil if none ever does
}

// Replaced reports whether a fence is of a cluster from before the one that was last followed. wall is as in Misdated.
func (m *Memory) Replaced(f Fence, wall uint64) bool {
	return f.Epoch < m.Epoch && !m.GivesWay(Fence{Epoch: m.Epoch}, f, wall)
}

// GivesWay reports whether a fence that was followed may be left for one with a lower epoch. wall is as in Misdated.
func (m *Memory) GivesWay(followed, to Fence, wall uint64) bool {
	return followed.Misdated(to, wall) || to.Epoch < followed.Epoch && m.IsCopy != nil && m.IsCopy(followed.Epoch)
}

// Follow notes a fence that has been taken up.
func (m *Memory) Follow(f Fence) {
	if f.Epoch != m.Epoch && m.Keep != nil {
		m.Keep(f.Epoch)
	}
	m.Epoch = f.Epoch
}

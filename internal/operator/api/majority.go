package api

// FindRoot returns the root with that number, or else a missing one that is not in the list.
func FindRoot(roots []Root, id int) *Root {
	for i := range roots {
		if roots[i].ID == id {
			return &roots[i]
		}
	}
	return &Root{State: RootMissing}
}

// Counts reports whether the root helps to save changes.
func (r Root) Counts() bool {
	return (r.State == RootLeader || r.State == RootFollower) && !r.DiskStalled && !r.NonVoter
}

// MajorityWithout reports whether the roots that count are a majority without one of them.
func MajorityWithout(roots []Root, id int) bool {
	voters, others := 0, 0
	for _, r := range roots {
		if !r.NonVoter {
			voters++
		}
		if r.ID != id && r.Counts() {
			others++
		}
	}
	return others > voters/2
}

// CanSpare reports whether a root may be stopped or rebooted, as the root that answered sees it.
// A root that has rebooted counts only once a majority of the others has admitted it.
func (h Health) CanSpare(id int) bool { return h.Ready && MajorityWithout(h.Roots, id) }

// Package allocate is the sharing policy. It decides who should have which
// watts; the ledger decides who may. A mistake here wastes watts but cannot
// break the cap.
package allocate

// Tiers are filled in turn: high, normal and low jobs up to their wants, then
// every node beyond its want.
const (
	tiers        = 4
	knotsPerTier = 32
)

// Curve gives the watts that a set of nodes takes at evenly spaced water levels.
// Its size does not depend on the number of nodes.
type Curve [tiers * knotsPerTier]int64

// Level is a water level, in watts above the floor, counted through the tiers.
type Level float64

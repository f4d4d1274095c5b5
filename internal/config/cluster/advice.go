package cluster

// AdviceOnRoots says what a better number of roots would gain, or nothing for four and six.
// After a power cut an even number can do without one root, and an odd number waits for all.
func AdviceOnRoots(roots int) string {
	const gain = " would go on by themselves if one stayed dead after a power cut; "
	switch roots {
	case 2:
		return "two roots survive no failure, so add two more"
	case 3:
		return "four roots" + gain + "three need an operator for that"
	case 5:
		return "six roots" + gain + "five need an operator for that"
	case 7:
		return "six roots" + gain + "seven need an operator for that"
	default:
		return ""
	}
}

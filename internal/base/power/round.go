package power

// Round keeps four significant digits, for showing a reading to people.
func (w Watts) Round() Watts {
	if w < 0 {
		return -(-w).Round()
	}
	step := Watts(1)
	for w/step >= 10_000 {
		step *= 10
	}
	return (w + step/2) / step * step
}

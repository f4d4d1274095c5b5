// Package power holds the unit of power and its text forms.
package power

// Watts is power in whole watts.
type Watts int64

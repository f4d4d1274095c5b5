package api

import "wattlease/internal/base/datasheet"

// Watching compares the real draw with a limit, over all the time for which some node under that limit was only watched.
type Watching struct {
	Nodes     int     `json:"nodes" doc:"The machines under the limit that are only watched now"`
	Seconds   float64 `json:"seconds" doc:"For how long there have been readings"`
	OverS     float64 `json:"over_s" doc:"The part of that time in which the draw was above the limit"`
	PeakW     int64   `json:"peak_w"`
	EnergyJ   int64   `json:"energy_j"`
	WithheldJ int64   `json:"withheld_j" doc:"The part of energy_j that the watched nodes would have been denied, by any of their limits"`
}

// Mode decodes only from "simulate", "watch" or "enforce".
type Mode string

// UnmarshalText checks the text, and keeps it as it is.
func (m *Mode) UnmarshalText(text []byte) (err error) {
	if *m = Mode(text); len(text) > 0 {
		_, err = datasheet.ParseMode(string(text))
	}
	return err
}

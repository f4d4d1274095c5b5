package hostlist

import (
	"slices"
	"strings"
)

// Matcher tells whether other hostlists have any of one list's nodes. Several goroutines may use it at once.
type Matcher struct {
	names []string // by length and then by text, so that the names of one range stand together
}

func byLength(a, b string) int {
	if len(a) != len(b) {
		return len(a) - len(b)
	}
	return strings.Compare(a, b)
}

// NewMatcher returns Expand's error.
func NewMatcher(expr string) (Matcher, error) {
	names, err := Expand(expr)
	slices.SortFunc(names, byLength)
	return Matcher{names}, err
}

// Meets takes one step for a range at the end of a name, however long that range is. It reads a malformed list up to its fault.
func (m Matcher) Meets(expr string) (met bool) {
	_, _ = eachPattern(expr, func(parts []part) {
		last := len(parts) - 1
		if last == 0 || parts[last].text != "" {
			visitNames(nil, parts, func(name []byte) { met = met || m.hasBetween(string(name), string(name), len(name)) })
			return
		}
		visitNames(nil, parts[:last], func(stem []byte) {
			met = met || slices.ContainsFunc(parts[last-1].spans, func(s span) bool { return m.hasAny(stem, s) })
		})
	})
	return met
}

// hasAny looks once for each length that the span's numbers have.
func (m Matcher) hasAny(stem []byte, s span) bool {
	var scratch [MaxNameLength]byte
	name := append(scratch[:0], stem...)
	for low, longer := s.low, uint64(10); low <= s.high; longer *= 10 {
		if low >= longer {
			continue
		}
		first := string(appendPadded(name, low, s.width))
		if m.hasBetween(first, string(appendPadded(name, min(s.high, longer-1), s.width)), len(stem)) {
			return true
		}
		low = longer
	}
	return false
}

// hasBetween takes two names of one length, which have only digits after their common stem.
func (m Matcher) hasBetween(first, last string, stem int) bool {
	for i, _ := slices.BinarySearchFunc(m.names, first, byLength); i < len(m.names) && byLength(m.names[i], last) <= 0; i++ {
		if strings.Trim(m.names[i][stem:], "0123456789") == "" {
			return true
		}
	}
	return false
}

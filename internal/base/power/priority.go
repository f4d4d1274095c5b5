package power

import (
	"fmt"
	"strings"
)

// Priority decides which jobs go short when the cap cannot feed them all.
// The zero value is Normal.
type Priority uint8

// The priorities. Their numbers are stored on disk.
const (
	Normal Priority = iota
	High
	Low
)

var priorityNames = [...]string{Normal: "normal", High: "high", Low: "low"}

// ParsePriority reads high, normal or low.
func ParsePriority(s string) (Priority, error) {
	for p, name := range priorityNames {
		if strings.EqualFold(strings.TrimSpace(s), name) {
			return Priority(p), nil
		}
	}
	return Normal, fmt.Errorf("unknown priority %.40q: use high, normal or low", s)
}

func (p Priority) String() string {
	if int(p) >= len(priorityNames) {
		return fmt.Sprintf("priority(%d)", uint8(p))
	}
	return priorityNames[p]
}

// MarshalText writes the priority's name.
func (p Priority) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads what ParsePriority does.
func (p *Priority) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePriority(string(text))
	return err
}

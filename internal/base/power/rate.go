package power

import (
	"fmt"
	"strings"
	"time"
)

// Rate is a change of power, in whole watts a minute.
type Rate int64

// MaxRate is the most that ParseRate takes.
const MaxRate = Rate(Max)

var perUnit = map[string]time.Duration{"s": time.Second, "sec": time.Second, "m": time.Minute, "min": time.Minute, "h": time.Hour}

// ParseRate reads a rate as an operator types it: 1MW/min, 20kW/s or 30MW/h. It rounds down.
func ParseRate(s string) (Rate, error) {
	amount, per, _ := strings.Cut(s, "/")
	unit := perUnit[strings.TrimSpace(per)]
	if unit == 0 {
		return 0, fmt.Errorf("rate %.40q needs a power and a time: write it like 1MW/min or 20kW/s", s)
	}
	watts, err := Parse(amount)
	if err != nil {
		return 0, err
	}
	rate := Rate(int64(watts) * 60 / int64(unit/time.Second))
	if rate < 1 || rate > MaxRate {
		return 0, fmt.Errorf("rate %.40q is not from %v to %v", s, Rate(1), MaxRate)
	}
	return rate, nil
}

func (r Rate) String() string { return Watts(r).String() + "/min" }

// UnmarshalText reads what ParseRate does.
func (r *Rate) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRate(string(text))
	return err
}

// Over returns the change in so many seconds, or Max if that is less.
func (r Rate) Over(seconds int64) Watts {
	if seconds >= r.Seconds(Max) {
		return Max
	}
	return Watts(int64(r) * seconds / 60)
}

// Seconds returns how long a change takes, rounded up.
func (r Rate) Seconds(change Watts) int64 { return (int64(change)*60 + int64(r) - 1) / int64(r) }

// Beyond describes a ramp that has this rate and a band, which may be zero.
func (r Rate) Beyond(band Watts) string {
	if band == 0 {
		return r.String()
	}
	return fmt.Sprintf("%v beyond a band of %v", r, band)
}

package api

import (
	"fmt"
	"time"
)

// LastTime is the latest that the API can write.
var LastTime = time.Date(9999, time.December, 31, 23, 59, 59, 999e6, time.UTC)

// checkTime refuses what Go reads as a time, though RFC 3339 cannot give it back.
func checkTime(t time.Time) error {
	if _, err := t.MarshalText(); err != nil || t.Truncate(time.Millisecond).After(LastTime) {
		return fmt.Errorf("the time %s must have an offset under 24 hours, and be before the year 10000 in UTC", t.Format(time.RFC3339))
	}
	return nil
}

// Check returns what is wrong with the token's expiry.
func (r *CreateToken) Check() error { return checkTime(r.Expires) }

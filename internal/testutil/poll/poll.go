// Package poll lets a test wait for something that announces itself to no one.
package poll

import "time"

// Patience bounds every wait. It is there to end a hang, not to judge speed.
const Patience = time.Minute

const period = 20 * time.Millisecond

// Until asks holds again and again, and reports whether it said yes within Patience.
func Until(holds func() bool) bool {
	for limit := time.Now().Add(Patience); !holds(); time.Sleep(period) {
		if time.Now().After(limit) {
			return false
		}
	}
	return true
}

// Package serialtimers keeps two timers on virtual time from firing at once under the race detector.
// Tests of code that sets timers which are already due import it for that effect.
//
// In Go 1.26 such a timer fires in the goroutine that uses it, but all timers of a synctest bubble share
// one context of the detector, and two at once can crash it. The detector finds races on one processor too.
package serialtimers

package lease

import "wattlease/internal/base/power"

// Trial returns the headroom that tests a device with that span, once it has served a probation. At its floor a node reads
// the same whether it is idle or held back, but only a device that obeys keeps a node at a setting above that.
// Less would be lost in a sensor's error, and more takes a hungrier job.
func Trial(span power.Watts) power.Watts { return span / 8 }

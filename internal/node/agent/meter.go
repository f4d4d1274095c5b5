package agent

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/lease"
)

// meter reads the sensor, and sets each reading beside the settings that it was taken under.
type meter struct {
	device   device.Device
	sheet    *datasheet.Sheet
	shadow   bool // no setting limits the node
	gauge    estimate.Gauge
	settings device.History // as they were seen to land
	// ceilings are the most that the node may have been let draw. They cover a write that landed
	// and was replaced before the agent looked, which would pass for a high gain of the sensor.
	ceilings device.History

	began    clock.Time
	sampled  clock.Time
	measured power.Watts // what the sensor said then
	draw     power.Watts // that, or for a node in shadow what it would have said under the settings
	bound    power.Watts // that draw was read under
	conduct  conduct
}

func newMeter(now clock.Time, dev device.Device, hardware *datasheet.Hardware) meter {
	sheet := &hardware.Sheet
	landed, _ := dev.Read()
	settings := device.HistoryOf(now, sheet.Max) // what came before is unknown, and may not have settled
	settings.Note(now, landed.At(now), 0)
	return meter{
		device: dev, sheet: sheet, shadow: hardware.Shadow, gauge: estimate.NewGauge(sheet),
		settings: settings, ceilings: device.HistoryOf(now, sheet.Max),
		began: now, conduct: conduct{since: clock.Never},
	}
}

// read notes the setting in force, and takes in the sensor's sample if it is new. ceiling is the most that
// the node may draw from now on, which takes in a higher floor that is still settling. short is as in Gauge.Observe.
func (m *meter) read(now clock.Time, setting, ceiling power.Watts, short bool) {
	window := lease.Settling(m.sheet.Window) // the device's clock may run fast
	reach := window + lease.Settling(m.sheet.Settle)
	m.settings.Note(now, setting, reach+2*m.sheet.Sample)
	// An earlier agent may have replaced a higher setting. What the node still draws of that would be learned as its sensor's gain.
	if now.Sub(m.began) < lease.Settling(m.sheet.Settle) {
		ceiling = m.sheet.Max
	}
	m.ceilings.Note(now, ceiling, window+2*m.sheet.Sample)
	r := m.device.Sense()
	if r.At == m.sampled {
		return
	}
	m.sampled, m.measured = r.At, min(max(r.Draw, 0), power.Max)
	m.draw = m.measured
	if m.shadow { // Its manager must not learn more than an enforcing node could show, or it would waste less than it then will.
		m.draw = max(m.measured-m.settings.Lack(m.measured+r.Tied, r.At, m.sheet.Window, m.sheet.Settle), 0)
		r.Throttled = m.sheet.Flag && m.draw < m.measured
	}
	sample := estimate.Sample{At: r.At, Draw: m.draw, Throttled: r.Throttled}
	sample.Bound = m.settings.MeanBound(r.At, m.sheet.Window, m.sheet.Settle)
	sample.Draw = max(m.draw, min(m.draw+r.Tied, sample.Bound)) // the manager must grant what is tied up, too
	_, m.bound = m.settings.Between(r.At.Add(-reach), r.At)
	_, sample.Highest = m.ceilings.Between(r.At.Add(-window), now+1)
	if m.began < r.At.Add(-reach) { // or some of the settings behind the reading are unknown
		m.conduct.judge(r.At, m.sheet.Explains(m.draw, max(m.bound, sample.Highest)), m.sheet.Possible(m.draw))
		m.gauge.Observe(sample, short)
	}
}

// present returns the last reading, unless the node kept to its bound then and a cut has settled since.
// Summed with the readings of the nodes that got those watts, it would show a draw above the cap.
func (m *meter) present(now clock.Time) power.Watts {
	_, bound := m.settings.Between(now.Add(1-lease.Settling(m.sheet.Settle)), now+1)
	if !m.conduct.high && bound < m.bound {
		return min(m.draw, bound)
	}
	return m.draw
}

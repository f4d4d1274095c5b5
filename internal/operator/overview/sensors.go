package overview

import (
	"wattlease/internal/operator/warning"
	"wattlease/internal/root"
)

func (s *Summary) addFailedSensors(readings root.Readings) {
	for i, r := range readings.Nodes {
		if r.SensorFailed {
			s.failedSensors = append(s.failedSensors, readings.Names[i])
		}
	}
}

func (s *Summary) warnOfSensors(w *warning.List) {
	w.About(s.failedSensors, warning.SensorsFailed, "a sensor gives no reading, or an impossible one, so bills have a gap. The log of the guard, or of the BMC's agent, names the sensor")
}

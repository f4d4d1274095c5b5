package hwmon

import (
	"fmt"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/parts"
)

// amdDevice has the figures that AMD's drivers do not give. Their sensors have no stated
// window, so a reading is the mean of ten.
var amdDevice = datasheet.Device{
	Timing: datasheet.Timing{Write: 50 * time.Millisecond, Settle: time.Second, Sample: 100 * time.Millisecond, Window: time.Second},
	Sensor: datasheet.Sensor{Error: 0.05, Bias: 0.01},
}

// amdPackages numbers the sockets in order, since the driver does not say which is which.
func amdPackages(entries []entry) (found []parts.Found) {
	for i, e := range entries {
		found = append(found, amd(e, fmt.Sprint("package-", i), parts.Package))
	}
	return found
}

func amdGPUs(entries []entry) (found []parts.Found) {
	for _, e := range entries {
		found = append(found, amd(e, "gpu-"+e.address(), parts.GPU))
	}
	return found
}

func amd(e entry, name string, kind parts.Kind) parts.Found {
	d := parts.Description{Name: name, Kind: kind, Assumed: []string{"its error and bias are typical figures"}}
	d.Device = amdDevice
	sensor := "power1_input"
	if e.dir.Has("power1_average") {
		sensor = "power1_average"
	}
	mean := parts.NewMean(d.Window, parts.Spot(func() (float64, error) {
		draw, err := e.dir.Power(sensor)
		return draw.Watts(), err
	}))
	return parts.Found{Hardware: e.open(d, mean.Sense)}
}

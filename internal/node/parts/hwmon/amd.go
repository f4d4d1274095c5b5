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

// hsmpMessage is the longest that the kernel takes over a message to a socket: 100 ms for its turn, and 100 ms for the answer.
const hsmpMessage = 200 * time.Millisecond

// amdPackages numbers the sockets in order, since the driver does not say which is which.
func amdPackages(entries []entry) (found []parts.Found) {
	for i, e := range entries {
		socket := openAMD(e, fmt.Sprint("package-", i), parts.Package)
		socket.description.Write = 2 * hsmpMessage // the write, and reading it back
		found = append(found, e.found(socket))
	}
	return found
}

func amdGPUs(entries []entry) (found []parts.Found) {
	for _, e := range entries {
		f := e.found(openAMD(e, "gpu-"+e.address(), parts.GPU))
		if isSecondDie(e) {
			f.Covered = "it is the second die of a card, and the first die's limit and sensor cover both"
		}
		found = append(found, f)
	}
	return found
}

// isSecondDie recognises the half of an MI250 that shows a limit of 0, shows no draw and refuses writes.
func isSecondDie(e entry) bool {
	limit, err := e.dir.Power(capFile)
	draw, _ := e.dir.Power(amdSensor(e))
	return err == nil && limit == 0 && draw == 0
}

func amdSensor(e entry) string {
	if e.dir.Has("power1_average") {
		return "power1_average"
	}
	return "power1_input"
}

type amdChip struct {
	chip
	*parts.Mean
}

func openAMD(e entry, name string, kind parts.Kind) *amdChip {
	d := parts.Description{Name: name, Kind: kind, Assumed: []string{"its error and bias are typical figures"}}
	d.Device = amdDevice
	sensor := amdSensor(e)
	return &amdChip{e.open(d), parts.NewMean(d.Window, parts.Spot(func() (float64, error) {
		draw, err := e.current().Power(sensor)
		return draw.Watts(), err
	}))}
}

func (*amdChip) Close() error { return nil }

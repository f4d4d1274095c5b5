package hwmon

import (
	"fmt"
	"regexp"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/attr"
)

// graceLabel matches the labels of Grace's meters, such as "Module Power Socket 0".
var graceLabel = regexp.MustCompile(`^(.+) Power Socket (\d+)$`)

// meters returns the ACPI meters. They have no throttle signal: power1_alarm only
// says that the last reading was above the limit.
func meters(entries []entry) (found []parts.Found) {
	var unlabelled []entry
	for _, e := range entries {
		// The other labels, such as CPU and SysIO, are rails within a socket.
		switch label := graceLabel.FindStringSubmatch(e.dir.Text("power1_oem_info")); {
		case label == nil:
			unlabelled = append(unlabelled, e)
		case label[1] == "Module":
			found = append(found, parts.Found{Hardware: meter(e, "module-"+label[2], parts.Module)})
		case label[1] == "Grace" || label[1] == "TH500":
			found = append(found, parts.Found{Hardware: meter(e, "package-"+label[2], parts.Package)})
		}
	}
	if len(unlabelled) == 1 {
		m := meter(unlabelled[0], "meter", parts.Node)
		m.description.Assumed = append(m.description.Assumed, "as the only such meter, it is taken to cover the whole node")
		return append(found, parts.Found{Hardware: m})
	}
	for _, e := range unlabelled {
		found = append(found, parts.Found{Hardware: meter(e, "meter-"+e.address(), parts.Node), Doubt: "there are several meters, and none says what it covers"})
	}
	return found
}

func meter(e entry, name string, kind parts.Kind) *chip {
	d := parts.Description{Name: name, Kind: kind}
	millis, err := e.dir.Number("power1_average_interval")
	if d.Window = time.Duration(millis) * time.Millisecond; err != nil || millis == 0 {
		d.Window = datasheet.MaxWindow
		d.Assumed = append(d.Assumed, "it does not say how long it averages for")
	}
	// The kernel keeps a reading for a time that it does not show, which is taken to be no longer than the window.
	d.Sample = max(d.Window, 100*time.Millisecond)
	d.Write, d.Settle, d.Error = 100*time.Millisecond, time.Second, 0.01
	d.Assumed = append(d.Assumed, "its sample and error are typical figures")

	// The kernel prints thousandths of a percent after the point, with no leading zeros.
	var percent, thousandths int
	_, _ = fmt.Sscanf(e.dir.Text("power1_accuracy"), "%d.%d%%", &percent, &thousandths)
	if d.Bias = float64(100_000-percent*1000-thousandths) / 100_000; d.Bias < 0 || d.Bias > datasheet.MaxFraction {
		d.Bias = datasheet.MaxFraction
		d.Assumed = append(d.Assumed, "it does not claim to be 95% accurate, and is taken to be")
	}
	return e.open(d, func() (parts.Reading, error) {
		mean, err := e.dir.Power("power1_average")
		return parts.Reading{Draw: (mean + attr.Watt/2).Down()}, err
	})
}

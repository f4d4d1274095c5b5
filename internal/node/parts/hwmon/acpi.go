package hwmon

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/attr"
)

// graceLabel matches the labels of Grace's meters, such as "Module Power Socket 0".
var graceLabel = regexp.MustCompile(`^(.+) Power Socket (\d+)$`)

// shortestSample bounds how often firmware is asked for a reading.
const shortestSample = 10 * time.Millisecond

// unknownDraw is what firmware gives when it has no reading. Older kernels print it as it is.
const unknownDraw attr.Microwatts = 0xFFFFFFFF * 1000

// acpiMeters returns the ACPI meters. They have no throttle signal: power1_alarm only
// says that the last reading was above the limit.
func acpiMeters(sysfs string, entries []entry) (found []parts.Found) {
	var unlabelled []entry
	for _, e := range entries {
		// The other labels, such as CPU and SysIO, are rails within a socket.
		switch label := graceLabel.FindStringSubmatch(e.dir.Text("power1_oem_info")); {
		case label == nil:
			unlabelled = append(unlabelled, e)
		case label[1] == "Module":
			found = append(found, openMeter(sysfs, e, describeMeter(e, "module-"+label[2], parts.Module)))
		case label[1] == "Grace" || label[1] == "TH500":
			found = append(found, openMeter(sysfs, e, describeMeter(e, "package-"+label[2], parts.Package)))
		}
	}
	if len(unlabelled) == 1 {
		d := describeMeter(unlabelled[0], "meter", parts.Node)
		d.Assumed = append(d.Assumed, "as the only such meter, it is taken to cover the whole node")
		return append(found, openMeter(sysfs, unlabelled[0], d))
	}
	for _, e := range unlabelled {
		f := openMeter(sysfs, e, describeMeter(e, "meter-"+e.address(), parts.Node))
		f.Doubt = "there are several meters, and none says what it covers"
		found = append(found, f)
	}
	return found
}

func describeMeter(e entry, name string, kind parts.Kind) parts.Description {
	d := parts.Description{Name: name, Kind: kind}
	millis, err := e.dir.Number("power1_average_interval")
	if d.Window = time.Duration(millis) * time.Millisecond; err != nil || millis == 0 {
		d.Window = datasheet.MaxWindow
		d.Assumed = append(d.Assumed, "it does not say how long it averages for")
	}
	// A meter has no energy counter, so every window is read, or a job's rhythm could fall between the readings.
	// The kernel keeps a reading for a time that it does not show, which is taken to be no longer than the window.
	d.Sample = max(d.Window, shortestSample)
	d.Write, d.Settle, d.Error = 100*time.Millisecond, time.Second, 0.01
	d.Assumed = append(d.Assumed, "its sample and error are typical figures")

	// The kernel prints thousandths of a percent after the point, with no leading zeros.
	const worstBias = 0.05
	var percent, thousandths int
	_, _ = fmt.Sscanf(e.dir.Text("power1_accuracy"), "%d.%d%%", &percent, &thousandths)
	if d.Bias = float64(100_000-percent*1000-thousandths) / 100_000; d.Bias < 0 || d.Bias > worstBias {
		d.Bias = worstBias
		d.Assumed = append(d.Assumed, "it does not claim to be 95% accurate, and is taken to be")
	}
	return d
}

type meter struct {
	chip
	energy parts.Counter

	// These are nil if the kernel's log cannot be read.
	drawLog, limitLog *firmwareLog
}

func openMeter(sysfs string, e entry, d parts.Description) parts.Found {
	m := &meter{chip: e.open(d)}
	f := e.found(m)
	var drawErr, limitErr error
	m.drawLog, drawErr = openFirmwareLog(sysfs, e.device.Text("path"), "_PMM")
	m.limitLog, limitErr = openFirmwareLog(sysfs, e.device.Text("path"), "_GHL")
	if err := cmp.Or(drawErr, limitErr); err != nil {
		f.Unfit = fmt.Sprintf("only the kernel's log shows when its values are stale, and that cannot be read (%v); run as root", err)
	}
	if attr.Dir(sysfs).Text("module/acpi_power_meter/parameters/force_cap_on") == "Y" {
		f.LimitDoubt = "its limit is there only through force_cap_on, which is unsafe unless the board's maker supports capping"
	}
	return f
}

func (m *meter) Sense() (parts.Reading, error) {
	mean, err := m.current().Power("power1_average")
	if err := cmp.Or(m.drawLog.check(), err); err != nil {
		return parts.Reading{}, err
	}
	if mean == 0 || mean == unknownDraw { // Nothing that runs draws 0 W.
		return parts.Reading{}, errors.New("its firmware has no reading")
	}
	joules, err := m.energy.Add(func(since time.Duration) (float64, error) { return mean.Watts() * since.Seconds(), nil })
	return parts.Reading{Draw: (mean + attr.Watt/2).Down(), Joules: joules}, err
}

func (m *meter) Limit() (power.Watts, error) {
	limit, err := m.chip.Limit()
	return limit, cmp.Or(m.limitLog.check(), err)
}

func (m *meter) Save() (parts.Registers, error) {
	saved, err := m.chip.Save()
	return saved, cmp.Or(m.limitLog.check(), err)
}

func (m *meter) Close() error { return errors.Join(m.drawLog.close(), m.limitLog.close()) }

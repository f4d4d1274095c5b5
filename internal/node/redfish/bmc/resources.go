package bmc

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"wattlease/internal/base/power"
)

// These are the few fields of Redfish's resources that bear on power. gofish's own types lack
// Cray's range and Lenovo's, cannot tell a missing number from 0, and decode far more than a sample needs.

type link struct {
	Path string `json:"@odata.id"`
}

// number is a JSON number that may be missing, null or in quotes.
type number struct {
	value float64
	given bool
}

func (n *number) UnmarshalJSON(data []byte) error {
	value, err := strconv.ParseFloat(strings.Trim(string(data), `"`), 64)
	*n = number{value, err == nil && !math.IsNaN(value)}
	return nil
}

// watts returns 0 for a number that is missing, negative or absurd. BMCs say "none" with all of these.
func (n number) watts() power.Watts {
	if !n.given || n.value <= 0 || n.value >= math.MaxUint16 {
		return 0
	}
	return power.Watts(math.Round(n.value))
}

type collection struct {
	Members []link
	Next    string `json:"Members@odata.nextLink"`
}

type system struct {
	path       string
	ID         string `json:"Id"`
	Model      string
	SystemType string
	PowerState string
	Processors link
	Links      struct{ Chassis, ManagedBy []link }
}

type chassis struct {
	path                                         string
	ID                                           string `json:"Id"`
	ChassisType                                  string
	Power, Controls, EnvironmentMetrics, Sensors link
	Links                                        struct{ ComputerSystems []link }
}

type sensor struct {
	Reading       number
	ReadingType   string
	DataSourceURI string `json:"DataSourceUri"`
}

// control is a Control, or the excerpt of one in EnvironmentMetrics.
type control struct {
	ID                                                       string `json:"Id"`
	ControlType, ControlMode, PhysicalContext, SetPointUnits string
	SetPoint, Increment, ControlDelaySeconds, Reading        number
	AllowableMin, AllowableMax                               number
	SettingRangeMin, SettingRangeMax                         number
	Sensor                                                   sensor
	Status                                                   struct{ State string }
	Oem                                                      struct {
		Hpe    struct{ LimitException string }
		Lenovo *lenovoRange
	}
}

// lenovoRange is what the node's parts can draw. Lenovo's standard fields give 0 and the size of the power supplies.
type lenovoRange struct{ GuaranteedInWatts, CapacityMaxAC number }

type powerControl struct {
	PhysicalContext                        string
	PowerConsumedWatts, PowerCapacityWatts number
	PowerLimit                             *struct {
		LimitInWatts, CorrectionInMs number
		LimitException               string
	}
	Oem struct {
		Lenovo struct{ PowerUtilization *lenovoRange }
	}
}

// resource is any of the three kinds that hold a limit.
type resource struct {
	ETag string `json:"@odata.etag"`

	control                        // of a Control
	PowerControl    []powerControl // of Power
	PowerLimitWatts *control       // of EnvironmentMetrics
	PowerWatts      sensor         // likewise
}

// Kind is the schema of the resource that holds a limit.
type Kind string

// The kinds.
const (
	Control            Kind = "Control"
	Power              Kind = "Power"
	EnvironmentMetrics Kind = "EnvironmentMetrics"
)

// kind returns "" for a resource that has no power limit.
func (r *resource) kind() Kind {
	switch {
	case len(r.PowerControl) > 0 && r.PowerControl[0].PowerLimit != nil:
		return Power
	case r.PowerLimitWatts != nil:
		return EnvironmentMetrics
	case r.ControlType == "Power" && (r.SetPointUnits == "" || strings.HasPrefix(r.SetPointUnits, "W")):
		return Control
	}
	return ""
}

// partContexts are those of a PowerControl that is not the whole node's. One that is may have nearly any other, such as Intake.
var partContexts = []string{"CPU", "GPU", "Accelerator", "Memory"}

// asControl puts each kind's fields in the places that a Control has them, and returns what the BMC does when it cannot meet the limit.
func (r *resource) asControl() (c control, exception string) {
	switch r.kind() {
	case Power:
		p := &r.PowerControl[0]
		c = control{SetPoint: p.PowerLimit.LimitInWatts, AllowableMax: p.PowerCapacityWatts, Sensor: sensor{Reading: p.PowerConsumedWatts}}
		c.ControlDelaySeconds, c.Oem.Lenovo = number{p.PowerLimit.CorrectionInMs.value / 1000, true}, p.Oem.Lenovo.PowerUtilization
		if slices.Contains(partContexts, strings.TrimSuffix(p.PhysicalContext, "Subsystem")) {
			c.PhysicalContext = p.PhysicalContext
		}
		return c, p.PowerLimit.LimitException
	case EnvironmentMetrics:
		c = *r.PowerLimitWatts
		c.Sensor = sensor{Reading: cmp.Or(c.Reading, r.PowerWatts.Reading), DataSourceURI: r.PowerWatts.DataSourceURI}
		return c, ""
	case Control:
	}
	return r.control, r.Oem.Hpe.LimitException
}

// dellAttributes has the switch of an iDRAC's limit, which shows in Power even while it is off.
type dellAttributes struct {
	Attributes struct {
		Setting string `json:"ServerPwr.1.PowerCapSetting"`
		Min     number `json:"ServerPwr.1.PowerCapMinThres"`
		Max     number `json:"ServerPwr.1.PowerCapMaxThres"`
	}
}

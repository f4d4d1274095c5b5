package workload

import (
	"regexp"
	"strings"
)

// otherQuantities are what meters export beside power, each with the words that name it or its unit.
var otherQuantities = []struct {
	name  string
	words []string
}{
	{"energy", strings.Fields("energy j kj mj uj joule joules microjoules")},
	{"temperature", strings.Fields("temp temperature celsius degc fahrenheit")},
	{"voltage", strings.Fields("volt volts voltage")},
	{"current", strings.Fields("amp amps ampere amperes")},
	{"a percentage", strings.Fields("pct percent util utilization humidity")},
	{"a frequency", strings.Fields("hz mhz ghz freq frequency rpm")},
}

// shortUnits could mean anything, except in a column of units.
var shortUnits = map[string]string{"c": "temperature", "f": "temperature", "v": "voltage", "mv": "voltage", "a": "current", "ma": "current"}

// powerTimesTime matches a unit of energy in a folded name, however it is spelt: kwh, whr, watt_secs, kilowatthours.
var powerTimesTime = regexp.MustCompile(`(^|_)(([km]?w|(kilo|mega)?watts?)(_?(h|hrs?|hours?|secs?|seconds?)|_s)|k?ws)(_|$)`)

// otherQuantity says what a folded name measures if that is not power, as with watt_hours, and otherwise returns "".
func otherQuantity(key string) string {
	if last := lastWord(key); last == "power" || wattsIn(last) != 0 {
		return ""
	}
	if powerTimesTime.MatchString(key) {
		return "energy"
	}
	for _, quantity := range otherQuantities {
		if hasWord(key, quantity.words) {
			return quantity.name
		}
	}
	return ""
}

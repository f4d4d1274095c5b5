package workload

import (
	"slices"
	"strings"
)

// otherQuantities are what meters export beside power, each with the words that name it or its unit.
var otherQuantities = []struct {
	name  string
	words []string
}{
	{"energy", strings.Fields("energy wh kwh mwh j kj mj uj joule joules microjoules watthour watthours kilowatthours wattseconds")},
	{"temperature", strings.Fields("temp temperature celsius degc fahrenheit")},
	{"voltage", strings.Fields("volt volts voltage")},
	{"current", strings.Fields("amp amps ampere amperes")},
	{"a percentage", strings.Fields("pct percent util utilization humidity")},
	{"a frequency", strings.Fields("hz mhz ghz freq frequency rpm")},
}

var powerUnits = strings.Fields("w kw mw watt watts kilowatt kilowatts")

// otherQuantity says what a folded name measures if that is not power, as with watt_hours, and otherwise returns "".
func otherQuantity(key string) string {
	if last := lastWord(key); last == "power" || slices.Contains(powerUnits, last) {
		return ""
	}
	words := strings.Split(key, "_")
	for i := 1; i < len(words); i++ {
		if slices.Contains(powerUnits, words[i-1]) && slices.Contains([]string{"h", "hr", "hrs", "hour", "hours", "seconds"}, words[i]) {
			return "energy"
		}
	}
	for _, quantity := range otherQuantities {
		if hasWord(key, quantity.words) {
			return quantity.name
		}
	}
	return ""
}

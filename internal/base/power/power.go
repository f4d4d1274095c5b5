// Package power holds the unit of power and its text forms.
package power

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// Watts is power in whole watts. As text it has a unit; in JSON it is a number.
type Watts int64

// The multiples of a watt.
const (
	Kilowatt Watts = 1000
	Megawatt       = 1000 * Kilowatt
	Gigawatt       = 1000 * Megawatt
)

// Max is the most that Parse takes. More than this is a slip of the hand.
const Max = 10 * Gigawatt

// units leaves out "mW" and "mw", which would be milliwatts.
var units = map[string]Watts{
	"W": 1, "w": 1,
	"kW": Kilowatt, "kw": Kilowatt, "KW": Kilowatt, "Kw": Kilowatt,
	"MW": Megawatt, "Mw": Megawatt,
	"GW": Gigawatt, "Gw": Gigawatt, "gw": Gigawatt,
}

var quantity = regexp.MustCompile(`^([+-]?(?:\d{1,30}(?:\.\d{0,30})?|\.\d{1,30})(?:[eE][+-]?\d{1,3})?)\p{Zs}*(\pL*)$`)

// Parse reads a positive amount of power as an operator types it: 24MW, 24 MW
// or 24000kW. The unit is required, since a bare 24 could mean any of them.
func Parse(s string) (Watts, error) { return parse(s, 0) }

// ParseBare is Parse for files whose format says that a bare number is watts.
func ParseBare(s string) (Watts, error) { return parse(s, 1) }

// ParseMeasured reads a meter's reading, which may be zero or have a fraction, to the nearest watt. A bare number is watts.
func ParseMeasured(s string) (Watts, error) { return parseRounded(s, 1) }

// ParseReading is ParseMeasured for what is typed, which needs its unit.
func ParseReading(s string) (Watts, error) { return parseRounded(s, 0) }

func parseRounded(s string, unit Watts) (Watts, error) {
	exact, err := parseExact(s, unit)
	if err != nil {
		return 0, err
	}
	if exact.Sign() < 0 {
		return 0, fmt.Errorf("power %.40q must not be below zero", s)
	}
	watts, _ := exact.Float64()
	return Watts(math.Round(watts)), nil
}

// parse takes the unit of a bare number, or 0 to refuse one.
func parse(s string, unit Watts) (Watts, error) {
	exact, err := parseExact(s, unit)
	switch {
	case err != nil:
		return 0, err
	case exact.Sign() <= 0:
		return 0, fmt.Errorf("power %.40q must be above zero", s)
	case !exact.IsInt():
		return 0, fmt.Errorf("power %.40q is not a whole number of watts: check the unit, or round it", s)
	}
	return Watts(exact.Num().Int64()), nil
}

func parseExact(s string, unit Watts) (*big.Rat, error) {
	refuse := func(why string) (*big.Rat, error) { return nil, fmt.Errorf("power %.40q %s", s, why) }
	if strings.Contains(s, ",") {
		return refuse("has a comma, which could mark decimals or thousands: write it like 24.5MW or 24500kW")
	}
	parts := quantity.FindStringSubmatch(strings.TrimSpace(s))
	if parts == nil {
		return refuse("is not a number with a unit: write it like 24MW, 3.1kW or 1200W")
	}
	number, name := parts[1], parts[2]
	if name != "" {
		unit = units[name]
	}
	switch {
	case name == "mW" || name == "mw":
		return refuse("would be milliwatts: for megawatts write " + number + "MW")
	case unit == 0 && name == "":
		return refuse("has no unit: add W, kW or MW")
	case unit == 0:
		return refuse("has an unknown unit: use W, kW, MW or GW")
	}
	// Exact arithmetic, so that 1.1kW is 1100 W and not a watt less.
	exact, _ := new(big.Rat).SetString(number)
	exact.Mul(exact, big.NewRat(int64(unit), 1))
	if exact.Cmp(big.NewRat(int64(Max), 1)) > 0 {
		return refuse("is above the limit of " + Max.String() + ": check the unit")
	}
	return exact, nil
}

// String gives the exact value in the largest unit that it fills: 3.1kW.
func (w Watts) String() string {
	digits, sign := strconv.FormatInt(int64(w), 10), ""
	if w < 0 {
		digits, sign = digits[1:], "-"
	}
	names := [...]string{"W", "kW", "MW", "GW"}
	scale := min((len(digits)-1)/3, len(names)-1)
	point := len(digits) - 3*scale
	return sign + digits[:point] + strings.TrimRight("."+digits[point:], ".0") + names[scale]
}

// MarshalText writes what String does.
func (w Watts) MarshalText() ([]byte, error) { return []byte(w.String()), nil }

// UnmarshalText reads what Parse does.
func (w *Watts) UnmarshalText(text []byte) (err error) {
	*w, err = Parse(string(text))
	return err
}

// MarshalJSON writes a number of watts.
func (w Watts) MarshalJSON() ([]byte, error) { return strconv.AppendInt(nil, int64(w), 10), nil }

// UnmarshalJSON reads any whole number of watts, or a string that Parse takes.
func (w *Watts) UnmarshalJSON(data []byte) error {
	if n, err := strconv.ParseInt(string(data), 10, 64); err == nil {
		*w = Watts(n)
		return nil
	}
	var s string
	if json.Unmarshal(data, &s) == nil && data[0] == '"' {
		return w.UnmarshalText([]byte(s))
	}
	return json.Unmarshal(data, (*int64)(w))
}

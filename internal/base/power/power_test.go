package power

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]Watts{
		"24MW": 24e6, "24 MW": 24e6, "24\u00a0MW": 24e6, " 24000kW\r": 24e6, "2.4e7W": 24e6,
		"1.1kW": 1100, ".5kw": 500, "1200W": 1200, "10GW": Max,
	} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("Parse(%q) = %d, %v; want %d", text, got, err, want)
		}
	}
	for text, cause := range map[string]string{
		"24": "no unit", "24mW": "milliwatts", "24,5MW": "comma", "0MW": "above zero", "-1kW": "above zero",
		"NaN": "not a number", "InfMW": "not a number", "": "not a number", "24 000kW": "not a number",
		"1e999W": "limit", "24000MW": "limit", "24MWh": "unknown unit", "1.5W": "whole",
	} {
		if got, err := Parse(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Parse(%q) = %d, %v; want an error with %q", text, got, err, cause)
		}
	}
	if got, err := ParseBare("1151999"); got != 1151999 || err != nil {
		t.Errorf("ParseBare = %d, %v", got, err)
	}
}

func TestString(t *testing.T) {
	for w, want := range map[Watts]string{0: "0W", 990: "990W", 3100: "3.1kW", 20e6: "20MW", -1050: "-1.05kW", 1151999: "1.151999MW"} {
		if got := w.String(); got != want {
			t.Errorf("%d prints as %q, want %q", w, got, want)
		}
	}
}

func TestJSON(t *testing.T) {
	var v struct {
		A, B Watts
		P    Priority
	}
	if err := json.Unmarshal([]byte(`{"A": 0, "B": "3.1kW", "P": "low"}`), &v); err != nil {
		t.Fatal(err)
	}
	if got, _ := json.Marshal(v); string(got) != `{"A":0,"B":3100,"P":"low"}` {
		t.Errorf("got %s", got)
	}
	for _, bad := range []string{`{"A": 1.5}`, `{"A": "24"}`, `{"P": "urgent"}`} {
		if json.Unmarshal([]byte(bad), &v) == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("24.5 MW")
	f.Add("1.e3W")
	f.Fuzz(func(t *testing.T, text string) {
		w, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(w.String()); again != w || err != nil {
			t.Errorf("%q is %d W, but %s is %d, %v", text, w, w, again, err)
		}
	})
}

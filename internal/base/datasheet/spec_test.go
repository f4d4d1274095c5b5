package datasheet

import (
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"
)

func TestSpec(t *testing.T) {
	custom := Ideal
	custom.Write, custom.Error, custom.Flag = 20*time.Millisecond, 0.01, false
	for _, c := range []struct {
		flag, yaml string
		want       Device
	}{
		{"bmc", "bmc", named["bmc"]},
		{"write=2s,settle=6s,sample=2s,window=1s,error=0.005,bias=0.01,flag=false,writes_per_min=6", "redfish", named["redfish"]},
		{"writes_per_min=9", "{writes_per_min: 9}", Device{Timing: Ideal.Timing, Sensor: Ideal.Sensor, WritesPerMin: 9}},
		{"settle=0", "{settle: 0, write: }", Ideal},
		{"write=20ms, error=0.01,flag=false", "{write: 20 ms, error: 1e-2, flag: no}", custom},
	} {
		var fromFlag, fromYAML, fromString, fromDump Spec
		dumped, _ := yaml.Dump(Spec(c.want))
		errs := []error{
			fromFlag.Set(c.flag), yaml.Load([]byte(c.yaml), &fromYAML),
			fromString.Set(Spec(c.want).String()), yaml.Load(dumped, &fromDump),
		}
		for i, got := range []Spec{fromFlag, fromYAML, fromString, fromDump} {
			if errs[i] != nil || Device(got) != c.want {
				t.Errorf("%s, form %d: got %v, %v", c.flag, i, got, errs[i])
			}
		}
	}
	for text, cause := range map[string]string{
		"rapl": "bmc, gpu, ideal, inband, redfish", "writes=1ms": "no field", "write=20": "unit", "write=11s": "10s",
		"settle=61s": "1m0s", "writes_per_min=-1": "no limit", "writes_per_min=0.5": "whole",
		"bias=1%": "fraction", "error=NaN": "fractions", "flag=": "true or false", "write=0,write=0": "twice",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", text, err, cause)
		}
	}
}

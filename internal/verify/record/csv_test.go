package record

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func readAll(data []byte) (rows []Setting, err error) {
	_, err = ReadSettings(bytes.NewReader(data), func(s Setting) error {
		rows = append(rows, s)
		return nil
	})
	return rows, err
}

var someRow = Setting{TimeUS: 5, Node: "n0001", Cap: 2000, Floor: 1200, UntilUS: 9, Enclave: "e001", Manager: 3}

func TestRowsCostNoAllocation(t *testing.T) {
	buffer := make([]byte, 0, 100)
	if n := testing.AllocsPerRun(10, func() { buffer = AppendSetting(buffer[:0], someRow) }); n != 0 {
		t.Errorf("writing a row allocates %v times", n)
	}
	reading := func(rows int) float64 {
		file := SettingsHeader + strings.Repeat(string(buffer), rows)
		return testing.AllocsPerRun(1, func() { _, _ = ReadSettings(strings.NewReader(file), func(Setting) error { return nil }) })
	}
	if n := reading(10_001) - reading(1); n > 40 {
		t.Errorf("reading 10,000 rows allocates %v times", n)
	}
}

func TestReadSettings(t *testing.T) {
	reordered := "node,note,manager,enclave,until_us,floor_w,cap_w,t_us\nn0001,\"a,b\",3,e001,9,1200,2000,5"
	if got, err := readAll([]byte(reordered)); err != nil || !slices.Equal(got, []Setting{someRow}) {
		t.Errorf("got %v, %v", got, err)
	}
	for text, cause := range map[string]string{
		"t_us;node\n":                                "line 1: the header has no column cap_w",
		SettingsHeader + "\n5,n0001,2000":            "line 3: the row has 3 fields",
		SettingsHeader + "5,n0001,2kW,1200,9,e001,3": `line 2: cap_w is "2kW"`,
	} {
		if _, err := readAll([]byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %q", text, err, cause)
		}
	}
}

func FuzzReadSettings(f *testing.F) {
	f.Add([]byte(SettingsHeader + `5,n0001,2000,1200,9,"e,""1",3`))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, _ := readAll(data)
		written := []byte(SettingsHeader)
		for _, row := range rows {
			written = AppendSetting(written, row)
		}
		if again, err := readAll(written); err != nil || !slices.Equal(rows, again) {
			t.Errorf("%v came back as %v, %v", rows, again, err)
		}
	})
}

package part

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/text"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// OutsideFile lists the faults that were made from outside the lab. It lies beside the parts.
const OutsideFile = "outside.yaml"

// outsideFault is one item of OutsideFile. Machines count from 1.
type outsideFault struct {
	Do       scenario.Action `yaml:"do"`
	Machines []int           `yaml:"machines"`
	From     []int           `yaml:"from"`
	OneWay   bool            `yaml:"one_way"`
	Begin    string          `yaml:"begin"`
	End      string          `yaml:"end"`
}

// ParseTime reads a wall-clock time: RFC 3339, or seconds since 1970.
func ParseTime(s string) (time.Time, error) {
	const year2286 = 1e10
	if seconds, err := strconv.ParseFloat(s, 64); err == nil && seconds > 0 && seconds < year2286 {
		return time.UnixMicro(int64(seconds * 1e6)), nil
	}
	t, err := time.Parse(time.RFC3339, s)
	if err != nil {
		err = fmt.Errorf("%.40q is not a time such as 2027-01-05T14:00:00Z, or seconds since 1970 as `date +%%s` prints them", s)
	}
	return t, err
}

func (m *merger) outside() ([]record.Fault, error) {
	path := filepath.Join(m.dir, OutsideFile)
	data, err := text.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var items []outsideFault
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&items); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	faults := make([]record.Fault, len(items))
	for i, item := range items {
		if faults[i], err = m.resolve(item); err != nil {
			return nil, fmt.Errorf("%s: fault %d: %w", path, i+1, err)
		}
	}
	return faults, nil
}

func (m *merger) resolve(o outsideFault) (f record.Fault, err error) {
	count := len(m.final.Layout.Machines)
	switch {
	case !slices.Contains([]scenario.Action{scenario.Cut, scenario.Pause, scenario.Degrade, scenario.Kill}, o.Do):
		return f, errors.New("do must be cut, pause, degrade or kill")
	case o.Do != scenario.Cut && (o.OneWay || len(o.From) > 0):
		return f, errors.New("only a cut takes from and one_way")
	case len(o.Machines) == 0 || slices.ContainsFunc(slices.Concat(o.Machines, o.From), func(n int) bool { return n < 1 || n > count }):
		return f, fmt.Errorf("machines and from are lists of places, 1 to %d", count)
	}
	hit := func(machine int) bool { return slices.Contains(o.Machines, machine+1) }
	isFarSide := func(machine int) bool {
		named := len(o.From) == 0 || slices.Contains(o.From, machine+1)
		return o.Do == scenario.Cut && named && !hit(machine)
	}
	f = record.Fault{Do: o.Do, OneWay: o.OneWay, ToUS: m.run.EndUS, Target: m.targets(hit), From: m.targets(isFarSide)}
	if f.FromUS, err = m.moment(o.Begin); err == nil && o.End != "" {
		f.ToUS, err = m.moment(o.End)
	}
	if err == nil && (f.FromUS > min(f.ToUS, m.run.EndUS) || f.ToUS < m.run.ZeroUS) {
		err = fmt.Errorf("it must begin before it ends, and touch the run, which started at %d", m.final.Start.Unix())
	}
	return f, err
}

// moment reads a time since time zero, or a wall-clock time.
func (m *merger) moment(s string) (int64, error) {
	since, err := time.ParseDuration(s)
	if err != nil {
		t, err := ParseTime(s)
		if err != nil {
			return 0, fmt.Errorf("%w, or a time since the start such as 12.5s", err)
		}
		since = t.Sub(m.final.Start)
	}
	return m.run.ZeroUS + since.Microseconds(), nil
}

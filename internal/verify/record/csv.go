package record

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/base/table"
)

// The columns of a settings file, in the order of SettingsHeader.
const (
	colTime = iota
	colNode
	colCap
	colFloor
	colUntil
	colEnclave
	colManager
	columns
)

var columnNames = strings.Split(strings.TrimSpace(SettingsHeader), ",")

// ReadSettings calls visit with each row of a settings file, and returns how
// many lines it read. Only a row with a new name or with quotes allocates.
func ReadSettings(r io.Reader, visit func(Setting) error) (lines int, err error) {
	t, err := table.Open(r, func(h table.Header) bool { return h.Column(columnNames...) >= 0 }, columnNames...)
	if err != nil {
		return 0, err
	}
	p := rowParser{names: map[string]string{}}
	for column, name := range columnNames {
		p.place[column] = t.Column(name)
		if p.place[column] < 0 {
			return 0, fmt.Errorf("line %d: the header has no column %s: it should be %s", t.Line, name, strings.TrimSpace(SettingsHeader))
		}
	}
	err = t.Rows(func(cells []string) error {
		if t.Assumed {
			return fmt.Errorf("the file has no header: it should be %s", strings.TrimSpace(SettingsHeader))
		}
		s, err := p.row(cells)
		if err != nil {
			return err
		}
		return visit(s)
	})
	return t.Line, err
}

type rowParser struct {
	place  [columns]int // where each column is
	fields []string
	names  map[string]string
	above  [columns]string // the names of the row before
	err    error
}

func (p *rowParser) row(cells []string) (Setting, error) {
	p.fields = cells
	s := Setting{
		TimeUS: p.number(colTime), Node: p.name(colNode), Cap: power.Watts(p.number(colCap)),
		Floor: power.Watts(p.number(colFloor)), UntilUS: p.number(colUntil), Enclave: p.name(colEnclave),
	}
	if len(p.fields[p.place[colManager]]) > 0 { // a node at its floor may have none
		s.Manager = uint32(p.number(colManager))
	}
	return s, p.err
}

func (p *rowParser) name(column int) string {
	field := p.fields[p.place[column]]
	if field == p.above[column] {
		return p.above[column]
	}
	name, ok := p.names[field]
	if !ok {
		name = strings.Clone(field) // or it would keep its whole block of the file
		p.names[name] = name
	}
	p.above[column] = name
	return name
}

func (p *rowParser) number(column int) int64 {
	field := p.fields[p.place[column]]
	n, err := strconv.Atoi(field)
	if err != nil {
		p.err = fmt.Errorf("%s is %.40q, which is not a whole number", columnNames[column], field)
	}
	return int64(n)
}

package record

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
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
	scanner := bufio.NewScanner(text.Reader(bufio.NewReaderSize(r, 64<<10)))
	p := rowParser{names: map[string]string{}}
	for scanner.Scan() {
		lines++
		line := scanner.Bytes()
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if err := p.line(line, visit); err != nil {
			return lines, fmt.Errorf("line %d: %w", lines, err)
		}
	}
	return lines, scanner.Err()
}

type rowParser struct {
	width  int          // of the header; 0 until it is read
	place  [columns]int // where each column is
	fields [][]byte
	names  map[string]string
	err    error
}

func (p *rowParser) line(line []byte, visit func(Setting) error) error {
	if err := p.split(line); err != nil {
		return err
	}
	if p.width == 0 {
		return p.header()
	}
	if len(p.fields) != p.width {
		return fmt.Errorf("the row has %d fields, not %d: was the file cut off?", len(p.fields), p.width)
	}
	s := Setting{
		TimeUS: p.number(colTime), Node: p.name(colNode), Cap: power.Watts(p.number(colCap)),
		Floor: power.Watts(p.number(colFloor)), UntilUS: p.number(colUntil), Enclave: p.name(colEnclave),
	}
	if len(p.fields[p.place[colManager]]) > 0 { // a node at its floor may have none
		s.Manager = uint32(p.number(colManager))
	}
	if p.err != nil {
		return p.err
	}
	return visit(s)
}

func (p *rowParser) split(line []byte) error {
	p.fields = p.fields[:0]
	if bytes.IndexByte(line, '"') >= 0 {
		fields, err := csv.NewReader(bytes.NewReader(line)).Read()
		for _, field := range fields {
			p.fields = append(p.fields, []byte(field))
		}
		return err
	}
	start := 0
	for i, c := range line {
		if c == ',' {
			p.fields, start = append(p.fields, line[start:i]), i+1
		}
	}
	p.fields = append(p.fields, line[start:])
	return nil
}

func (p *rowParser) header() error {
	for column, name := range columnNames {
		p.place[column] = slices.IndexFunc(p.fields, func(field []byte) bool { return string(field) == name })
		if p.place[column] < 0 {
			return fmt.Errorf("the header has no column %s: it should be %s", name, strings.TrimSpace(SettingsHeader))
		}
	}
	p.width = len(p.fields)
	return nil
}

func (p *rowParser) name(column int) string {
	field := p.fields[p.place[column]]
	name, ok := p.names[string(field)]
	if !ok {
		name = string(field)
		p.names[name] = name
	}
	return name
}

func (p *rowParser) number(column int) int64 {
	field := p.fields[p.place[column]]
	n, err := strconv.Atoi(string(field))
	if err != nil {
		p.err = fmt.Errorf("%s is %.40q, which is not a whole number", columnNames[column], field)
	}
	return int64(n)
}

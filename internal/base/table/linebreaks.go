package table

import (
	"errors"
	"strings"
)

// maxRowLines is how many lines the quoted cells of one row may span.
const maxRowLines = 100

// takeRow takes the next line, and those that its last cell goes on in.
func (t *Table) takeRow(line string) (string, error) {
	if t.quoted || t.Continues == nil {
		return t.takeQuoted(line)
	}
	t.lines.take(1)
	lines, width := []string{line}, t.width(line)
	for skip := 0; skip < PreambleLines; skip++ {
		next, ok := t.lines.peek(skip)
		if ok && (strings.TrimSpace(next) == "" || isComment(next)) {
			continue
		}
		if !ok || t.width(next) >= len(t.Names)+t.padding || !t.Continues(width, t.split(nil, next)) {
			break
		}
		t.lines.take(skip + 1)
		lines, width, skip = append(lines, next), width+t.width(next)-1, -1
	}
	return strings.Join(lines, "\n"), nil
}

// takeQuoted takes the next line and, if that ends inside a quoted cell, the lines up to the row's end.
func (t *Table) takeQuoted(line string) (string, error) {
	if !t.endsInQuote(line) {
		t.lines.take(1)
		return line, nil
	}
	lines := []string{line}
	for count := 1; count < maxRowLines; count++ {
		next, ok := t.lines.peek(count)
		if !ok {
			break
		}
		lines = append(lines, next)
		row := strings.Join(lines, "\n")
		if strings.Count(row, `"`)%2 == 1 {
			continue
		}
		// Only strict CSV may span lines, or a stray quote would swallow the rows after it.
		if _, err := t.reader(row).Read(); err != nil {
			break
		}
		t.lines.take(count + 1)
		return row, nil
	}
	return "", errors.New("a cell opens a quote that it does not close")
}

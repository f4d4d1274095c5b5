package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf16"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
)

// printer writes for people. Every value passes through text.Printable, so that
// no name or reason can move the cursor or forge a line.
type printer struct {
	columns *tabwriter.Writer
	out     *bufio.Writer // or every cell would be a system call
}

func newPrinter(out io.Writer) printer {
	buffered := bufio.NewWriter(out)
	return printer{tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0), buffered}
}

// row writes cells that line up with those of the rows next to it.
func (p printer) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	p.textRow(texts...)
}

// textRow is row for the longest tables.
func (p printer) textRow(cells ...string) {
	line := make([]byte, 0, 128)
	for _, cell := range cells {
		line = append(append(line, text.Printable(cell)...), '\t')
	}
	_, _ = p.columns.Write(append(bytes.TrimRight(line, "\t"), '\n')) // flush reports any error
}

func (p printer) linef(format string, args ...any) { p.row(fmt.Sprintf(format, args...)) }

func (p printer) flush() error { return errors.Join(p.columns.Flush(), p.out.Flush()) }

// notef tells the person at the terminal what a script need not read.
func notef(format string, args ...any) {
	fmt.Fprintln(os.Stderr, text.Printable(fmt.Sprintf(format, args...)))
}

// printJSON writes one line. It escapes the control characters that
// encoding/json leaves as they are, since JSON is read in terminals too.
func printJSON(out io.Writer, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if text.Printable(string(data)) == string(data) {
		_, err = out.Write(append(data, '\n'))
		return err
	}
	var line strings.Builder
	for _, r := range string(data) {
		if strconv.IsGraphic(r) {
			line.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&line, `\u%04x`, unit)
		}
	}
	_, err = fmt.Fprintln(out, line.String())
	return err
}

// exact is for what an operator has set.
func exact(w int64) power.Watts { return power.Watts(w) }

// about is for readings.
func about(w int64) power.Watts { return power.Watts(w).Round() }

// aboutOrUnknown is for a reading that may be missing.
func aboutOrUnknown(w *int64) string {
	if w == nil {
		return "?"
	}
	return about(*w).String()
}

// drawOf gives a range where some nodes do not answer.
func drawOf(u api.Usage) string {
	switch u.UnmeasuredW {
	case 0:
		return about(u.DrawW).String()
	case u.DrawW:
		return fmt.Sprintf("at most %s", about(u.DrawW))
	}
	return fmt.Sprintf("%s to %s", about(u.DrawW-u.UnmeasuredW), about(u.DrawW))
}

// brief shortens a hostlist for a table; --json has all of it.
func brief(nodes string) string { return api.Shorten(nodes, 60) }

func stamp(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Local().Format(time.DateTime)
}

func orDash(s string) string {
	if s == "" {
		return "-"
	}
	return s
}

package table

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"wattlease/internal/base/text"
)

const (
	// maxLineMiB leaves room for a cell that names 100,000 nodes one by one.
	maxLineMiB = 4
	blockSize  = 64 << 10
)

// lines reads text that ends its lines with LF, CRLF or CR, and can look ahead.
type lines struct {
	scanner *bufio.Scanner
	ahead   []string
	taken   int
}

func newLines(r io.Reader) *lines {
	scanner := bufio.NewScanner(text.Reader(bufio.NewReaderSize(r, blockSize)))
	scanner.Buffer(make([]byte, 2*blockSize), maxLineMiB<<20)
	scanner.Split(scanWholeLines)
	return &lines{scanner: scanner}
}

// scanWholeLines yields a block of lines at once, so that they share one string and a row costs no allocation.
func scanWholeLines(data []byte, atEOF bool) (int, []byte, error) {
	end := len(data)
	if !atEOF && end < blockSize {
		return 0, nil, nil
	}
	if !atEOF {
		// A CR at the very end may be the first half of a CRLF.
		end = bytes.LastIndexAny(bytes.TrimSuffix(data, []byte("\r")), "\r\n") + 1
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

// peek returns the line that comes after skipping some, if there is one.
func (l *lines) peek(skip int) (string, bool) {
	for skip >= len(l.ahead) {
		if !l.scanner.Scan() || l.scanner.Err() != nil {
			return "", false
		}
		block := strings.ReplaceAll(strings.ReplaceAll(l.scanner.Text(), "\r\n", "\n"), "\r", "\n")
		l.ahead = append(l.ahead, strings.Split(strings.TrimSuffix(block, "\n"), "\n")...)
	}
	return l.ahead[skip], true
}

// take moves past lines that have been peeked at.
func (l *lines) take(count int) {
	l.ahead, l.taken = l.ahead[count:], l.taken+count
}

func (l *lines) err() error {
	if errors.Is(l.scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than %d MiB; check that the file is text", l.taken+len(l.ahead)+1, maxLineMiB)
	}
	return l.scanner.Err()
}

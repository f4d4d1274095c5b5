package text

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v4"
)

// ExplainYAML says where and why data did not parse, naming the usual slips.
func ExplainYAML(err error, data []byte) (line int, cause string) {
	bad, ok := errors.AsType[*yaml.LoadError](err)
	if !ok {
		return 1, err.Error()
	}
	line = cmp.Or(bad.Mark.Line, 1+bytes.Count(data[:min(bad.Mark.Index, len(data))], []byte("\n")))
	cause = "not valid YAML: " + Printable(bad.Message)
	source := lineOf(data, line)
	switch {
	case strings.Contains(bad.Message, "expected ','"):
		cause += ` (inside { } or [ ], put a hostlist in quotes: "n[0001-0064]")`
	case strings.HasPrefix(strings.TrimLeft(source, " "), "\t"):
		cause += " (indent with spaces, not tabs)"
	case bytes.ContainsRune(data, '\u00a0'):
		cause += " (the file has no-break spaces: make them plain ones)"
	default:
		cause += fmt.Sprintf(", in or just before %.40q", source)
	}
	return line, cause
}

// lineOf returns a line without its ending, counting from 1, or the last if there are fewer.
func lineOf(data []byte, number int) string {
	var line []byte
	for line = range bytes.SplitSeq(data, []byte("\n")) {
		number--
		if number == 0 {
			break
		}
	}
	return strings.TrimSuffix(string(line), "\r")
}

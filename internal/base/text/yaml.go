package text

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

// ExplainYAML says where and why data did not parse, naming the usual slips.
func ExplainYAML(err error, data []byte) (line int, cause string) {
	line, cause, isUsual := explain(err, data)
	if !isUsual {
		cause += fmt.Sprintf(", in or just before %.40q", lineOf(data, line))
	}
	return line, cause
}

// ExplainSecretYAML is ExplainYAML for a file that holds a secret, or may have been given one by mistake. It quotes nothing of the file.
func ExplainSecretYAML(err error, data []byte) (line int, cause string) {
	line, cause, _ = explain(err, data)
	if before, _, quotes := strings.Cut(cause, "unknown anchor"); quotes {
		cause = before + "a value that begins with * must be in quotes"
	}
	return line, cause
}

var quotation = regexp.MustCompile("(?s) ?(`.*`|\".*\")")

// ExplainSecretLoad is ExplainSecretYAML for a part of a file that has parsed, and does not fit its type.
func ExplainSecretLoad(bad *yaml.LoadError) string {
	return Printable(tag.ReplaceAllString(quotation.ReplaceAllString(bad.Message, ""), "a tagged value"))
}

// tag matches all but YAML's own. A password that begins with ! is read as one.
var tag = regexp.MustCompile(`!\S{7,}`)

var plainKey = regexp.MustCompile(`^[A-Za-z][a-z_ -]{0,23}$`)

// Key returns an unknown key of such a file as an error may show it. After a slip, what stands as a key may be the secret.
func Key(key string) string {
	if !plainKey.MatchString(key) {
		return "(not shown)"
	}
	return key
}

func explain(err error, data []byte) (line int, cause string, isUsual bool) {
	bad, ok := errors.AsType[*yaml.LoadError](err)
	if !ok {
		return 1, err.Error(), true
	}
	line = cmp.Or(bad.Mark.Line, 1+bytes.Count(data[:min(bad.Mark.Index, len(data))], []byte("\n")))
	cause = "not valid YAML: " + Printable(bad.Message)
	switch {
	case strings.Contains(bad.Message, "expected ','"):
		cause += ` (inside { } or [ ], put a hostlist in quotes: "n[0001-0064]")`
	case strings.HasPrefix(strings.TrimLeft(lineOf(data, line), " "), "\t"):
		cause += " (indent with spaces, not tabs)"
	case !utf8.Valid(data):
		cause = "the file has a character in another encoding, perhaps in a comment: save it as UTF-8"
	case bytes.ContainsRune(data, '\u00a0'):
		cause += " (the file has no-break spaces: make them plain ones)"
	default:
		return line, cause, false
	}
	return line, cause, true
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

package apiserver

import (
	"bytes"
	"encoding/json"
	"math"
	"net/url"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/operator/api"
)

// Go's parsers keep the last of two values, take null for a field that was left out, and skip a
// parameter that they cannot read. Each would save a change other than the one that was asked for.

func init() {
	huma.ValidateStrictCasing = true // or CAP_W could stand beside cap_w
}

// checkQuery refuses a query with a parameter that is malformed or repeated.
func checkQuery(query string) *api.Problem {
	parameters, err := url.ParseQuery(query)
	if err != nil {
		return problemf(api.CodeInvalid, "the URL's query cannot be read: %.200s", err)
	}
	for name, values := range parameters {
		if len(values) > 1 {
			return problemf(api.CodeInvalid, "the parameter %.60q is given twice", name)
		}
		if (name == "since" || name == "until") && strings.HasPrefix(values[0], "0001-01-01") { // Go's zero time, which stands for none
			return problemf(api.CodeInvalid, "the date in %s is too early; give one such as 1970-01-01", name)
		}
	}
	return nil
}

// container is an object or a list that has been opened.
type container struct {
	fields    map[string]bool // nil for a list
	wantsName bool
}

// strictBody refuses a body with a null or a repeated field. It returns the body with whole numbers
// such as 12500.0 written as integers, which JSON Schema counts them as. Bad syntax is left to the parser.
func strictBody(body []byte) ([]byte, *api.Problem) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	var rewritten []byte
	open, field, copied := []container{{}}, "", 0
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		inner := &open[len(open)-1]
		if name, isText := token.(string); isText && inner.wantsName {
			if inner.fields[name] {
				return nil, problemf(api.CodeInvalid, "the field %.60q is given twice", name)
			}
			field, inner.fields[name], inner.wantsName = name, true, false
			continue
		}
		inner.wantsName = inner.fields != nil
		switch token {
		case nil:
			return nil, problemf(api.CodeInvalid, "the field %.60q is null; give it a value, or leave it out", field)
		case json.Delim('{'):
			open = append(open, container{fields: map[string]bool{}, wantsName: true})
		case json.Delim('['):
			open = append(open, container{})
		case json.Delim('}'), json.Delim(']'):
			open = open[:len(open)-1]
		}
		if number, isNumber := token.(json.Number); isNumber && strings.ContainsAny(string(number), ".eE") {
			end := int(decoder.InputOffset())
			rewritten = append(append(rewritten, body[copied:end-len(number)]...), asInteger(number)...)
			copied = end
		}
	}
	if copied == 0 {
		return body, nil
	}
	return append(rewritten, body[copied:]...), nil
}

// asInteger leaves a number as it is if it has a fraction, or is too large for a float to hold exactly.
func asInteger(number json.Number) string {
	value, err := number.Float64()
	if err != nil || value != math.Trunc(value) || math.Abs(value) >= 1<<53 {
		return string(number)
	}
	return strconv.FormatInt(int64(value), 10)
}

package apiserver

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"net/url"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json/jsontext"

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

// strictBody refuses a body with a null or a repeated field. It returns the body with whole numbers
// such as 12500.0 written as integers, which JSON Schema counts them as. Bad syntax is left to the parser.
func strictBody(body []byte) ([]byte, *api.Problem) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowInvalidUTF8(true)) // as the parser does
	var rewritten []byte
	copied := 0
	token, err := decoder.ReadToken()
	for ; err == nil; token, err = decoder.ReadToken() {
		if token.Kind() == 'n' {
			return nil, problemf(api.CodeInvalid, "the field %.60q is null; give it a value, or leave it out", lastField(decoder.StackPointer()))
		}
		if token.Kind() != '0' {
			continue
		}
		if number := token.String(); strings.ContainsAny(number, ".eE") {
			end := int(decoder.InputOffset())
			rewritten = append(append(rewritten, body[copied:end-len(number)]...), asInteger(json.Number(number))...)
			copied = end
		}
	}
	if bad, ok := errors.AsType[*jsontext.SyntacticError](err); ok && errors.Is(err, jsontext.ErrDuplicateName) {
		return nil, problemf(api.CodeInvalid, "the field %.60q is given twice", bad.JSONPointer.LastToken())
	}
	if copied == 0 {
		return body, nil
	}
	return append(rewritten, body[copied:]...), nil
}

// lastField names the innermost field that a value is in, and not its place in a list.
func lastField(path jsontext.Pointer) (field string) {
	for step := range path.Tokens() {
		if strings.Trim(step, "0123456789") != "" {
			field = step
		}
	}
	return field
}

// asInteger leaves a number as it is if it has a fraction, or is too large for a float to hold exactly.
func asInteger(number json.Number) string {
	value, err := number.Float64()
	if err != nil || value != math.Trunc(value) || math.Abs(value) >= 1<<53 {
		return string(number)
	}
	return strconv.FormatInt(int64(value), 10)
}

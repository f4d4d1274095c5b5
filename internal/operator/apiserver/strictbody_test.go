package apiserver

import (
	"strings"
	"testing"
)

func TestABodyHasNoNullAndNoFieldTwice(t *testing.T) {
	for body, want := range map[string]string{
		`{"a":1,"\u0061":2}`: `"a" is given twice`, `{"j":[{"x":1},{"x":1,"x":2}]}`: `"x" is given twice`, "{\"a\xff\":1,\"a\xfe\":1}": "is given twice",
		`{"a":[1,null]}`: `"a" is null`, `{"a":1.0e3,"b":[2.50,1E2]}`: `{"a":1000,"b":[2.50,100]}`, `{"a":1,}`: `{"a":1,}`,
	} {
		got, problem := strictBody([]byte(body))
		if problem != nil {
			got = []byte(problem.Error())
		}
		if !strings.Contains(string(got), want) {
			t.Errorf("%s gives %s, and not %s", body, got, want)
		}
	}
}

package apiserver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"
	jsonv2 "github.com/go-json-experiment/json"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

const (
	// smallBody fits any change that names no nodes.
	smallBody = 16 << 10
	tableBody = 2 << 20 // holds a line for every circuit

	// bodyWait is how long a body may take to arrive.
	bodyWait = 10 * time.Second

	// bodyCopies is about how many times its size a body takes while it is parsed.
	bodyCopies = 4

	// Any body may have this many objects or lists, and as many values as that many jobs have.
	spareObjects = 32
	jobFields    = 8

	// objectsPerJob is for a reconciliation: a job's line, its start or its time run, the end of one before it, and a list with two shares.
	objectsPerJob = 6
)

// screenBody reads a change's body, and keeps from the parser one that would cost
// far more than its size. The parser makes a map of each object, and an error for
// each field that it lacks: 170 times the size of [{},{},{}].
func (s *server) screenBody(r *http.Request, who *access, kind state.Kind) *api.Problem {
	ctx := r.Context()
	bill := &callerOf(ctx).bill
	body, problem := readBody(r, who.mostBody, func(size int) *api.Problem {
		if problem := bill.pay(ctx, changeWork+size/bytesPerWork); problem != nil {
			return problem
		}
		return holdMemory(ctx, size*bodyCopies)
	})
	if problem != nil {
		return problem
	}
	objects, values := measureJSON(body)
	if problem := s.checkValues(ctx, kind, objects, values); problem != nil {
		return problem
	}
	if problem := bill.pay(ctx, values*valueWork); problem != nil {
		return problem
	}
	body, problem = strictBody(body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return problem
}

// parseBody tries a parser that is twice as quick as the standard one, and stricter. The standard one decides about whatever that refuses.
func parseBody(body []byte, into any) error {
	if jsonv2.Unmarshal(body, into) == nil {
		return nil
	}
	reflect.ValueOf(into).Elem().SetZero()
	return json.Unmarshal(body, into)
}

// checkValues refuses a body with more objects or values than a change of that kind can have.
func (s *server) checkValues(ctx context.Context, kind state.Kind, objects, values int) *api.Problem {
	needed := max(objects, values/jobFields) - spareObjects
	switch {
	case needed <= 0, kind == state.StartJob && needed <= api.MaxShares, (kind == state.ImportCircuits || kind == state.SetLoad) && needed <= state.MaxCircuits:
		return nil
	case kind == state.ImportCircuits:
		return problemf(api.CodeInvalid, "the body lists about %d circuits, and a cluster takes at most %d", needed, state.MaxCircuits)
	case kind != state.ReconcileJobs && kind != state.DateRuns:
		return problemf(api.CodeInvalid, "the body has about %d values, far more than this call takes", values)
	case kind == state.ReconcileJobs:
		needed /= objectsPerJob
	}
	nodes, err := s.nodeCount(ctx, func(nodes int) bool { return needed <= state.MostJobs(nodes) })
	if err != nil {
		return s.undone(err)
	}
	if most := state.MostJobs(nodes); needed > most {
		return problemf(api.CodeInvalid, "the body lists about %d jobs or more, and this cluster takes at most %d", needed, most)
	}
	return nil
}

// nodeCount returns the number of registered nodes: a recent one if that is enough, and otherwise the present one.
func (s *server) nodeCount(ctx context.Context, enough func(nodes int) bool) (int, error) {
	stamp, err := s.applied.get(ctx, func(last *overview.Stamp) bool { return enough(last.NodeCount) })
	if err != nil {
		return 0, err
	}
	return stamp.NodeCount, nil
}

// readBody calls reserve before it reads more than a small body. One of unknown
// length that is not small is reserved as the largest.
func readBody(r *http.Request, most int, reserve func(size int) *api.Problem) ([]byte, *api.Problem) {
	if r.ContentLength > int64(most) {
		return nil, tooLarge(most)
	}
	var body bytes.Buffer
	from, size := http.MaxBytesReader(nil, r.Body, int64(most)), int(r.ContentLength)
	if size < 0 {
		_, _ = io.CopyN(&body, from, smallBody) // an error comes again below
		size = body.Len()
		if size == smallBody {
			size = most
		}
	}
	if problem := reserve(size); problem != nil {
		return nil, problem
	}
	body.Grow(size + bytes.MinRead)
	_, err := body.ReadFrom(from)
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return nil, tooLarge(most)
	}
	if err != nil {
		return nil, problemf(api.CodeInvalid, "the body did not arrive whole within %v", bodyWait)
	}
	return body.Bytes(), nil
}

// readSmall returns the body of a call that is denied, for the history, or nil if it is large or invalid.
func readSmall[T any](r *http.Request) *T {
	const most = 4 << 10
	text, problem := readBody(r, most, func(int) *api.Problem { return nil })
	var parsed any
	var body T
	if problem != nil || json.Unmarshal(text, &parsed) != nil || json.Unmarshal(text, &body) != nil {
		return nil
	}
	if len(huma.NewModelValidator().Validate(reflect.TypeFor[T](), parsed)) > 0 {
		return nil
	}
	return &body
}

func tooLarge(most int) *api.Problem {
	problem := problemf(api.CodeInvalid, "the request is over %d KiB", most>>10)
	if most == api.MaxBody {
		problem = problemf(api.CodeInvalid, "the request is over %d MiB; name nodes by ranges, as in n[0001-9600]", most>>20)
	}
	problem.Status = http.StatusRequestEntityTooLarge
	return problem
}

// measureJSON counts a text's objects and lists, and about all its values, without parsing it.
func measureJSON(text []byte) (objects, values int) {
	inString := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			inString = !inString
		case inString && c == '\\':
			i++
		case inString:
		case c == '{' || c == '[':
			objects++
			values++
		case c == ',':
			values++
		}
	}
	return objects, values
}

package apiserver

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

const (
	// compressFrom is the size from which an answer is worth compressing.
	compressFrom = 16 << 10

	// answerWait is how long a caller has to take an answer that is large.
	answerWait = time.Minute
)

// answer is an encoded T that any number of callers can be sent.
type answer[T any] struct {
	contentType string
	plain       []byte
	compressed  func() []byte         // nil if it is not worth it
	stream      func(io.Writer) error // if set, it writes the answer instead
}

func encode[T any](value T) *answer[T] {
	plain, _ := json.Marshal(value) // package api's types always encode
	a := &answer[T]{contentType: "application/json", plain: append(plain, '\n')}
	if len(plain) >= compressFrom {
		a.compressed = sync.OnceValue(func() []byte {
			var out bytes.Buffer
			zip, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed) // the level is valid
			_, _ = zip.Write(a.plain)                           // a buffer takes everything
			_ = zip.Close()
			return out.Bytes()
		})
	}
	return a
}

// ready compresses the answer now, so that this counts towards the turn that made it.
func (a *answer[T]) ready() *answer[T] {
	if a.compressed != nil {
		a.compressed()
	}
	return a
}

func (a *answer[T]) response() *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		body := a.plain
		if a.compressed != nil && strings.Contains(ctx.Header("Accept-Encoding"), "gzip") {
			ctx.SetHeader("Content-Encoding", "gzip")
			body = a.compressed()
		}
		_, w := humago.Unwrap(ctx)
		if a.stream != nil || len(body) >= compressFrom {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerWait)) // both protocols have deadlines
		}
		ctx.SetHeader("Content-Type", a.contentType)
		ctx.SetStatus(http.StatusOK)
		if a.stream != nil {
			_ = a.stream(w) // the caller has gone
		} else {
			_, _ = w.Write(body) // likewise
		}
	}}
}

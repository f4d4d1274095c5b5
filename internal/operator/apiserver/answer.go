package apiserver

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/klauspost/compress/gzip"
)

const (
	// compressFrom is the size from which an answer is worth compressing.
	compressFrom = 16 << 10

	// A caller has answerWait to take an answer that is large, or each streamPiece of a stream.
	answerWait, streamPiece = time.Minute, 64 << 10
)

// answer is an encoded T that any number of callers can be sent.
type answer[T any] struct {
	contentType string
	plain       []byte
	compressed  func() []byte         // nil if it is not worth it
	stream      func(io.Writer) error // if set, it writes the answer instead
}

func encode[T any](value T) *answer[T] {
	plain, err := json.Marshal(value)
	if err != nil { // it must not pass for an empty answer
		return &answer[T]{stream: func(io.Writer) error { return err }}
	}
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
		if len(body) >= compressFrom {
			allowAnswerWait(w)
		}
		ctx.SetHeader("Content-Type", a.contentType)
		ctx.SetStatus(http.StatusOK)
		if a.stream == nil {
			_, _ = w.Write(body) // the caller has gone
		} else if err := a.stream(patientWriter{w}); err != nil {
			panic(http.ErrAbortHandler) // or the part that was sent would end like a whole answer
		}
	}}
}

func allowAnswerWait(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerWait)) // both protocols have deadlines
}

// patientWriter gives up on a caller that has stopped reading, but not on a slow one.
type patientWriter struct{ to http.ResponseWriter }

func (w patientWriter) Write(data []byte) (written int, _ error) {
	for piece := range slices.Chunk(data, streamPiece) {
		allowAnswerWait(w.to)
		n, err := w.to.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

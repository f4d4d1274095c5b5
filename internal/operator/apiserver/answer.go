package apiserver

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"net/http"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"
)

// compressFrom is the size from which an answer is worth compressing.
const compressFrom = 16 << 10

// answer is an encoded T that any number of callers can be sent.
type answer[T any] struct {
	contentType string
	plain       []byte
	compressed  func() []byte // nil if it is not worth it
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

func (a *answer[T]) response() *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		body := a.plain
		if a.compressed != nil && strings.Contains(ctx.Header("Accept-Encoding"), "gzip") {
			ctx.SetHeader("Content-Encoding", "gzip")
			body = a.compressed()
		}
		ctx.SetHeader("Content-Type", a.contentType)
		ctx.SetStatus(http.StatusOK)
		_, _ = ctx.BodyWriter().Write(body) // the caller has gone
	}}
}

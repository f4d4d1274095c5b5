package apiserver

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// slowCaller takes 80 kB a second.
type slowCaller struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (c *slowCaller) SetWriteDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *slowCaller) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / 80_000)
	if time.Now().After(c.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return c.ResponseRecorder.Write(data)
}

func sendStream(to http.ResponseWriter, stream func(io.Writer) error) (aborted any) {
	defer func() { aborted = recover() }()
	(&answer[none]{stream: stream}).response().Body(humago.NewContext(new(huma.Operation), httptest.NewRequest(http.MethodGet, "/", nil), to))
	return nil
}

func TestAStreamThatFailsDoesNotEndLikeAWholeOne(t *testing.T) {
	if sendStream(httptest.NewRecorder(), func(io.Writer) error { return errors.New("the root stops") }) == nil {
		t.Error("the answer was not aborted")
	}
}

func TestASlowCallerGetsAllOfAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 11 << 20
		caller := &slowCaller{ResponseRecorder: httptest.NewRecorder()}
		aborted := sendStream(caller, func(w io.Writer) error {
			_, err := w.Write(make([]byte, size))
			return err
		})
		if aborted != nil || caller.Body.Len() != size {
			t.Errorf("it got %d bytes, and then %v", caller.Body.Len(), aborted)
		}
	})
}

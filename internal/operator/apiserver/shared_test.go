package apiserver

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAValueThatNobodyHasRenewedIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetches := 0
		s := shared[int]{gap: time.Second, kept: 5 * time.Second, fetch: func() (int, error) { fetches++; return fetches, nil }}
		for range 2 {
			if _, err := s.fresh(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(4 * time.Second)
		}
		if value, ok := s.latest(); !ok || value != 2 {
			t.Errorf("4 s after the second fetch, the latest is %d, %v", value, ok)
		}
		time.Sleep(3 * time.Second)
		if value, ok := s.latest(); ok {
			t.Errorf("7 s after the second fetch, %d is still kept", value)
		}
	})
}

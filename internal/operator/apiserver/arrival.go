package apiserver

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

type arrivalKey struct{}

type arrival struct {
	at   time.Time
	date int64 // that the sender gives, or 0
}

// timed notes when a call arrived, less any wait that its sender reports. Nothing
// that can wait may come before it, since a job's notice is dated by that time.
func timed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrived := time.Now()
		if millis, err := strconv.ParseInt(r.Header.Get(api.HeaderWaited), 10, 64); err == nil {
			arrived = arrived.Add(-time.Duration(min(max(millis, 0), api.MaxWaited)) * time.Millisecond)
		}
		date, _ := strconv.ParseInt(r.Header.Get(api.HeaderDate), 10, 64) // 0 if there is no number
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), arrivalKey{}, arrival{arrived, date})))
	})
}

// waited returns how long a call has been under way: at its client, at a root that passed it on, and here.
func waited(ctx context.Context) time.Duration {
	return time.Since(ctx.Value(arrivalKey{}).(arrival).at)
}

// date returns a request's time in Unix milliseconds. A notice tells of what has already happened, so no wait counts.
func (s *server) date(ctx context.Context, kind state.Kind) int64 {
	now := s.root.Now()
	if !kind.IsNotice() {
		return now.UnixMilli()
	}
	latest := now.Add(-waited(ctx)).UnixMilli()
	if given := ctx.Value(arrivalKey{}).(arrival).date; given > 0 {
		return min(max(given, latest-api.MaxWaited), latest)
	}
	return latest
}

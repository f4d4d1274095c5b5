package apiserver

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/joblog"
)

// Roots copy from each other what is not in the log: the records of ended jobs, and the leader's
// samples. They use these paths, which are no part of the API, and a key that only roots have.
const (
	recordsPath = "/roots/records"
	problemPath = "/roots/problem"
	samplesPath = "/roots/samples"
	keyHeader   = "Wattlease-Root-Key"

	// A rehearsal's roots have the same key, so a root also names its cluster.
	lineageHeader = "Wattlease-Lineage"

	samplesGap = time.Second
	copyWait   = 10 * time.Second
	maxCopied  = 16 << 20

	newRootWait = time.Second // its machine may well be off
)

func (s *server) isFromRoot(r *http.Request) bool {
	return subtle.ConstantTimeCompare([]byte(r.Header.Get(keyHeader)), []byte(s.root.PeerKey())) == 1
}

// lineageStatus is a conflict between roots of two clusters. An empty root neither copies nor is copied until it has joined one.
func lineageStatus(own uint64, header string) int {
	switch other, _ := strconv.ParseUint(header, 10, 64); {
	case own == 0 || other == 0:
		return http.StatusServiceUnavailable
	case own != other:
		return http.StatusConflict
	}
	return http.StatusOK
}

// forRoots serves what a function makes of a call's query.
func (s *server) forRoots(answer func(number func(name string) uint64) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !s.isFromRoot(r) {
			writeProblem(w, problemf(api.CodeForbidden, "only roots may call this"))
			return
		}
		if status := lineageStatus(s.root.Replicas().Lineage, r.Header.Get(lineageHeader)); status != http.StatusOK {
			w.WriteHeader(status)
			return
		}
		data, err := answer(func(name string) uint64 {
			n, _ := strconv.ParseUint(r.URL.Query().Get(name), 10, 64) // 0 is from the start
			return n
		})
		if err != nil {
			writeProblem(w, unreadable(err))
			return
		}
		_, _ = w.Write(data) // the other root asks again
	}
}

func (s *server) serveRoots(mux *http.ServeMux) {
	mux.Handle("GET "+vouchedPath, s.forRoots(func(func(string) uint64) ([]byte, error) { return json.Marshal(s.root.VouchedAdmin()) }))
	mux.Handle("GET "+problemPath, s.forRoots(func(func(string) uint64) ([]byte, error) { return []byte(s.root.Jobs().Problems()[0]), nil }))
	mux.Handle("GET "+recordsPath, s.forRoots(func(number func(string) uint64) ([]byte, error) {
		return s.root.Jobs().Feed(joblog.Cursor{Archive: number("archive"), Place: number("place")}), nil
	}))
	mux.Handle("GET "+samplesPath, s.forRoots(func(number func(string) uint64) ([]byte, error) {
		return json.Marshal(s.series.after(int64(number("since_ms"))))
	}))
}

func (s *server) askRoot(ctx context.Context, endpoint, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+endpoint+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(keyHeader, s.root.PeerKey())
	request.Header.Set(lineageHeader, strconv.FormatUint(s.root.Replicas().Lineage, 10))
	return s.peers.RoundTrip(request)
}

// holdsOtherCluster reports whether a root with this cluster's keys and another's data answers at an address, as in a rehearsal.
func (s *server) holdsOtherCluster(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), newRootWait) // a caller that hangs up must not skip the check
	defer cancel()
	response, err := s.askRoot(ctx, address, samplesPath)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusConflict
}

func (s *server) fetchFromRoot(id int, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(s.root.Context(), copyWait)
	defer cancel()
	response, err := s.askRoot(ctx, s.root.Find(id).Endpoint, path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusConflict {
		return nil, joblog.ErrForeign
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("root %d answered %s", id, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxCopied))
}

// pause reports whether the root still runs afterwards.
func (s *server) pause(d time.Duration) bool {
	select {
	case <-s.root.Context().Done():
		return false
	case <-time.After(d):
		return true
	}
}

// copyRecords has this root follow the archives of the others, whichever those are, until it stops.
func (s *server) copyRecords() {
	followed := map[int]context.CancelCauseFunc{}
	changed := s.followArchives(followed) // before anything asks whether the archive is whole
	go s.watchInvited()
	go func() {
		for {
			select {
			case <-changed:
				changed = s.followArchives(followed)
			case <-s.root.Context().Done():
				return
			}
		}
	}()
}

// followArchives brings followed up to date, and returns a channel that is closed when it may no longer be.
func (s *server) followArchives(followed map[int]context.CancelCauseFunc) <-chan struct{} {
	changed, status := s.root.Changed(), s.root.Replicas()
	for _, m := range status.Replicas {
		if m.ID == status.ID || followed[m.ID] != nil || m.Role == consensus.Invited { // which has nothing, and may never start
			continue
		}
		var ctx context.Context
		ctx, followed[m.ID] = context.WithCancelCause(s.root.Context())
		s.root.Jobs().Meet(m.ID)
		go s.root.Jobs().Copy(ctx, m.ID, func(after joblog.Cursor) ([]byte, error) {
			return s.fetchFromRoot(m.ID, fmt.Sprintf("%s?archive=%d&place=%d", recordsPath, after.Archive, after.Place))
		})
	}
	for id, end := range followed {
		if status.Member(id).Role == consensus.Outside {
			end(joblog.ErrRemoved)
			delete(followed, id)
		}
	}
	return changed
}

// addRecordsProblems notes the roots that cannot write their records of jobs.
func (s *server) addRecordsProblems(roots []api.Root, self int) {
	problems := s.root.Jobs().Problems()
	problems[self] = problems[0]
	for i, root := range roots {
		roots[i].RecordsProblem = problems[root.ID]
		if problem, invited := s.invitedProblems.Load(root.ID); invited {
			roots[i].RecordsProblem = problem.(string)
		}
	}
}

// watchInvited has a leader ask invited roots for their problems, since nobody follows their archives. It runs until the root stops.
func (s *server) watchInvited() {
	for s.pause(samplesGap) {
		status := s.root.Replicas()
		for _, m := range status.Replicas {
			if !status.Leading || m.Role != consensus.Invited || m.Phase == consensus.Missing {
				s.invitedProblems.Delete(m.ID)
			} else if problem, err := s.fetchFromRoot(m.ID, problemPath); err == nil {
				s.invitedProblems.Store(m.ID, string(problem))
			}
		}
	}
}

// copySamples keeps the leader's, so that a page has the same plot after an election. It runs until the root stops.
func (s *server) copySamples() {
	for s.pause(samplesGap) {
		status := s.root.Replicas()
		if !canForward(status) {
			continue
		}
		data, err := s.fetchFromRoot(status.Leader, fmt.Sprintf("%s?since_ms=%d", samplesPath, s.series.newest()))
		if err != nil {
			continue
		}
		var samples []api.Sample
		err = json.Unmarshal(data, &samples)
		if err == nil && !s.root.Replicas().Leading {
			s.series.add(samples...)
		}
	}
}

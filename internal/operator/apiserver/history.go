package apiserver

import (
	"context"
	"encoding/json"
	"io"

	"wattlease/internal/operator/api"
)

const (
	// historyPart is how many entries of the history are encoded at a time, and
	// entryBytes the most that one takes.
	historyPart = 100
	entryBytes  = 8 << 10
)

// history is sent in parts, so that a reader holds little memory however much it asks for.
func (s *server) history(ctx context.Context, in *api.HistoryQuery) (*answer[[]api.Entry], error) {
	if problem := holdMemory(ctx, min(in.Limit, historyPart)*entryBytes); problem != nil {
		return nil, problem
	}
	stream := func(w io.Writer) error { return s.writeHistory(ctx, w, *in) }
	return &answer[[]api.Entry]{contentType: "application/json", stream: stream}, nil
}

func (s *server) writeHistory(ctx context.Context, w io.Writer, q api.HistoryQuery) error {
	separator := byte('[')
	for limit := q.Limit; limit > 0; {
		q.Limit = min(limit, historyPart)
		var entries []api.Entry
		var part []byte
		err := s.inTurn(ctx, func() (err error) {
			entries = callerOf(ctx).seen.History(q)
			part, err = json.Marshal(entries)
			return err
		})
		if err != nil {
			return err
		}
		if len(entries) == 0 && separator != '[' {
			break
		}
		part[0], separator = separator, ','
		if _, err := w.Write(part[:len(part)-1]); err != nil { // without its closing bracket
			return err
		}
		if len(entries) < historyPart {
			break
		}
		limit, q.Before = limit-len(entries), entries[len(entries)-1].Revision
	}
	_, err := io.WriteString(w, "]\n")
	return err
}

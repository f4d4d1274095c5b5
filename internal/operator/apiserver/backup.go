package apiserver

import (
	"context"
	"io"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/backup"
	"wattlease/internal/root/joblog"
)

const noRecordsAdvice = "`wattlease backup --no-records` saves all else"

func (s *server) backup(ctx context.Context, in *struct {
	Records bool `query:"records" default:"true" doc:"Include the records of ended jobs, and the daily totals"`
}) (*answer[none], error) {
	if in.Records && s.copying() {
		return nil, problemf(api.CodeUnknown, "the leading root is still copying the others' records of jobs, so try again in a minute; %s", noRecordsAdvice)
	}
	file := &answer[none]{contentType: "application/gzip"}
	err := s.inTurn(ctx, func() error {
		var snapshot func() []byte
		if err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { snapshot = r.Snapshot() }); err != nil {
			return err
		}
		file.plain = backup.PackState(snapshot(), time.Now(), in.Records)
		return nil
	})
	if err == nil && in.Records {
		file.stream, err = s.followWithRecords(ctx, file.plain)
	}
	if err == nil {
		s.log.Info("a backup was taken", "actor", callerOf(ctx).Name)
	}
	return file, err
}

// followWithRecords returns what writes a whole file. It takes a turn for each batch, so that neither a full archive nor a slow
// caller holds up others. The first is read now, while a failure can still be explained; a later one leaves the file cut off.
func (s *server) followWithRecords(ctx context.Context, start []byte) (func(io.Writer) error, error) {
	s.root.Jobs().Flush(ctx)
	var cursor joblog.Cursor
	var packed []byte
	var more bool
	packNext := func() (err error) {
		packed, more, err = s.root.Jobs().Export(&cursor)
		packed = backup.PackRecords(packed)
		return err
	}
	if err := s.inTurn(ctx, packNext); err != nil {
		return nil, problemf(api.CodeUnknown, "%s; %s", unreadable(err).Message, noRecordsAdvice)
	}
	return func(w io.Writer) error {
		_, err := w.Write(append(start, packed...))
		for err == nil && more {
			if err = s.inTurn(ctx, packNext); err == nil {
				_, err = w.Write(packed)
			}
		}
		return err
	}, nil
}

package apiserver

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/backup"
	"wattlease/internal/root/joblog"
)

// withoutRecords explains why a backup cannot have the records of jobs.
func withoutRecords(err error) *api.Problem {
	problem := unreadable(err)
	problem.Message += "; `wattlease backup --no-records` saves all else"
	return problem
}

func (s *server) backup(ctx context.Context, in *struct {
	Records bool `query:"records" default:"true" doc:"Include the records of ended jobs, and the daily totals"`
}) (*answer[none], error) {
	if in.Records {
		_ = s.root.AwaitSaved(ctx, "") // the state has any run that has no record yet
	}
	file := &answer[none]{contentType: "application/gzip"}
	err := s.inTurn(ctx, func() error {
		var snapshot func() []byte
		if err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { snapshot = r.Snapshot() }); err != nil {
			return err
		}
		file.plain = backup.PackState(snapshot(), s.root.Now(), in.Records)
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
// caller holds up others. The first is read now, while a failure can still be explained; a later one aborts the answer.
func (s *server) followWithRecords(ctx context.Context, start []byte) (func(io.Writer) error, error) {
	if err := s.root.Jobs().AwaitWhole(ctx); err != nil {
		return nil, withoutRecords(err)
	}
	var cursor joblog.Cursor
	var batch func() []byte
	var more bool
	readNext := func() (err error) {
		batch, more, err = s.root.Jobs().Export(&cursor)
		return err
	}
	if err := s.inTurn(ctx, readNext); err != nil {
		return nil, withoutRecords(err)
	}
	return func(w io.Writer) error {
		_, err := w.Write(append(start, backup.PackRecords(batch())...))
		var sending errgroup.Group // one batch is packed and sent while the next is read
		for err == nil && more {
			if err = errors.Join(s.inTurn(ctx, readNext), sending.Wait()); err == nil {
				encoded := batch
				sending.Go(func() error {
					_, err := w.Write(backup.PackRecords(encoded()))
					return err
				})
			}
		}
		return errors.Join(err, sending.Wait())
	}, nil
}

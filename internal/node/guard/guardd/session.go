package guardd

import (
	"cmp"
	"errors"
	"io"
	"net"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/guard/link"
)

// requestGap spaces an agent's requests, and acceptGap the connections, since the guard outranks every job for the CPU.
const requestGap, acceptGap = time.Millisecond, 10 * time.Millisecond

// session is one agent's connection.
type session struct {
	conn     link.Conn
	statuses chan link.Status // holds the newest that has yet to be sent

	// These belong to the state machine's goroutine.
	told    link.Status
	handled uint64
	refusal error // of the newest write
}

func (d *daemon) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			go d.serve(&session{conn: link.Conn{Conn: conn}, statuses: make(chan link.Status, 1)})
		}
		time.Sleep(acceptGap)
	}
}

// serve lets an agent in, if it may come in, and takes its requests until it goes.
func (d *daemon) serve(s *session) {
	defer s.conn.Close()
	admitted := make(chan error, 1)
	if !d.do(func(now clock.Time) { admitted <- d.admit(now, s) }) {
		return
	}
	if err := <-admitted; err != nil {
		_ = s.conn.Send(link.Status{Failure: link.Failure(err)}) // an agent that has gone needs no reason
		return
	}
	gone, sent := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(sent)
		d.send(s, gone)
	}()
	if err := d.receive(s); !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
		d.warnSeldom("dropped the agent's connection", "error", err)
	}
	s.conn.Close()
	close(gone)
	<-sent // or it might save a floor after the next agent has been told of another
	d.do(func(clock.Time) { d.session = nil })
}

func (d *daemon) admit(now clock.Time, s *session) error {
	if d.session != nil {
		return errors.New("another agent is connected; stop that one first")
	}
	if !d.Admit(now) {
		return cmp.Or(d.failure(now), errors.New("the limits are still being lowered"))
	}
	d.session = s
	return nil
}

func (d *daemon) receive(s *session) error {
	for {
		var r link.Request
		if err := s.conn.Receive(&r); err != nil {
			return err
		}
		if err := r.Check(); err != nil {
			return err
		}
		d.do(func(now clock.Time) {
			d.noteAnswer(r.Setting.Until > now && r.Setting.Counted == d.config.Retiring)
			if s.handled++; r.Kind == link.Write {
				s.refusal = d.Write(now, r.Serial, r.Setting)
			} else {
				d.Extend(now, r.Serial, r.Setting)
			}
		})
		time.Sleep(requestGap)
	}
}

func (d *daemon) noteAnswer(answers bool) {
	if answers && !d.answered && d.config.Answered != nil {
		d.answered = true
		go d.config.Answered()
	}
}

// tell queues the guard's status for its agent, in place of any that the agent has been too slow to take.
func (d *daemon) tell(s *session, failure error) {
	status := link.Status{Hardware: d.hardware, Reading: d.Sense(), Handled: s.handled, Failure: link.Failure(cmp.Or(s.refusal, failure))}
	status.Reading.Retiring = d.config.Retiring
	if status.Setting, status.Serial = d.Read(); status == s.told {
		return
	}
	select {
	case <-s.statuses:
	default:
	}
	s.told = status
	s.statuses <- status
}

func (d *daemon) send(s *session, gone <-chan struct{}) {
	defer s.conn.Close()
	for described := false; ; {
		select {
		case status := <-s.statuses:
			// Once the agent knows of a lower floor, the old one is freed. The next guard must not bring it back.
			if err := d.floors.save(status.Setting.Floor); err != nil {
				d.warnSeldom("dropped the agent's connection, since its floor cannot be saved", "error", err)
				return
			}
			if described {
				status.Hardware = datasheet.Hardware{}
			}
			if described = true; s.conn.Send(status) != nil {
				return
			}
		case <-gone:
			return
		case <-d.done:
			return
		}
	}
}

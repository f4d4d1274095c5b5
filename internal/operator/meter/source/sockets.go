package source

import (
	"context"
	"errors"
	"hash/maphash"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

// mostSockets is how many ports all agents share, and so how many requests one agent may have under way.
const mostSockets = 64

// Sockets carries the datagrams of any number of agents over a few ports. An answer belongs to the request that is
// under way between its sender and that port, so a silent agent holds up no other. The zero value is ready for use.
type Sockets struct {
	mu        sync.Mutex
	open      [mostSockets]*net.UDPConn
	turns     map[netip.AddrPort]chan struct{} // each is full while its agent has a request at every port
	exchanges map[route]*exchange
}

type route struct {
	socket int
	agent  netip.AddrPort
}

var spreading = maphash.MakeSeed()

// dial returns a connection for one request, which must be closed. An agent mostly gets the same port, which spares a firewall's tables.
func (s *Sockets) dial(ctx context.Context, agent netip.AddrPort) (net.Conn, error) {
	turn := s.turnOf(agent)
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return nil, errors.New("the agent is too slow for all that is read from it")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	way := route{int(maphash.Comparable(spreading, agent) % mostSockets), agent}
	for s.exchanges[way] != nil {
		way.socket = (way.socket + 1) % mostSockets
	}
	if s.open[way.socket] == nil {
		socket, err := net.ListenUDP("udp", nil)
		if err != nil {
			<-turn
			return nil, err
		}
		s.open[way.socket] = socket
		go s.receive(way.socket, socket)
	}
	const queued = 4 // a late answer to an earlier request may come first
	e := &exchange{Conn: s.open[way.socket], socket: s.open[way.socket], agent: agent, answers: make(chan []byte, queued), end: func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.exchanges, way)
		<-turn
	}}
	s.exchanges[way] = e
	return e, nil
}

func (s *Sockets) turnOf(agent netip.AddrPort) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.turns == nil {
		s.turns, s.exchanges = map[netip.AddrPort]chan struct{}{}, map[route]*exchange{}
	}
	if s.turns[agent] == nil {
		s.turns[agent] = make(chan struct{}, mostSockets)
	}
	return s.turns[agent]
}

// receive ends when its socket is closed.
func (s *Sockets) receive(number int, socket *net.UDPConn) {
	for buffer := make([]byte, 1<<16); ; {
		n, from, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.mu.Lock()
		e := s.exchanges[route{number, netip.AddrPortFrom(from.Addr().Unmap(), from.Port())}]
		s.mu.Unlock()
		if e != nil {
			select {
			case e.answers <- slices.Clone(buffer[:n]):
			default:
			}
		}
	}
}

// Close frees the ports. A later request opens one again.
func (s *Sockets) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, socket := range s.open {
		if socket != nil {
			_ = socket.Close() // nothing was written that could be lost
			s.open[i] = nil
		}
	}
}

// exchange is one request's view of a shared socket. It has the methods of its own that the SNMP library calls.
type exchange struct {
	net.Conn
	socket   *net.UDPConn
	agent    netip.AddrPort
	answers  chan []byte
	deadline time.Time
	end      func()
}

func (e *exchange) Write(datagram []byte) (int, error) {
	return e.socket.WriteToUDPAddrPort(datagram, e.agent)
}

func (e *exchange) Read(into []byte) (int, error) {
	select {
	case answer := <-e.answers:
		return copy(into, answer), nil
	case <-time.After(time.Until(e.deadline)):
		return 0, os.ErrDeadlineExceeded
	}
}

func (e *exchange) SetDeadline(t time.Time) error {
	e.deadline = t
	return nil
}

func (e *exchange) Close() error {
	e.end()
	return nil
}

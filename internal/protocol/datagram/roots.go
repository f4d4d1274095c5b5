package datagram

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const (
	// startWait is how long a starting loop waits for the roots' names. A working
	// name server answers sooner, so the first messages reach every root; a silent
	// one costs no more than this.
	startWait = 50 * time.Millisecond

	// A name is looked up again only when something has been sent to the roots since,
	// so that thousands of nodes that hold leases ask the name server nothing. The gap
	// doubles from the first to the last: it trades a quick find against its load.
	firstLookupGap, lastLookupGap = 250 * time.Millisecond, 10 * time.Second
)

// Lookup returns a host's addresses.
type Lookup func(ctx context.Context, host string) ([]netip.Addr, error)

func systemLookup(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}

// Directory keeps the list of roots.
type Directory interface {
	Addresses() []string       // at most twice wire.MaxRoots, of which any may be empty
	Lists(address string) bool // whether a root has served there
	Version() wire.RootsVersion
	Latest() (_ wire.RootsVersion, proof uint64) // it is after Version if a later list was cleared
	Learn(list wire.RootList, fromRoot bool) (isNews bool)
	Admits(f lease.Fence, wall uint64) bool // whether that epoch may lead; wall is as in Fence.Misdated
	Save() error
}

// knownRoots is where a loop's roots are.
type knownRoots struct {
	listed    []string
	roots     []netip.AddrPort // in the same order
	others    []netip.AddrPort // likewise, a name's address of the other IP family; see families.go
	rootNames []rootName
	endNames  context.CancelFunc // stops following those
}

// rootName is a root that is known by its host's name.
type rootName struct {
	index        int // into its list
	found, other *netip.AddrPort
	host, port   string
	used         chan struct{} // holds a token if a root was sent something since the last lookup
}

// Roots returns the roots' addresses, for use on the loop's goroutine. The loop updates this very slice as names
// resolve or move and as roots come and go, so keep it and not a copy. Send ignores the zero addresses in it.
func (l *Loop) Roots() []netip.AddrPort { return l.roots }

func (l *Loop) parseRoots() error {
	listed, places := l.config.Roots, len(l.config.Roots)
	if l.config.Directory != nil {
		listed, places = l.config.Directory.Addresses(), 2*wire.MaxRoots
	}
	l.listed, l.roots = make([]string, places), make([]netip.AddrPort, places)
	l.others = make([]netip.AddrPort, places)
	return l.listRoots(listed)
}

// listRoots keeps the address of a name that has not changed.
func (l *Loop) listRoots(listed []string) error {
	l.rootNames = nil
	for i, root := range append(slices.Clone(listed), make([]string, len(l.roots)-len(listed))...) {
		addr, err := netip.ParseAddrPort(root)
		if root != l.listed[i] {
			l.listed[i], l.roots[i], l.others[i] = root, addr, netip.AddrPort{}
		}
		if err == nil || root == "" {
			continue
		}
		host, port, err := net.SplitHostPort(root)
		if err != nil {
			return err
		}
		l.rootNames = append(l.rootNames, rootName{i, &l.roots[i], &l.others[i], host, port, make(chan struct{}, 1)})
	}
	return nil
}

// learner takes the lists of roots out of a Handler's messages, and keeps other clusters than the directory's from leading it.
type learner struct {
	Handler
	directory Directory
	learn     func(from netip.AddrPort, list wire.RootList)
}

func (l learner) Receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.RootsForNode:
		l.learn(from, m.List)
	case *wire.RootsForManager:
		l.learn(from, m.List)
	default:
		if l.admits(m) {
			l.Handler.Receive(now, from, m)
		}
	}
}

// admits judges the messages by which a manager or an agent takes up an epoch, or stays in one.
func (l learner) admits(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Welcome:
		return m.Follower || l.directory.Admits(m.Leader, m.WallFor(l.directory.Version().Epoch))
	case *wire.Offer:
		return l.directory.Admits(m.Leader, 0)
	case *wire.Call:
		return l.directory.Admits(m.Fence, m.WallFor(l.directory.Version().Epoch)) && !l.lacksAChange(m.Roots)
	case *wire.Grant:
		return l.directory.Admits(m.Fence, 0)
	default:
		return true
	}
}

// lacksAChange reports whether a manager's roots lack a change of the roots that this agent knows of. They have then
// been rolled back, and may lease an old cap. A manager that has only yet to hear of the change calls again.
func (l learner) lacksAChange(callers wire.RootsVersion) bool {
	own, _ := l.directory.Latest()
	return own.Epoch == callers.Epoch && own.After(callers)
}

func (l *Loop) learnRoots(ctx context.Context, from netip.AddrPort, list wire.RootList) {
	directory, log := l.config.Directory, l.config.Log
	if !directory.Learn(list, l.isListed(from)) {
		return
	}
	if directory.Version() != list.RootsVersion {
		log.Warn("a cluster that has none of today's roots is taken for a rehearsal, and ignored. If it is the true one, put its roots in the cluster file, "+
			"empty this process's cache, and restart it", slog.Any("roots", list.Addresses))
		return
	}
	if l.FollowDirectory(ctx) {
		log.Info("the roots have changed", slog.Any("roots", list.Addresses))
	}
	go func() {
		if err := directory.Save(); err != nil {
			log.Warn("the list of roots cannot be kept, so put it in the cluster file before this process restarts", slog.Any("cause", err))
		}
	}()
}

// FollowDirectory takes up the directory's roots, and reports whether they have changed. The loop does that itself for
// the lists that it gets, so only one that shares its directory with others needs a call, on the loop's goroutine.
func (l *Loop) FollowDirectory(ctx context.Context) (changed bool) {
	listed := l.config.Directory.Addresses()
	if slices.Equal(listed, l.listed[:len(listed)]) && !slices.ContainsFunc(l.listed[len(listed):], func(root string) bool { return root != "" }) {
		return false
	}
	if err := l.listRoots(listed); err != nil {
		l.config.Log.Warn("a root's address cannot be used", slog.Any("cause", err))
	}
	l.endNames()
	l.followNames(ctx, func() {})
	return true
}

// followNames calls tried once for each name, after its first lookup.
func (l *Loop) followNames(ctx context.Context, tried func()) {
	ctx, l.endNames = context.WithCancel(ctx)
	for _, name := range l.rootNames {
		go l.follow(ctx, name, sync.OnceFunc(tried))
	}
}

// UseSite is for a hall's root, whose own roots are its site's. It must be called on the loop's goroutine.
// It takes the hall's key and the site's addresses, follows those until ctx ends, and returns Roots.
func (l *Loop) UseSite(ctx context.Context, key seal.Key, roots []string) []netip.AddrPort {
	l.config.Sealer.UseSiteKey(key)
	l.useBothFamilies()
	l.config.Roots = roots
	if err := l.parseRoots(); err != nil {
		l.config.Log.Warn("an address of the site cannot be used", slog.Any("cause", err))
	}
	l.followNames(ctx, func() {})
	return l.roots
}

// findRoots follows each name on a goroutine of its own, so that one which does
// not resolve delays no other. They end with ctx.
func (l *Loop) findRoots(ctx context.Context) {
	starting, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	tried := make(chan struct{}, len(l.rootNames))
	l.followNames(ctx, func() { tried <- struct{}{} })
	for range l.rootNames {
		select {
		case <-tried:
		case <-starting.Done():
		}
	}
}

// follow keeps one root's address up to date. While lookups fail, the last
// address stays in use.
func (l *Loop) follow(ctx context.Context, name rootName, tried func()) {
	log := l.config.Log.With(slog.Int("root", name.index%wire.MaxRoots+1), slog.String("name", name.host))
	var known, knownOther netip.AddrPort
	var failing bool
	for gap := firstLookupGap; ; gap = min(2*gap, lastLookupGap) {
		addr, other, err := name.resolve(ctx, l.config.Lookup, l.hasRouteTo)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && !failing:
			log.Warn("a root's name does not resolve; going on, and trying again", slog.Any("cause", err))
		case err == nil && (failing || addr != known || other != knownOther):
			log.Info("found a root", slog.Any("address", addr))
			known, knownOther = addr, other
			_ = l.Post(ctx, func() { // fails only if the loop has ended
				if ctx.Err() == nil { // or the place may be another root's by now
					*name.found, *name.other = addr, other
				}
			})
		}
		failing = err != nil
		tried()
		if !name.await(ctx, gap) {
			return
		}
	}
}

// hasRouteTo reports whether the loop's socket could send to an address. It sends nothing.
func (l *Loop) hasRouteTo(ip netip.Addr) bool {
	const anyPort = 9
	from := &net.UDPAddr{IP: l.config.Addr.Addr().AsSlice(), Zone: l.config.Addr.Addr().Zone()}
	conn, err := net.DialUDP("udp", from, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, anyPort)))
	return err == nil && conn.Close() == nil
}

// resolve prefers an address to which there is a route, and among those IPv4. other is an IPv6 one, if there are routes to both kinds.
func (n rootName) resolve(ctx context.Context, lookup Lookup, hasRouteTo func(netip.Addr) bool) (addr, other netip.AddrPort, _ error) {
	ips, err := lookup(ctx, n.host)
	if err != nil {
		return addr, other, err
	}
	if len(ips) == 0 {
		return addr, other, errors.New("it has no address")
	}
	routed := slices.DeleteFunc(slices.Clone(ips), func(ip netip.Addr) bool { return !hasRouteTo(ip.Unmap()) })
	if len(routed) > 0 {
		ips = routed
	}
	first4 := slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() })
	addr, err = netip.ParseAddrPort(net.JoinHostPort(ips[max(first4, 0)].Unmap().String(), n.port))
	if first6 := slices.IndexFunc(routed, func(ip netip.Addr) bool { return ip.Unmap().Is6() }); first4 >= 0 && first6 >= 0 {
		other = netip.AddrPortFrom(routed[first6], addr.Port())
	}
	return addr, other, err
}

// await returns once the gap has passed and the roots have been sent something,
// or false if ctx ends first.
func (n rootName) await(ctx context.Context, gap time.Duration) bool {
	select {
	case <-time.After(gap):
	case <-ctx.Done():
	}
	select {
	case <-n.used:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// useRoots notes that a message is meant for a root, and has it ask for any later list of them.
func (l *Loop) useRoots(to netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		m.Roots, m.Cleared, _ = l.rootsQuery(to)
	case *wire.Announce:
		m.Roots, m.Cleared, m.Proof = l.rootsQuery(to)
	}
	for _, name := range l.rootNames {
		select {
		case name.used <- struct{}{}:
		default:
		}
	}
}

func (l *Loop) rootsQuery(to netip.AddrPort) (query wire.RootsQuery, cleared wire.RootsVersion, proof uint64) {
	if l.config.Directory == nil || !to.IsValid() || !slices.Contains(l.roots, to) {
		return query, cleared, 0
	}
	query = wire.RootsQuery{Asks: true, Unlisted: !l.isListed(to), Has: l.config.Directory.Version()}
	latest, proof := l.config.Directory.Latest()
	if latest.After(query.Has) {
		cleared = latest
	}
	return query, cleared, proof
}

// nameRoots has a call say which roots its manager knows.
func (l *Loop) nameRoots(call *wire.Call) {
	if l.config.Directory != nil {
		call.Roots = l.config.Directory.Version().Later(wire.RootsVersion{Epoch: call.Fence.Epoch})
	}
}

// isListed reports whether an address is on the directory's list of roots, and not only in the cluster file.
func (l *Loop) isListed(addr netip.AddrPort) bool {
	i := slices.Index(l.roots[:wire.MaxRoots], addr)
	return i >= 0 && l.config.Directory.Lists(l.listed[i])
}

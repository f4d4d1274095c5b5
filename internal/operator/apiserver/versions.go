package apiserver

import (
	"crypto/x509"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// versionsLife is how often the leader asks the roots what they run.
const versionsLife = 5 * time.Second

// followVersions runs until the root stops.
func (s *server) followVersions(ca *x509.CertPool) {
	roots, _ := client.New(client.Config{Roots: s.root.Cluster().Roots, CA: ca, ServerName: cluster.ServerName}) // there are roots
	defer roots.Close()
	ctx := s.root.Context()
	var asked time.Time
	for tick := time.Tick(time.Second); ctx.Err() == nil; <-tick {
		if !s.root.Replicas().Leading {
			s.described.Store(nil)
		} else if time.Since(asked) >= versionsLife {
			asked = time.Now()
			s.described.Store(new(roots.Roots(ctx, 0)))
		}
	}
}

// addVersions says what the other roots run, as far as that is known.
func (s *server) addVersions(roots []api.Root) {
	described := s.described.Load()
	if described == nil {
		return
	}
	for i, root := range roots {
		if root.Version == "" && root.State != api.RootMissing {
			roots[i].Version = (*described)[i].Version
		}
	}
}

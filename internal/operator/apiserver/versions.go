package apiserver

import (
	"crypto/x509"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/root/consensus"
)

// versionsLife is how often the leader asks the roots what they run.
const versionsLife = 5 * time.Second

// followVersions runs until the root stops. A root that the others ignore asks them too, since its number may be another's by now.
func (s *server) followVersions(ca *x509.CertPool) {
	ctx := s.root.Context()
	var asked time.Time
	for tick := time.Tick(time.Second); ctx.Err() == nil; <-tick {
		status := s.root.Replicas()
		if !status.Leading {
			s.described.Store(nil)
		}
		if !status.Leading && status.Waiting == "" || time.Since(asked) < versionsLife {
			continue
		}
		asked = time.Now()
		var described []api.Root
		for _, probe := range s.askRoots(ca) {
			described = append(described, probe.Root)
			if self := api.FindRoot(probe.Health.Roots, status.ID); probe.Health.Ready && self.Added && !status.Leading {
				s.root.StopUnlessAt(self.Address)
			}
		}
		s.described.Store(&described)
	}
}

// askRoots has each root describe itself, wherever it is now.
func (s *server) askRoots(ca *x509.CertPool) []client.Probe {
	config := client.Config{CA: ca, ServerName: cluster.ServerName, Roots: make([]string, consensus.MaxReplicas)}
	for _, replica := range s.root.Replicas().Replicas {
		config.Roots[replica.ID-1] = s.root.Find(replica.ID).Endpoint
	}
	roots, _ := client.New(config) // there are roots
	defer roots.Close()
	return roots.ProbeRoots(s.root.Context(), versionsLife)
}

// addVersions says what the other roots run, as far as that is known.
func (s *server) addVersions(roots []api.Root) {
	described := s.described.Load()
	if described == nil {
		return
	}
	for i, root := range roots {
		if root.Version == "" && root.State != api.RootMissing {
			roots[i].Version = api.FindRoot(*described, root.ID).Version
		}
	}
}

package lab

import (
	"context"
	"fmt"
	"path/filepath"
	"reflect"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/client"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/verify/lab/child"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/scenario"
)

// group is one of a run's clusters: the only one, or the site, or a hall.
type group struct {
	number int
	own    *scenario.Scenario
	config *cluster.Config
	secret seal.Key
	access client.Config
	client *client.Client
}

// clusterDir returns a cluster's directory. Those of halls lie in the site's.
func clusterDir(top string, m *scenario.Machine, number int) string {
	if number == scenario.Top {
		return top
	}
	return filepath.Join(top, cluster.HallsDir, m.Halls[number-1].Name)
}

func clusterConfig(top string, whole *scenario.Scenario, l layout.Layout, number int) cluster.Config {
	s := whole.Cluster(number)
	m := &s.Machine
	config := cluster.Config{Dir: clusterDir(top, &whole.Machine, number), Roots: l.RootAddrs(number), Cap: m.Cap, Feed: s.Feed(), IsSite: m.Nodes == 0}
	if config.IsSite {
		return config
	}
	config.Nodes, config.EnclaveSize, config.FollowJobs = m.AllNodes(), m.EnclaveSize, m.FollowJobs
	config.Min, config.Max, config.Device, config.Holds = m.Min, m.Max, m.Device, m.Holds
	for i, t := range m.Types {
		// A scenario's types may have any name or none, and a cluster's may not.
		config.Types = append(config.Types, cluster.Type{Name: fmt.Sprint("type", i+1), Nodes: m.Hostlist(t.Nodes), Sheet: t.Sheet, Holds: t.Holds})
	}
	for _, c := range m.Circuits {
		config.Circuits = append(config.Circuits, cluster.Circuit{Name: c.Name, Nodes: m.Hostlist(c.Nodes), Limit: c.Limit})
	}
	return config
}

func createClusters(top string, s *scenario.Scenario, l layout.Layout) error {
	for number := range l.Clusters() {
		if _, _, err := cluster.Create(clusterConfig(top, s, l, number)); err != nil {
			return err
		}
	}
	return nil
}

// loadClusters reads what createClusters wrote, and makes the clients.
func (r *run) loadClusters(top string) (err error) {
	for number := range r.layout.Clusters() {
		g := &group{number: number, own: r.Scenario.Cluster(number)}
		if g.config, err = cluster.Load(clusterDir(top, &r.Scenario.Machine, number)); err != nil {
			return err
		}
		want := clusterConfig(top, r.Scenario, r.layout, number)
		want.Dir, want.AdminHash = g.config.Dir, g.config.AdminHash
		if err := want.Complete(); err != nil {
			return err
		}
		if !reflect.DeepEqual(&want, g.config) {
			return fmt.Errorf("%s was made for other machines or another scenario; run `wattlease lab prepare` again", top)
		}
		if err := g.connect(); err != nil {
			return err
		}
		r.groups = append(r.groups, g)
	}
	return nil
}

func (g *group) connect() (err error) {
	if g.secret, err = g.config.RootSecret(); err != nil {
		return err
	}
	admin := cli.Connection{Cluster: g.config.Dir, TokenFile: g.config.AdminTokenFile()}
	if g.access, err = admin.Config(); err != nil {
		return err
	}
	own := g.access
	own.UserAgent = child.OwnAgent
	g.client, err = client.New(own)
	return err
}

// admitHalls brings each hall under the site, as an operator would.
func (r *run) admitHalls(ctx context.Context) error {
	var all errgroup.Group
	site, own := r.groups[scenario.Top], api.Change{Reason: child.OwnReason}
	for i, h := range r.Scenario.Machine.Halls {
		all.Go(func() error {
			hall, join := r.groups[i+1], api.JoinSite{Change: own}
			_, err := site.client.AddHall(ctx, api.SetBase{Change: own, Name: h.Name, BaseW: int64(h.Base)})
			if err == nil {
				join.Ticket, err = site.client.Ticket(ctx, h.Name)
			}
			var saved api.Saved
			if err == nil {
				saved, err = hall.client.JoinSite(ctx, join)
			}
			if err == nil {
				_, err = hall.client.WaitDone(ctx, saved.Revision)
			}
			if err != nil {
				return fmt.Errorf("hall %s did not join the site: %w", h.Name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

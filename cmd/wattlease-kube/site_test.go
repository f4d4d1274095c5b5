package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// site is a control plane with the shipped manifests, beside three roots. Their programs are those of the image.
type site struct {
	*plane
	bin, cluster string
	admin        *client.Client
}

func newSite(tb testing.TB, nodes int) *site {
	s := &site{plane: newPlane(tb)}
	s.bin, s.cluster = filepath.Join(s.dir, "bin"), filepath.Join(s.dir, "cluster")
	s.run("../../packaging/kubernetes/stage.sh", s.dir)
	roots := []string{clustertest.FreeAddress(tb), clustertest.FreeAddress(tb), clustertest.FreeAddress(tb)}
	s.run(s.bin+"/wattlease", "init", s.cluster, fmt.Sprintf("--nodes=n[0001-%04d]", nodes), fmt.Sprintf("--cap=%dW", nodes*mostW), "--roots="+strings.Join(roots, ","))
	for id := 1; id <= len(roots); id++ {
		s.wattlease("root", "--create", fmt.Sprintf("--cap=%dW", nodes*mostW), fmt.Sprint("--id=", id), fmt.Sprint("--data=root-", id))
	}
	var err error
	s.admin, err = (&cli.Connection{Cluster: s.cluster, Timeout: poll.Patience}).Client()
	s.check(err)
	tb.Cleanup(s.admin.Close)
	s.run(s.bin+"/wattlease", "token", "create", "kube", "--role=scheduler", "--out", filepath.Join(s.dir, "kube.token"), "--cluster", s.cluster, "--timeout=1m")
	s.write("cluster/priorityclasses.yaml", "urgent: high\nmisspelt: low\n")

	s.kubectl("apply", "-k", "../../packaging/kubernetes")
	s.writeKubeconfig("connector", s.kubectl("create", "token", "-n", "wattlease", "wattlease-kube"))
	s.create("/apis/scheduling.k8s.io/v1/priorityclasses", `{"metadata": {"name": "urgent"}, "value": 1000}`)
	return s
}

func (s *site) wattlease(args ...string) {
	s.start(append(append([]string{s.bin + "/wattlease"}, args...), "--cluster", s.cluster)...)
}

// connect starts a connector that has only the manifests' rights.
func (s *site) connect() process {
	return s.start(s.bin+"/wattlease-kube", "--cluster", s.cluster, "--token-file=kube.token", "--kubeconfig=connector")
}

// checkCommands fails unless each container's program takes its flags.
func (s *site) checkCommands() {
	const words = `{range .items[*].spec.template.spec.containers[*]}{.command[*]} {.args[*]}{"\n"}{end}`
	lines := strings.Split(s.kubectl("get", "deployments,daemonsets", "-A", "-o=jsonpath="+words), "\n")
	for _, line := range lines {
		s.run(strings.Fields(s.bin + "/" + line + " --help")...)
	}
	if len(lines) != 3 {
		s.Errorf("the manifests run %q", lines)
	}
}

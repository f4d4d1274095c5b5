package main

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/installed"
	"wattlease/internal/testutil/poll"
)

// plane is a real control plane with no kubelet. The test plays that.
type plane struct {
	testing.TB
	dir, address, etcd string
	http               *http.Client
	killServer         func()
}

func newPlane(tb testing.TB) *plane {
	for _, name := range []string{"etcd", "kube-apiserver", "kube-scheduler", "kube-controller-manager", "kubectl"} {
		installed.Program(tb, name)
	}
	p := &plane{TB: tb, dir: tb.TempDir(), address: clustertest.FreeAddress(tb), etcd: "http://" + clustertest.FreeAddress(tb)}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	p.check(err)
	p.write("accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	p.write("tokens.csv", "test,admin,1,system:masters\n")
	p.writeKubeconfig("admin", "test")
	peer := "http://" + clustertest.FreeAddress(tb)
	p.start("etcd", "--data-dir=etcd", "--unsafe-no-fsync", "--listen-client-urls="+p.etcd, "--advertise-client-urls="+p.etcd,
		"--listen-peer-urls="+peer, "--initial-advertise-peer-urls="+peer, "--initial-cluster=default="+peer)
	p.startServer()
	return p
}

func (p *plane) check(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *plane) await(what string, holds func() bool) {
	p.Helper()
	if !poll.Until(holds) {
		p.Fatal("gave up waiting for ", what)
	}
}

func (p *plane) write(name, content string) {
	p.check(os.WriteFile(filepath.Join(p.dir, name), []byte(content), 0o600))
}

func (p *plane) writeKubeconfig(name, token string) {
	p.write(name, fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "c", "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
		"clusters": [{"name": "c", "cluster": {"server": "https://%s", "certificate-authority": "certs/apiserver.crt"}}], "users": [{"name": "u", "user": {"token": %q}}]}`, p.address, token))
}

// process ends with the test.
type process struct {
	pid  int
	log  string
	kill func()
}

func (r process) said() string {
	said, _ := os.ReadFile(r.log) // it has been created
	return string(said)
}

func (p *plane) start(args ...string) process {
	log, err := os.CreateTemp(p.dir, "log")
	p.check(err)
	defer log.Close()
	command := exec.Command(args[0], args[1:]...)
	command.Dir, command.Stdout, command.Stderr = p.dir, log, log
	command.Env = append(os.Environ(), "CACHE_DIRECTORY="+p.dir)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	p.check(command.Start())
	r := process{command.Process.Pid, log.Name(), sync.OnceFunc(func() {
		_ = command.Process.Kill() // it may have failed by itself
		_ = command.Wait()
	})}
	p.Cleanup(func() {
		if r.kill(); p.Failed() {
			said := r.said()
			p.Logf("the log of %s ends:\n%s", args[0], said[max(len(said)-1500, 0):])
		}
	})
	return r
}

func (p *plane) startServer() {
	host, port, _ := net.SplitHostPort(p.address)
	p.killServer = p.start("kube-apiserver", "--etcd-servers="+p.etcd, "--bind-address="+host, "--advertise-address="+host, "--secure-port="+port,
		"--endpoint-reconciler-type=none", "--cert-dir=certs", "--token-auth-file=tokens.csv", "--authorization-mode=RBAC", "--allow-privileged",
		"--service-account-issuer=test", "--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key",
		"--disable-admission-plugins=ServiceAccount,TaintNodesByCondition").kill
	p.await("the API server", func() bool {
		trusted := x509.NewCertPool()
		certificate, _ := os.ReadFile(filepath.Join(p.dir, "certs/apiserver.crt")) // it is written at the first start
		if !trusted.AppendCertsFromPEM(certificate) {
			return false
		}
		if p.http != nil {
			p.http.CloseIdleConnections()
		}
		p.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, ForceAttemptHTTP2: true}, Timeout: poll.Patience}
		return p.try(http.MethodGet, "/readyz", "", nil) == nil
	})
}

func (p *plane) startControllers() {
	common := []string{"--kubeconfig=admin", "--leader-elect=false", "--secure-port=0"}
	p.start(append([]string{"kube-scheduler"}, common...)...)
	p.start(append([]string{"kube-controller-manager", "--controllers=job"}, common...)...)
}

func (p *plane) try(method, path, body string, answer any) error {
	request, err := http.NewRequestWithContext(p.Context(), method, "https://"+p.address+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer test")
	if request.Header.Set("Content-Type", "application/json"); method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := p.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s", method, path, text)
	}
	if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

func (p *plane) create(path, format string, values ...any) {
	p.Helper()
	p.check(p.try(http.MethodPost, path, fmt.Sprintf(format, values...), nil))
}

func (p *plane) kubectl(args ...string) string {
	p.Helper()
	return p.run(append([]string{"kubectl", "--kubeconfig", filepath.Join(p.dir, "admin"), "--cache-dir", p.dir, "--warnings-as-errors"}, args...)...)
}

func (p *plane) run(args ...string) string {
	p.Helper()
	command := exec.CommandContext(p.Context(), args[0], args[1:]...)
	var complaint bytes.Buffer
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		p.Fatalf("%q: %v\n%s", args, err, &complaint)
	}
	return strings.TrimSpace(string(out))
}

// report says, as a kubelet would, that a pod has started, or has ended too.
func (p *plane) report(namespace, name string, started, ended time.Time) error {
	phase, state := "Running", fmt.Sprintf(`"running": {"startedAt": %q}`, started.Format(time.RFC3339))
	if !ended.IsZero() {
		phase, state = "Succeeded", fmt.Sprintf(`"terminated": {"exitCode": 0, "startedAt": %q, "finishedAt": %q}`, started.Format(time.RFC3339), ended.Format(time.RFC3339))
	}
	return p.try(http.MethodPatch, fmt.Sprintf("/api/v1/namespaces/%s/pods/%s/status", namespace, name),
		fmt.Sprintf(`{"status": {"phase": %q, "containerStatuses": [{"name": "main", "state": {%s}}]}}`, phase, state), nil)
}

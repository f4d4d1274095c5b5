package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/client"
)

// The machine. Its jobs want more than either cap, so every lowering cuts every node.
const (
	nodes    = 9600
	jobNodes = 32
	capW     = 24_000_000
	lowCapW  = 22_000_000
	allNodes = "n[0001-9600]"
)

func scenario(length time.Duration) string {
	var text strings.Builder
	fmt.Fprintf(&text, "name: overload\nduration: %vs\n", length.Seconds())
	fmt.Fprintf(&text, "machine: {nodes: %d, cap: %dW, enclave_size: 256, roots: 5, managers: 20, nodes_per_process: 100}\njobs:\n", nodes, capW)
	for first := 1; first < nodes; first += jobNodes {
		fmt.Fprintf(&text, "  - {id: j%d, start: 0s, end: %vs, power: 2800W, spread: 0.03, noise: 0.01, nodes: \"n[%04d-%04d]\"}\n",
			first, length.Seconds(), first, first+jobNodes-1)
	}
	return text.String()
}

// lab is a run of `wattlease lab run`, which any version of the program has.
type lab struct {
	cluster string // its directory
	admin   client.Config

	command      *exec.Cmd
	dir, out     string
	kept         bool
	report       bytes.Buffer
	lastProgress chan string
	firstTerm    int
}

type labResult struct {
	elections, floorDrops int
	peakBytes             uint64 // of any root
}

// startLab returns once the jobs have their watts. keep may be empty.
func startLab(binary, keep, name string, length time.Duration) (_ *lab, err error) {
	l := &lab{kept: keep != "", lastProgress: make(chan string, 1)}
	if l.dir, err = os.MkdirTemp(keep, name+"-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			l.close()
		}
	}()
	file := filepath.Join(l.dir, "scenario.yaml")
	if err := os.WriteFile(file, []byte(scenario(length)), 0o600); err != nil {
		return nil, err
	}
	l.out = filepath.Join(l.dir, "record")
	l.command = exec.Command(binary, "lab", "run", file, "--json", "--out", l.out)
	if l.kept {
		l.command.Args = append(l.command.Args, "--profile", filepath.Join(l.dir, "profiles"))
	}
	l.command.Stdout, l.command.SysProcAttr = &l.report, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	progress, err := l.command.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := l.command.Start(); err != nil {
		return nil, err
	}
	announced := make(chan string, 1)
	go l.readProgress(progress, announced)
	if l.cluster = <-announced; l.cluster == "" {
		return nil, errors.New("the lab did not start: " + <-l.lastProgress)
	}
	time.Sleep(time.Second)
	if l.admin, err = adminOf(l.cluster); err != nil {
		return nil, err
	}
	l.firstTerm, err = l.term()
	return l, err
}

func adminOf(dir string) (client.Config, error) {
	return (&cli.Connection{Cluster: dir, TokenFile: filepath.Join(dir, "admin.token")}).Config()
}

func (l *lab) readProgress(progress io.Reader, announced chan<- string) {
	defer close(announced)
	last := ""
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		last = lines.Text()
		if _, after, found := strings.Cut(last, "WATTLEASE_CLUSTER="); found {
			announced <- strings.Fields(after)[0]
		}
	}
	l.lastProgress <- last
}

// term returns the highest consensus term in the roots' logs. Each election raises it.
func (l *lab) term() (highest int, _ error) {
	logs, _ := filepath.Glob(filepath.Join(l.out, "logs", "root*")) // the pattern is valid
	for _, log := range logs {
		text, err := os.ReadFile(log)
		if err != nil {
			return 0, err
		}
		for _, match := range termPattern.FindAllSubmatch(text, -1) {
			term, _ := strconv.Atoi(string(match[1])) // it is digits
			highest = max(highest, term)
		}
	}
	if highest == 0 {
		return 0, errors.New("the roots' logs name no term")
	}
	return highest, nil
}

var termPattern = regexp.MustCompile(`root leads".* term=(\d+)`)

// finish waits for the run's end. The audit's verdict is of no use, since the
// record lacks the load's changes, but it counts the leases that ran out.
func (l *lab) finish() (result labResult, _ error) {
	time.Sleep(time.Second)
	term, err := l.term() // before the end, at which the leader hands over
	if err != nil {
		return result, err
	}
	last := <-l.lastProgress
	_ = l.command.Wait()
	var report struct {
		Scores *struct {
			FloorDrops int `json:"floor_drops"`
		} `json:"scores"`
	}
	if json.Unmarshal(l.report.Bytes(), &report) != nil || report.Scores == nil {
		return result, errors.New("the lab gave no scores: " + last)
	}
	var usage struct {
		Roles map[string]struct {
			Peak uint64 `json:"peak_rss_bytes"`
		} `json:"roles"`
	}
	text, err := os.ReadFile(filepath.Join(l.out, "usage.json"))
	if err = errors.Join(err, json.Unmarshal(text, &usage)); err != nil {
		return result, err
	}
	return labResult{term - l.firstTerm, report.Scores.FloorDrops, usage.Roles["root"].Peak}, nil
}

func (l *lab) close() {
	if l.command != nil && l.command.Process != nil && l.command.ProcessState == nil {
		_ = l.command.Process.Signal(os.Interrupt) // it may have ended
		_ = l.command.Wait()
	}
	if !l.kept {
		_ = os.RemoveAll(l.dir) // it is in the temporary directory
	}
}

// newAccount returns the admin's configuration with a new token in it.
func newAccount(admin client.Config, name, role string) (client.Config, error) {
	roots, err := client.New(admin)
	if err != nil {
		return admin, err
	}
	defer roots.Close()
	token, hash := cluster.NewToken()
	_, err = roots.CreateToken(context.Background(), api.CreateToken{Name: name, Role: role, SHA256: fmt.Sprintf("%x", hash[:])})
	admin.Token = token
	return admin, err
}

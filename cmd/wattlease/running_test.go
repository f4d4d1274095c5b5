package main

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/poll"
	"wattlease/internal/testutil/punctual"
)

// The nodes of a runningSite. They all want 3.1 kW, and their floors take 115.2 kW.
const (
	mostNodes = "n[01-80]"
	fewNodes  = "n[81-96]"
	siteCap   = 200 * power.Kilowatt
)

// runningSite is 3 roots, a manager and 96 nodes, as real processes. The few have a
// process and a directory of devices to themselves.
type runningSite struct {
	*site
	roots                   []*program
	manager, most, few      *program
	mostDevices, fewDevices string
}

// startRunningSite returns once the nodes have taken the cap. flags go to the agents of the few.
func startRunningSite(t *testing.T, flags ...string) *runningSite {
	t.Parallel()
	s := &runningSite{site: newSite(t, "n[01-96]", siteCap.String()), mostDevices: t.TempDir(), fewDevices: t.TempDir()}
	s.roots = s.createRoots()
	s.manager = s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	s.most, s.few = s.startAgents(mostNodes, s.mostDevices), s.startAgents(fewNodes, s.fewDevices, flags...)
	s.awaitStatus("every node answers", func(status api.Status) bool { return status.Answering == 96 })
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
	return s
}

// startAgents returns once their devices can be read.
func (s *site) startAgents(nodes, devices string, flags ...string) *program {
	agents := s.start(append([]string{"node", "--name", nodes, "--devices", devices, "--listen", "127.0.0.1:0"}, flags...)...)
	agents.await("agent started")
	return agents
}

// run runs a command that must end with that exit code, and print what matches each pattern.
// It is given again if a stall would explain its answer.
func (s *site) run(code int, args []string, patterns ...string) (out string) {
	s.t.Helper()
	var command *program
	var missing []string
	poll.Until(func() bool {
		command = s.start(args...)
		exited := command.exitCode()
		out = command.String()
		missing = slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return regexp.MustCompile(pattern).MatchString(out) })
		return exited == code && len(missing) == 0 || !worthRepeating(args, code, exited, out)
	})
	command.finish(code)
	if len(missing) > 0 {
		s.t.Errorf("%v printed nothing like %q:\n%s", args, missing, out)
	}
	return out
}

const exitRefused, exitUnknown = 1, 4

var (
	showsReadings = regexp.MustCompile(`^(status|why|power|job check|(node|job|circuit|root) list)\b|--dry-run`)
	lacksReadings = regexp.MustCompile("no manager answers for the enclave|some managers have sent no readings")
)

// worthRepeating reports whether a command that was not answered as wanted has changed nothing, and may yet be.
func worthRepeating(args []string, wanted, exited int, answer string) bool {
	if refusalInDoubt(wanted, exited) || wentUnanswered(args, answer) {
		return true
	}
	refused := wanted == exitRefused && exited == exitRefused // its reason may speak of readings
	return !punctual.Host() && (refused || showsReadings.MatchString(strings.Join(args, " ")))
}

// refusalInDoubt reports whether a change that is to be turned down has an unknown outcome. If a root stalls after it
// was asked, the command rightly cannot know. It is then given again, as its message says.
func refusalInDoubt(wanted, exited int) bool {
	return exited == exitUnknown && wanted != 0 && wanted != exitUnknown
}

// wentUnanswered reports whether a command was only a question, and its answer itself says that
// the manager was not heard. A busy machine can cause that, so a test asks again.
func wentUnanswered(args []string, answer string) bool {
	question := slices.ContainsFunc(args, func(arg string) bool { return arg == "why" || arg == "--dry-run" })
	return question && lacksReadings.MatchString(answer)
}

// ask runs a command with --json, and returns the last line that it prints.
func ask[T any](s *site, args ...string) (answer T) {
	s.t.Helper()
	lines := regexp.MustCompile(`(?m)^[\[{].*$`).FindAllString(s.start(append(args, "--json")...).finish(0), -1)
	must(0, json.Unmarshal([]byte(lines[len(lines)-1]), &answer))
	return answer
}

func (s *site) awaitStatus(what string, wanted func(api.Status) bool) (status api.Status) {
	s.t.Helper()
	defer func() {
		if s.t.Failed() {
			s.t.Logf("the last status: %+v", status)
		}
	}()
	eventually(s.t, what, func() bool {
		status = s.status()
		return wanted(status)
	})
	return status
}

// awaitWarning waits for a warning about exactly those nodes.
func (s *site) awaitWarning(code, nodes string) api.Warning {
	s.t.Helper()
	wanted := func(w api.Warning) bool { return w.Code == code && w.Nodes == nodes }
	status := s.awaitStatus("status warns of "+code+" "+nodes, func(status api.Status) bool { return slices.ContainsFunc(status.Warnings, wanted) })
	return status.Warnings[slices.IndexFunc(status.Warnings, wanted)]
}

func (s *site) awaitNoWarning() {
	s.t.Helper()
	s.awaitStatus("status warns of nothing", func(status api.Status) bool { return len(status.Warnings) == 0 })
}

func readDevices(dirs ...string) (states []hardware.State) {
	for _, dir := range dirs {
		for _, node := range must(hardware.Nodes(dir)) {
			states = append(states, must(hardware.Inspect(dir, node)))
		}
	}
	return states
}

// sumOfSettings reads every device twice and takes the lower reading, so that watts that
// move from one device to another meanwhile are not counted on both.
func sumOfSettings(dirs ...string) (sum power.Watts) {
	first, second := readDevices(dirs...), readDevices(dirs...)
	for i := range first {
		sum += min(first[i].Setting, second[i].Setting)
	}
	return sum
}

// awaitTaken waits until the devices' settings add up to a cap, or to within 2% under it.
func (s *site) awaitTaken(limit power.Watts, dirs ...string) {
	s.t.Helper()
	eventually(s.t, "the devices have "+limit.String(), func() bool {
		sum := sumOfSettings(dirs...)
		return sum <= limit && sum > limit*98/100
	})
}

// guard fails the test if the devices' settings pass a cap before the returned function is called.
func (s *site) guard(limit power.Watts, dirs ...string) (stop func()) {
	stopping := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		for {
			if sum := sumOfSettings(dirs...); sum > limit {
				s.t.Errorf("the devices are set to %v under a cap of %v", sum, limit)
				return
			}
			select {
			case <-stopping:
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(stopping)
		watching.Wait()
	})
	s.t.Cleanup(stop)
	return stop
}

func words(args ...string) []string { return args }

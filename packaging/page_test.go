package packaging_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"wattlease/internal/testutil/punctual"
)

// These stand in for sudo and systemd, since everything in the test runs as one user.
const standIns = `set -e
sudo() { if [ "$1" = -u ]; then shift 2; fi; "$@"; }
systemctl() { echo "systemctl $*"; }
`

var codeBlock = regexp.MustCompile("(?s)```(\\w*)\n(.*?)```")

func (s *site) read(path string) string {
	content, err := os.ReadFile(path)
	s.must(err)
	return string(content)
}

const hookFile = "lib/wattlease/slurm-hook"

// installHook replaces the file whole, since Slurm may be running it.
func (s *site) installHook(script string) {
	path := filepath.Join(s.dir, hookFile)
	write(s.T, path+".new", script)
	s.must(os.Rename(path+".new", path))
}

// installPatientHook lets the hook outlast the host's stalls. As packaged, it gives up after 500 ms.
func (s *site) installPatientHook() {
	script := s.hook
	if !punctual.Host() {
		script = strings.NewReplacer("KILL 1 ", "KILL 40 ", "500ms", "30s").Replace(script)
	}
	s.installHook(script)
}

// followPage does what each code block of docs/slurm.md says, with the site's paths and user for the machine's.
func (s *site) followPage() {
	local := strings.NewReplacer("/etc/wattlease", s.cluster, "/usr/lib/", s.dir+"/lib/", "/usr/bin/wattlease", s.binary,
		"/usr/local/bin", filepath.Dir(s.binary), "-o slurm", "-o "+run(s.T, "id", "-un"), "\n   ", "\n").Replace
	s.hook = local(s.read(hookFile))
	s.installPatientHook()
	s.Setenv("PATH", filepath.Dir(s.binary)+":"+os.Getenv("PATH"))
	for _, block := range codeBlock.FindAllStringSubmatch(local(s.read("../docs/slurm.md")), -1) {
		switch kind, text := block[1], block[2]; {
		case kind == "sh":
			s.runAsAdmin(text)
		case kind == "yaml":
			write(s.T, filepath.Join(s.cluster, "partitions.yaml"), text)
		case kind == "ini":
			write(s.T, os.Getenv("SLURM_CONF"), s.read(os.Getenv("SLURM_CONF"))+text)
		case strings.Contains(text, "slurm off"):
			write(s.T, filepath.Join(s.dir, "suspend"), "#!/bin/sh\n"+text)
		case strings.Contains(text, "slurm on"):
			write(s.T, filepath.Join(s.dir, "resume"), "#!/bin/sh\n"+text+`echo "$1" >`+filepath.Join(s.dir, "powered"))
		case strings.Contains(text, "job check"):
			// This recipe closes the partition, so it has a cluster of its own in faults/slurm/jobs-wait-for-power.sh.
		default:
			s.Fatalf("the page has a block that this test cannot follow:\n%s", text)
		}
	}
}

func (s *site) runAsAdmin(commands string) {
	out := run(s.T, "sh", "-c", standIns+"cd "+s.dir+"\n"+commands)
	if strings.Contains(out, "systemctl restart slurmctld") {
		s.slurmctld.Quit(time.Minute)
		s.must(s.slurmctld.Revive())
		s.awaitIdle()
	}
}
